package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// An assembler asks the archive beside the other copies, so a slow store never delays what they can supply.

const (
	// archiveDelay is how long an assembler gives the other copies before it asks the archive, and the pause after a failure.
	archiveDelay = time.Second
	// The archive's log can exceed the memory. An assembler logs up to 1/loggedSizeDivisor of Environment.RestoreFlushSize, and
	// stages the rest.
	loggedSizeDivisor = 8
)

// restoreState is an assembler's use of the archive.
type restoreState struct {
	donor *archive.Donor
	// staging continues the replica's log once that is large. Its entries go to tables without passing through the node's log.
	staging *Replica
	// askAt is the earliest time of the next request.
	askAt                 time.Duration
	isReading, isFlushing bool
	// hasEntries is set once the archive has supplied an entry.
	hasEntries bool
	// hasFailed is set if the archive has answered the last request with nothing.
	hasFailed bool
	// usesOtherArchive alternates, with each failure, between a restored cluster's source and its own archive.
	usesOtherArchive bool
}

// unloggedHost is the Host of a staging replica.
type unloggedHost struct{ Host }

func (unloggedHost) Append(*Replica, *model.LogHeader, []byte) wal.LSN { return 0 }

func (r *Replica) newStagingReplica() *Replica {
	env, log := *r.env, r.log
	env.Host, log.entries, log.slots, log.arena = unloggedHost{env.Host}, slices.Clone(log.entries), slices.Clone(log.slots), nil
	staging := New(&env, r.partition)
	staging.log, staging.record, staging.grantBallot, staging.assembly = log, r.record, r.grantBallot, r.assembly
	return staging
}

// getRestoredReplica returns the replica that takes the archive's entries: the staging one, unless a node's donation has overtaken it.
func (r *Replica) getRestoredReplica() *Replica {
	if staging := r.assembly.restore.staging; staging != nil && staging.log.manifest == r.log.manifest && staging.GetLastDecree() >= r.GetLastDecree() {
		return staging
	}
	return r
}

// FindSourceRecord returns the record that clips the source of a restore, or nil if the replica uses the cluster's own archive.
func (r *Replica) FindSourceRecord() *model.Record {
	source := r.env.Identity.Definition.GetRestoreSource()
	usesSource := source.HoldsHistory(r.record)
	if r.primary != nil && r.primary.salvager.HasAttempt() {
		usesSource = r.primary.salvager.IsReadingRestoreSource()
	} else if source != nil && r.assembly != nil && r.assembly.restore.usesOtherArchive && r.env.Identity.Definition.Settings.Archive != "" {
		usesSource = !usesSource
	}
	if !usesSource {
		return nil
	}
	return source.GetSourceRecord(r.record)
}

// newArchiveDonor returns nil if the partition has no archive.
func (r *Replica) newArchiveDonor() *archive.Donor {
	if source := r.env.Tables.FindArchive(r.partition); source != nil {
		return source.NewDonor(cmp.Or(r.FindSourceRecord(), r.record))
	}
	return nil
}

// HasArchiveFailed reports whether the replica is an assembler to which the archive does not supply the next entry.
func (r *Replica) HasArchiveFailed() bool { return r.assembly != nil && r.assembly.restore.hasFailed }

func (r *Replica) postponeArchive() { r.assembly.restore.askAt = r.env.Now() + archiveDelay }

// maybeAskArchive requests the entries after the decree after, up to the decree through.
func (r *Replica) maybeAskArchive(after, through model.Decree) {
	assembly, state := r.assembly, &r.assembly.restore
	restored := r.getRestoredReplica()
	if restored != r {
		after = restored.GetLastDecree()
	}
	if state.isReading || r.env.Now() < state.askAt || after >= through || restored != r && restored.GetMemorySize() > 2*r.env.RestoreFlushSize {
		return
	}
	if state.donor == nil {
		if state.donor = r.newArchiveDonor(); state.donor == nil {
			return
		}
	}
	state.isReading = true
	r.env.ReadArchive(r.partition, state.donor, archive.DonationRequest{After: after, Through: through}, func(reply *wire.EntryReply, err error) {
		r.env.Tables.PaceArchiveEntries(GetEntriesSize(reply.Entries), r.installer.IsNewCopy() || r.grant.Second, func() {
			if state.isReading = false; r.assembly == assembly && !assembly.complete {
				r.handleArchiveReply(reply, err)
			}
		})
	})
}

// GetEntriesSize approximates the memory of entries.
func GetEntriesSize(entries []model.Entry) (size int64) {
	for index := range entries {
		size += getEntrySize(&entries[index])
	}
	return size
}

func (r *Replica) handleArchiveReply(reply *wire.EntryReply, err error) {
	state := &r.assembly.restore
	if reply.Checkpoint != nil {
		state.staging = nil
		if r.env.Identity.Definition.GetRestoreSource().HoldsHistory(r.record) && r.record.HasLostWrite(reply.Checkpoint) {
			// The source has no other checkpoint for the restored position, so every copy starts from this one.
			reply.Checkpoint = r.addLostEntries(reply.Checkpoint)
		}
	} else if r.getRestoredReplica() == r && len(r.log.damaged) == 0 && r.GetMemorySize() > r.env.RestoreFlushSize/loggedSizeDivisor {
		state.staging = r.newStagingReplica()
	}
	outcome := r.getRestoredReplica().acceptDonation(model.ArchiveNode, reply)
	if state.hasFailed = outcome == donationUseless && err == nil; outcome == donationAppended {
		state.hasEntries = true
		r.continueAssembly()
	} else if outcome == donationUseless || !r.installer.IsFetchingCheckpoint() {
		state.donor, state.askAt, state.usesOtherArchive = nil, r.env.Now()+archiveDelay, !state.usesOtherArchive
	}
}

// isRestoreFlushDue also holds at the end for a pending install, since the archive has few of the tables that its log installs.
func (r *Replica) isRestoreFlushDue() bool {
	state, restored := &r.assembly.restore, r.getRestoredReplica()
	isStaged, installs := restored.GetLastDecree() > r.GetLastDecree(), r.installer.ListPending()
	switch {
	case !state.hasEntries || state.isFlushing || r.installer.IsFetchingCheckpoint() || len(r.log.damaged) > 0 || !r.env.HasSpace():
		return false
	case restored.GetLastDecree() < r.assembly.target.Decree:
		return restored != r && (restored.GetMemorySize() > r.env.RestoreFlushSize || isStaged && state.hasFailed)
	default:
		lacksTables := len(installs) > 0 && !r.env.Tables.HasFiles(r.partition, installs[len(installs)-1])
		return isStaged || lacksTables && r.log.getLast() == r.assembly.target && !r.deletions.HasPending()
	}
}

// flushRestoredEntries replaces the entries by tables of the assembler's own.
func (r *Replica) flushRestoredEntries() {
	assembly, base, restored := r.assembly, r.log.manifest, r.getRestoredReplica()
	end := restored.GetLastDecree()
	r.env.restoreFlushCount++
	// No primary has the ballot of a sealed record, and the run ID is random.
	id := model.FileID{Ballot: r.grantBallot, Sequence: uint64(r.env.Identity.Run) + r.env.restoreFlushCount*transfer.ReservedSequenceCount}
	request := restored.newBuildRequest(base, end, id)
	// The entries that follow may have keys that a later deletion covers.
	if !r.deletions.HasPendingAfter(end) {
		restored.deletions.ApplyDeletions(&request)
	}
	assembly.restore.isFlushing = true
	r.env.Tables.Build(r.partition, request, func(manifest *model.Manifest, err error) {
		if assembly.restore.isFlushing = false; r.assembly != assembly {
			return
		}
		if err != nil {
			r.env.ReportError(r.partition, fmt.Errorf("flush the entries of the archive: %w", err))
			return // The next tick tries again.
		}
		if r.log.manifest == base && restored.log.getPrefixPosition(restored.log.countThrough(end)) == manifest.Position {
			if !r.installer.IsNewCopy() && len(request.Accepted)+len(request.Missed) > 0 { // The archive may lack the keys of its own tables.
				r.maybeQuarantineReplacedData(&r.log, manifest, min(end, r.GetLastDecree()))
			}
			r.switchManifest(manifest)
			restored.log.setManifest(manifest)
			r.installer.ApplyInstalls()
		}
		r.continueAssembly()
	})
}
