package replica

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxDonationSize bounds the entries of one EntryReply.
	maxDonationSize = 1 << 20
	// salvageEpoch is the Epoch of a salvage's requests and replies. No grant has it.
	salvageEpoch model.Epoch = 0
)

// requestEntries asks donor for the entries after the decree after, up to the decree through.
func (r *Replica) requestEntries(donor model.NodeID, epoch model.Epoch, after, through model.Decree) {
	request := wire.EntryRequest{Partition: r.partition, Epoch: epoch, After: after, Through: through}
	if donor == r.env.Node {
		r.HandleEntryRequest(donor, &request)
		return
	}
	outbox := r.env.GetOutbox(donor, 0)
	outbox.EntryRequests = append(outbox.EntryRequests, request)
}

// HandleEntryRequest donates entries. Any copy may, with or without a role: the receiver verifies them.
func (r *Replica) HandleEntryRequest(from model.NodeID, received *wire.EntryRequest) {
	request := *received
	if request.Epoch != salvageEpoch {
		r.donateEntries(from, request, &r.log)
		return
	}
	r.env.ReadQuarantine(r.partition, func(items []*model.Quarantined) {
		intact := r.log.entries[:r.log.countThrough(r.log.getIntactEnd())]
		items = append(items, &model.Quarantined{Truncation: model.Truncation{Manifest: r.log.manifest}, Entries: intact})
		record := cmp.Or(r.record, &model.Record{Partition: r.partition})
		var log *entryLog
		r.env.Go(func() { log = findOldestLog(record, items, request.Through) }, func() { r.donateEntries(from, request, cmp.Or(log, &r.log)) })
	})
}

// findOldestLog returns the checkpoint of the first of items that their entries bring to the decree through, or nil.
func findOldestLog(record *model.Record, items []*model.Quarantined, through model.Decree) *entryLog {
	for _, base := range items {
		log := &entryLog{manifest: cmp.Or(base.Truncation.Manifest, &model.Manifest{})}
		// A pruned seal moves entries to quarantine before their checkpoint.
		for _, item := range slices.Backward(items) {
			log.appendChainedEntries(record.Partition, item.Entries)
		}
		if log.getLast().Decree >= through && !record.IsVoid(log.getPrefixPosition(log.countThrough(through))) && !record.HasLostWrite(log.manifest) {
			return log
		}
	}
	return nil
}

func (r *Replica) donateEntries(to model.NodeID, request wire.EntryRequest, log *entryLog) {
	reply := wire.EntryReply{Partition: r.partition, Epoch: request.Epoch, Last: r.log.getLast(), Committed: r.getSettledDecree()}
	var size int64
	if request.After < log.getBase() {
		reply.Checkpoint = log.manifest
	} else if reply.Entries = log.getIntactSlice(request.After, request.Through, maxDonationSize); len(reply.Entries) > 0 {
		size = log.getSize(request.After, reply.Entries[len(reply.Entries)-1].Decree)
	}
	if to == r.env.Node {
		r.HandleEntryReply(to, &reply)
		return
	}
	outbox := r.env.GetOutbox(to, size+getEncodedSize(reply.Checkpoint))
	outbox.EntryReplies = append(outbox.EntryReplies, reply)
}

// appendChainedEntries appends each of entries that its digest proves to follow the end of the log.
func (l *entryLog) appendChainedEntries(partition model.PartitionID, entries []model.Entry) {
	for index := range entries {
		if entry := &entries[index]; component.IsChained(partition, l.getLast(), entry) {
			l.appendEntry(*entry, 0)
		}
	}
}
