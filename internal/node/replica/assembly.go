package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxDonationWait bounds the wait for one donation over a slow link.
const maxDonationWait = 5 * time.Second

// assemblyState brings a replica to the sealed position with the entries and tables of any other copies.
type assemblyState struct {
	target model.Position
	// donors lists the other copies. The first is the one being asked.
	donors []model.NodeID
	// failureCount counts the consecutive donors that had nothing to give.
	failureCount int
	retryAt      time.Duration
	// slowRetryInterval replaces component.RetryInterval once a donation has arrived after its request was repeated.
	slowRetryInterval time.Duration
	// complete is set once the replica durably holds target.
	complete bool
	// verifiedLSN locates the state that verifies the tail, or is 0. Completion waits for it.
	verifiedLSN wal.LSN
	restore     restoreState
}

func (s *assemblyState) isAsking(donor model.NodeID) bool {
	return !s.complete && len(s.donors) > 0 && s.donors[0] == donor
}

func (s *assemblyState) getRetryInterval() time.Duration {
	return max(component.RetryInterval, s.slowRetryInterval)
}

func (r *Replica) restartAssembly() {
	r.assembly.donors, r.assembly.failureCount = nil, 0
	r.continueAssembly()
}

func (r *Replica) becomeAssembler() {
	r.assembly = &assemblyState{target: r.record.LastSeal().Position}
	if slices.ContainsFunc(r.record.Copies, func(holder model.Copy) bool { return holder.Node != r.env.Node && holder.Role != model.RoleNone }) {
		r.postponeArchive()
	}
	r.continueAssembly()
}

// continueAssembly asks the current donor for the first entries that the replica lacks.
func (r *Replica) continueAssembly() {
	assembly := r.assembly
	if r.isRestoreFlushDue() {
		r.flushRestoredEntries()
	}
	intactEnd := r.log.getIntactEnd()
	if intactEnd >= assembly.target.Decree {
		if r.log.getLast() == assembly.target {
			r.maybeFinishAssembly()
			return
		}
		if r.resetDivergedLog(assembly.target.Decree); r.isContradicted {
			return
		}
		intactEnd = 0
	}
	if len(assembly.donors) == 0 {
		assembly.donors = r.listDonors()
	}
	assembly.retryAt = r.env.Now() + assembly.getRetryInterval()
	if !r.env.HasSpace() {
		return
	}
	through := assembly.target.Decree
	if damagedThrough := r.log.getDamagedThrough(); damagedThrough != 0 {
		through = damagedThrough
	}
	switch source, isSupplied := r.installer.FindCheckpointSource(); {
	case !isSupplied:
		r.maybeAskArchive(intactEnd, through)
	case source == model.ArchiveNode:
		return // A donor's older checkpoint would replace it.
	default:
		r.postponeArchive()
	}
	if len(assembly.donors) > 0 {
		r.requestEntries(assembly.donors[0], r.grant.Since, intactEnd, through)
	}
}

// listDonors returns the other copies, those that hold a role first, since they are known to be alive.
func (r *Replica) listDonors() []model.NodeID {
	var donors []model.NodeID
	for _, holder := range r.record.Copies {
		switch {
		case holder.Node == r.env.Node:
		case holder.Role == model.RoleNone:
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
		if len(assembly.donors) > 0 && !r.installer.IsFetchingCheckpoint() {
			assembly.donors = assembly.donors[1:]
		}
		r.continueAssembly()
	}
}

func (r *Replica) maybeFinishAssembly() {
	assembly := r.assembly
	if assembly.complete || r.log.getIntactEnd() < assembly.target.Decree || r.log.getLast() != assembly.target {
		return
	}
	if assembly.restore.isFlushing || r.isRestoreFlushDue() {
		return
	}
	if r.tailEpoch != r.env.Identity.TailEpoch {
		// This state follows the entries in the log, so one group commit can prepare both.
		r.tailEpoch = r.env.Identity.TailEpoch
		r.saveState()
		assembly.verifiedLSN = r.stateLSN
	}
	// A lone reader needs no verified tail, and a member prepares no entry ahead of that state.
	if r.prepared < assembly.target.Decree || r.releasedLSN < assembly.verifiedLSN && !r.env.IsLogOutOfSpace() {
		return
	}
	assembly.complete = true
	r.installer.CancelCheckpointFetch()
	r.advanceCommitted(assembly.target.Decree)
	r.installer.ApplyInstalls()
	r.saveState()
	r.env.ScheduleChanges(r)
}

// holdsSeal reports whether the log is intact through the last seal, as that of each member is when a record opens.
func (r *Replica) holdsSeal() bool {
	sealed := r.record.LastSeal().Position
	return r.log.getIntactEnd() >= sealed.Decree && r.log.getPrefixPosition(r.log.countThrough(sealed.Decree)) == sealed
}

// commitSeal gives a new member the state that an assembly leaves. Each entry that it prepares follows that state in the log.
func (r *Replica) commitSeal() {
	if sealed := r.record.LastSeal().Position.Decree; r.committed < sealed || r.tailEpoch != r.env.Identity.TailEpoch {
		r.committed, r.tailEpoch = max(r.committed, sealed), r.env.Identity.TailEpoch
		r.saveState()
	}
}

// HandleEntryReply takes a node's donation.
func (r *Replica) HandleEntryReply(from model.NodeID, reply *wire.EntryReply) {
	if reply.Epoch == salvageEpoch && r.primary != nil {
		r.primary.salvager.AcceptDonation(from, reply)
	}
	if r.grant.Role == model.RoleRetired && reply.Epoch == r.grant.Since {
		r.compareHistory(reply)
	}
	assembly := r.assembly
	if assembly == nil || assembly.complete || reply.Epoch != r.grant.Since {
		return
	}
	isDuplicate := len(reply.Entries) > 0 && reply.Entries[len(reply.Entries)-1].Decree <= r.log.getIntactEnd()
	if isDuplicate || !assembly.isAsking(from) {
		r.handleLateDonation(from, reply, isDuplicate)
		return
	}
	switch r.acceptDonation(from, reply) {
	case donationUseless:
		r.skipDonor()
	case donationAppended:
		r.continueAfterDonation()
	}
}

// handleLateDonation takes the answer to a request that has been repeated. Its link is slow, so further repetitions would
// queue duplicates ahead of the awaited donation.
func (r *Replica) handleLateDonation(from model.NodeID, reply *wire.EntryReply, isDuplicate bool) {
	assembly := r.assembly
	if len(reply.Entries) == 0 {
		return
	}
	isAppended := !isDuplicate && r.acceptDonation(from, reply) == donationAppended
	if !isDuplicate && !isAppended {
		return
	}
	assembly.slowRetryInterval = min(2*assembly.getRetryInterval(), maxDonationWait)
	assembly.retryAt = r.env.Now() + assembly.slowRetryInterval
	if isAppended {
		assembly.donors = slices.Insert(slices.DeleteFunc(assembly.donors, func(donor model.NodeID) bool { return donor == from }), 0, from)
		r.continueAfterDonation()
	}
}

func (r *Replica) continueAfterDonation() {
	r.assembly.failureCount = 0
	r.postponeArchive()
	r.continueAssembly()
}

// donationOutcome is what an assembler has done with a donation.
type donationOutcome uint8

const (
	donationUseless donationOutcome = iota
	donationAppended
	// donationReplacesLog has started the fetch of a checkpoint, or has shown the log to diverge.
	donationReplacesLog
)

// acceptDonation uses the part of a donation that belongs to the sealed history.
func (r *Replica) acceptDonation(from model.NodeID, reply *wire.EntryReply) donationOutcome {
	assembly := r.assembly
	// A valid end of the donor's log also proves the entries whose own seals were pruned. The archive has clipped its objects itself.
	isDonorValid := from == model.ArchiveNode || reply.Last.Decree > 0 && r.record.IsValid(reply.Last, reply.Committed)
	isValid := func(position model.Position) bool {
		return r.record.IsValid(position, reply.Committed) || isDonorValid && !r.record.IsVoid(position)
	}
	if reply.Checkpoint != nil && reply.Checkpoint.Position.Decree > assembly.target.Decree {
		return donationUseless // The partition has opened without this replica, which has yet to learn that.
	}
	if reply.Checkpoint != nil && r.record.HasLostWrite(reply.Checkpoint) {
		return donationUseless
	}
	if reply.Checkpoint != nil && isValid(reply.Checkpoint.Position) && reply.Checkpoint.Position.Decree > r.log.getIntactEnd() {
		r.installer.FetchCheckpoint(reply.Checkpoint, from, r.continueAssembly)
		return donationReplacesLog
	}
	entries := reply.Entries
	for len(entries) > 0 && (entries[len(entries)-1].Decree > assembly.target.Decree || !isValid(entries[len(entries)-1].Position())) {
		entries = entries[:len(entries)-1]
	}
	result := r.acceptEntries(entries)
	if result.diverged != 0 && reply.Last == assembly.target {
		r.resetDivergedLog(result.diverged)
		return donationReplacesLog
	}
	if last := r.log.getLast(); last.Decree > r.committed && !r.record.IsValid(last, r.committed) {
		r.committed = last.Decree // It precedes the seal. Only the committed point shows that after a restart.
		r.saveState()
	}
	r.countAccepted(from, result)
	if result.size == 0 {
		return donationUseless
	}
	return donationAppended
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
