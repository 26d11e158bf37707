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
	r.sendEntryRequest(donor, wire.EntryRequest{Partition: r.partition, Epoch: epoch, After: after, Through: through})
}

func (r *Replica) sendEntryRequest(donor model.NodeID, request wire.EntryRequest) {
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
		r.donateEntries(from, request, &r.log, false)
		return
	}
	r.env.ReadQuarantine(r.partition, func(items []*model.Quarantined) {
		present := &model.Quarantined{Truncation: model.Truncation{Manifest: r.log.manifest}, Entries: r.log.entries}
		if len(r.log.damaged) > 0 {
			present.Entries, present.Damaged = slices.Clone(r.log.entries), slices.Clone(r.log.damaged) // A repair changes them.
		}
		items = append(slices.Clip(items), present)
		record := cmp.Or(r.record, &model.Record{Partition: r.partition})
		var logs []*entryLog
		r.env.Go(func() { logs = listCandidateLogs(record, items, &request) }, func() {
			if request.Candidate >= 0 && request.Candidate < len(logs) {
				r.donateEntries(from, request, logs[request.Candidate], request.Candidate+1 < len(logs))
			} else {
				r.donateEntries(from, request, &entryLog{manifest: &model.Manifest{}}, false)
			}
		})
	})
}

// listCandidateLogs returns, oldest first, the checkpoints of items that their entries bring to the decree request.Through. Only
// the primary can tell which of them are of its history, and have its deletions. The list ends after the successor of request.Candidate.
func listCandidateLogs(record *model.Record, items []*model.Quarantined, request *wire.EntryRequest) (logs []*entryLog) {
	empty, isTried := &model.Manifest{}, map[*model.Manifest]bool{}
	for _, base := range items {
		log := &entryLog{manifest: cmp.Or(base.Truncation.Manifest, empty)}
		// A pruned seal moves entries to quarantine before their checkpoint. Those of an item without one may be of two histories.
		if isTried[log.manifest] && (len(base.Entries) == 0 || base.Entries[0].PreviousDecree() > 0) {
			continue
		}
		if isTried[log.manifest] = true; base.Truncation.Replaced || base.Truncation.Keep == 0 {
			log.appendChainedEntries(record.Partition, base, request.ID != 0)
		}
		for _, item := range slices.Backward(items) {
			log.appendChainedEntries(record.Partition, item, request.ID != 0)
		}
		if log.getLast().Decree >= request.Through && !record.IsVoid(log.getPrefixPosition(log.countThrough(request.Through))) && !record.HasLostWrite(log.manifest) {
			if logs = append(logs, log); len(logs) > request.Candidate+1 {
				break
			}
		}
	}
	return logs
}

func (r *Replica) donateEntries(to model.NodeID, request wire.EntryRequest, log *entryLog, hasLaterCandidate bool) {
	reply := wire.EntryReply{
		Partition: r.partition, Epoch: request.Epoch, Last: r.log.getLast(), Committed: r.getSettledDecree(),
		ID: request.ID, HasLaterCandidate: hasLaterCandidate && request.ID != 0,
	}
	var size int64
	if request.After < log.getBase() {
		reply.Checkpoint = log.manifest
	} else if reply.Entries, reply.Damaged = log.getDonatedSlice(&request); len(reply.Entries) > 0 {
		size = log.getSize(request.After, reply.Entries[len(reply.Entries)-1].Decree)
	}
	if to == r.env.Node {
		r.HandleEntryReply(to, &reply)
		return
	}
	outbox := r.env.GetOutbox(to, size+getEncodedSize(reply.Checkpoint))
	outbox.EntryReplies = append(outbox.EntryReplies, reply)
}

// getDonatedSlice returns the first entries that request asks for, and the decrees of the damaged ones among them. Only a
// request with an ID gets any of those.
func (l *entryLog) getDonatedSlice(request *wire.EntryRequest) (entries []model.Entry, damaged []model.Decree) {
	if request.ID == 0 {
		return l.getIntactSlice(request.After, request.Through, maxDonationSize), nil
	}
	whole := *l
	whole.damaged = nil
	entries = whole.getIntactSlice(request.After, request.Through, maxDonationSize)
	for index := range entries {
		if l.isDamaged(entries[index].Decree) {
			damaged = append(damaged, entries[index].Decree)
		}
	}
	return entries, damaged
}

// appendChainedEntries appends each entry of item that its digest proves to follow the end of the log. The digest of a damaged
// entry cannot be computed again. With includesDamaged, it is appended if it follows that position in item, where it was verified.
func (l *entryLog) appendChainedEntries(partition model.PartitionID, item *model.Quarantined, includesDamaged bool) {
	previous := cmp.Or(item.Truncation.Manifest, &model.Manifest{}).Position
	for _, entry := range item.Entries {
		if _, isDamaged := slices.BinarySearch(item.Damaged, entry.Decree); !isDamaged && component.IsChained(partition, l.getLast(), &entry) {
			l.appendEntry(entry, 0)
		} else if isDamaged && includesDamaged && l.getLast() == previous && entry.PreviousDecree() == previous.Decree {
			entry.Value, l.damaged = nil, append(l.damaged, entry.Decree)
			l.appendEntry(entry, 0)
		}
		previous = entry.Position()
	}
}
