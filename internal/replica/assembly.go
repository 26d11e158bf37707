package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// maxDonationSize bounds the entries of one EntryReply.
const maxDonationSize = 1 << 20

// assemblyState brings a replica to the sealed position with the entries and tables of any other copies.
type assemblyState struct {
	target proto.Position
	// donors lists the other copies. The first is the one being asked.
	donors []proto.NodeID
	// failureCount counts the consecutive donors that had nothing to give.
	failureCount int
	retryAt      time.Duration
	// complete is set once the replica durably holds target.
	complete bool
	// reportLSN locates the state that verifies the tail, until that is durable. Completion is reported after it.
	reportLSN wal.LSN
}

func (s *assemblyState) isAsking(donor proto.NodeID) bool {
	return !s.complete && len(s.donors) > 0 && s.donors[0] == donor
}

func (r *Replica) restartAssembly() {
	r.assembly.donors, r.assembly.failureCount = nil, 0
	r.continueAssembly()
}

func (r *Replica) becomeAssembler() {
	r.assembly = &assemblyState{target: r.record.LastSeal().Position}
	r.continueAssembly()
}

// continueAssembly asks the current donor for the first entries that the replica lacks.
func (r *Replica) continueAssembly() {
	assembly := r.assembly
	intactEnd := r.log.getIntactEnd()
	if intactEnd >= assembly.target.Decree {
		if r.log.getLast() == assembly.target {
			r.maybeFinishAssembly()
			return
		}
		r.resetDivergedLog(assembly.target.Decree)
		intactEnd = 0
	}
	if len(assembly.donors) == 0 {
		assembly.donors = r.listDonors()
	}
	assembly.retryAt = r.env.Now() + retryInterval
	if len(assembly.donors) == 0 || !r.env.HasSpace() {
		return
	}
	through := assembly.target.Decree
	if damagedThrough := r.log.getDamagedThrough(); damagedThrough != 0 {
		through = damagedThrough
	}
	outbox := r.env.GetOutbox(assembly.donors[0], 0)
	outbox.EntryRequests = append(outbox.EntryRequests, proto.EntryRequest{
		Partition: r.partition, Epoch: r.grant.Since, After: intactEnd, Through: through,
	})
}

// listDonors returns the other copies, those that hold a role first, since they are known to be alive.
func (r *Replica) listDonors() []proto.NodeID {
	var donors []proto.NodeID
	for _, holder := range r.record.Copies {
		switch {
		case holder.Node == r.env.Node:
		case holder.Role == proto.RoleNone:
			donors = append(donors, holder.Node)
		default:
			donors = slices.Insert(donors, 0, holder.Node)
		}
	}
	return donors
}

func (r *Replica) tickAssembly(now time.Duration) {
	if assembly := r.assembly; !assembly.complete && now >= assembly.retryAt {
		assembly.failureCount = 0
		if len(assembly.donors) > 0 && r.tables.checkpoint == nil {
			assembly.donors = assembly.donors[1:]
		}
		r.continueAssembly()
	}
}

func (r *Replica) maybeFinishAssembly() {
	assembly := r.assembly
	if assembly.reportLSN != 0 && assembly.reportLSN <= r.durableLSN {
		assembly.reportLSN = 0
		r.env.ScheduleChanges(r)
	}
	if assembly.complete || r.prepared < assembly.target.Decree || r.log.getLast() != assembly.target {
		return
	}
	assembly.complete = true
	r.cancelCheckpointFetch()
	wasVerified := r.tailEpoch == r.env.Identity.TailEpoch
	r.tailEpoch = r.env.Identity.TailEpoch
	r.advanceCommitted(assembly.target.Decree)
	r.applyInstalls()
	r.saveState()
	if wasVerified {
		r.env.ScheduleChanges(r)
	} else {
		assembly.reportLSN = r.stateLSN
	}
}

// HandleEntryRequest donates entries. Any copy may, with or without a role: the receiver verifies them.
func (r *Replica) HandleEntryRequest(from proto.NodeID, request *proto.EntryRequest) {
	reply := proto.EntryReply{Partition: r.partition, Epoch: request.Epoch, Last: r.log.getLast(), Committed: r.getSettledDecree()}
	var size int64
	if request.After < r.log.getBase() {
		reply.Checkpoint = r.log.manifest
	} else {
		reply.Entries = r.log.getIntactSlice(request.After, request.Through, maxDonationSize)
	}
	if len(reply.Entries) > 0 {
		size = r.log.getSize(request.After, reply.Entries[len(reply.Entries)-1].Decree)
	}
	outbox := r.env.GetOutbox(from, size)
	outbox.EntryReplies = append(outbox.EntryReplies, reply)
}

// HandleEntryReply uses the part of a donation that belongs to the sealed history.
func (r *Replica) HandleEntryReply(from proto.NodeID, reply *proto.EntryReply) {
	assembly := r.assembly
	if assembly == nil || reply.Epoch != r.grant.Since || !assembly.isAsking(from) {
		return
	}
	// A valid end of the donor's log also proves the entries whose own seals were pruned.
	isDonorValid := reply.Last.Decree > 0 && r.record.IsValid(reply.Last, reply.Committed)
	isValid := func(position proto.Position) bool {
		return r.record.IsValid(position, reply.Committed) || isDonorValid && !r.record.IsVoid(position)
	}
	if reply.Checkpoint != nil && isValid(reply.Checkpoint.Position) && reply.Checkpoint.Position.Decree > r.log.getIntactEnd() {
		r.fetchCheckpoint(reply.Checkpoint, from, r.continueAssembly)
		return
	}
	entries := reply.Entries
	for len(entries) > 0 && (entries[len(entries)-1].Decree > assembly.target.Decree || !isValid(entries[len(entries)-1].Position())) {
		entries = entries[:len(entries)-1]
	}
	result := r.acceptEntries(entries)
	if last := r.log.getLast(); last.Decree > r.committed && !r.record.IsValid(last, r.committed) {
		r.committed = last.Decree // It precedes the seal. Only the committed point shows that after a restart.
		r.saveState()
	}
	r.env.CountCopied(result.size)
	if result.size == 0 {
		r.skipDonor()
		return
	}
	assembly.failureCount = 0
	r.continueAssembly()
}

// skipDonor asks the next donor. Once none has had an entry to give, tickAssembly starts over.
func (r *Replica) skipDonor() {
	assembly := r.assembly
	assembly.donors = assembly.donors[1:]
	assembly.failureCount++
	if assembly.failureCount < len(r.record.Copies) {
		r.continueAssembly()
	}
}
