package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

func (r *Replica) appendRecord(header *model.LogHeader, payload []byte) wal.LSN {
	switch {
	case header.Entry != nil:
		r.loggedCommitted = header.Entry.Committed
	case header.State != nil:
		r.loggedCommitted = header.State.Committed
	case header.Committed != nil:
		r.loggedCommitted = header.Committed.Decree
	}
	r.lastLSN = r.env.Append(r, header, payload)
	return r.lastLSN
}

func (r *Replica) getState() *model.ReplicaState {
	return &model.ReplicaState{
		Partition: r.partition, Promised: r.promised, Manifest: r.log.manifest, Committed: r.committed, TailEpoch: r.tailEpoch,
		DamagedFiles: r.damage.GetFiles(), Replaced: r.getReplacedManifest(), IsUnfinishedCopy: r.installer.IsUnfinishedCopy(),
	}
}

func (r *Replica) saveState() {
	r.stateLSN = r.appendRecord(&model.LogHeader{State: r.getState()}, nil)
}

// saveCommitted logs a member's committed point that no later entry has stored. Without it, the last acknowledged writes
// would look like writes in flight after a restart, and contradict no history that lacks them.
func (r *Replica) saveCommitted() {
	if r.committed > r.loggedCommitted && r.grant.Role.IsMember() && r.env.Identity.Definition.TracksCommits() && r.env.HasSpace() {
		r.appendRecord(&model.LogHeader{Committed: &model.CommittedPoint{Partition: r.partition, Decree: r.committed}}, nil)
	}
}

// getEntryHeader returns the log header of entry. It is valid until the next call on any replica of the node.
func (r *Replica) getEntryHeader(entry *model.Entry) *model.LogHeader {
	scratch := &r.env.scratch
	scratch.entry = model.EntryHeader{Partition: r.partition, Entry: *entry, Committed: r.committed}
	scratch.entry.Entry.Value = nil
	scratch.header = model.LogHeader{Entry: &scratch.entry}
	return &scratch.header
}

// appendEntry stores entry, which the replica now owns, at the end of the log.
func (r *Replica) appendEntry(entry model.Entry) {
	r.log.appendEntry(entry, r.appendRecord(r.getEntryHeader(&entry), entry.Value))
	r.installer.TrackInstall(&entry)
}

// acceptResult is the outcome of acceptEntries.
type acceptResult struct {
	// size and decrees describe the entries that were appended or repaired.
	size     int64
	decrees  model.DecreeRange
	repaired bool
	// gap is set when an entry does not follow the end of the log.
	gap bool
	// diverged is the decree of an entry that contradicts the digest chain, or 0.
	diverged model.Decree
}

// acceptEntries appends the entries that extend the log and repairs those that are damaged in it. It uses
// an entry only if its digest chains from the preceding entry of this log (P6).
func (r *Replica) acceptEntries(entries []model.Entry) (result acceptResult) {
	for index := range entries {
		entry := &entries[index]
		isNew := entry.Decree > r.log.getLast().Decree
		if !isNew && !r.log.isDamaged(entry.Decree) {
			continue
		}
		count := r.log.countThrough(entry.Decree - 1)
		previous := r.log.getPrefixPosition(count)
		if entry.PreviousDecree() != previous.Decree {
			result.gap = true
			break
		}
		if entry.Digest != entry.ComputeDigest(r.partition, previous.Digest) ||
			!isNew && entry.Position() != r.log.entries[count].Position() {
			result.diverged = entry.Decree
			break
		}
		if err := entry.Validate(); err != nil {
			r.reportRefusedEntry(entry, err)
			break
		}
		if r.isApprovedAsLost(entry) {
			entry = new(entry.ToLost(r.partition, previous.Digest)) // The donor has missed the approval.
		}
		clone := r.log.cloneEntry(entry)
		if isNew {
			r.appendEntry(clone)
		} else {
			r.log.repairEntry(count, clone, r.appendRecord(r.getEntryHeader(entry), entry.Value))
			result.repaired = true
		}
		result.size += getEntrySize(entry)
		result.decrees = model.DecreeRange{First: cmp.Or(result.decrees.First, entry.Decree), Last: entry.Decree}
	}
	if result.repaired {
		r.log.recomputeSizes()
	}
	return result
}

// countAccepted accounts for the entries that donor has supplied outside replication. Only ordinary catch-up leaves no record.
func (r *Replica) countAccepted(donor model.NodeID, result acceptResult) {
	r.env.CountCopied(result.size)
	if result.repaired || result.size > 0 && r.assembly != nil && (r.record.LastSeal().Approved || r.record.FindCopy(donor) == nil) {
		r.env.Tables.RecordDonation(model.Donation{Partition: r.partition, Donor: donor, Decrees: result.decrees})
	}
}

// reportRefusedEntry raises one alarm for an entry, however often it arrives.
func (r *Replica) reportRefusedEntry(entry *model.Entry, cause error) {
	if r.log.refused != entry.Digest {
		r.log.refused = entry.Digest
		r.env.RaiseAlarm(fmt.Sprintf("partition %d: this copy refuses an entry, and cannot advance: %v", r.partition, cause))
	}
}

// AppendStateRecords appends the records, other than entries, that a side file must hold.
func (r *Replica) AppendStateRecords(records []wal.Record) []wal.Record {
	if r.record != nil {
		records = append(records, wal.Record{LSN: r.recordLSN, Header: model.Append(nil, &model.LogHeader{Record: r.record})})
	}
	records = append(records, wal.Record{LSN: r.stateLSN, Header: model.Append(nil, &model.LogHeader{State: r.getState()})})
	return records
}

func (r *Replica) captureLog(log entryLog, cut wal.LSN) func([]wal.Record) []wal.Record {
	partition, committed := r.partition, r.committed
	log.slots = slices.Clone(log.slots)
	if len(log.damaged) > 0 {
		log.entries, log.damaged = slices.Clone(log.entries), slices.Clone(log.damaged) // A repair changes them.
	}
	return func(records []wal.Record) []wal.Record {
		var buffer []byte
		records = slices.Grow(records, len(log.entries))
		for index, entry := range log.entries {
			if lsn := log.slots[index].lsn; lsn < cut {
				header := model.EntryHeader{Partition: partition, Entry: entry, Committed: committed}
				header.Entry.Value = nil
				if size := header.Msgsize() + 8; cap(buffer) < size {
					buffer = make([]byte, 0, max(size, min(maxChunkSize, size*(len(log.entries)-index))))
				}
				encoded := model.Append(buffer, &model.LogHeader{Entry: &header})
				records = append(records, wal.Record{LSN: lsn, Header: encoded, Payload: entry.Value, Damaged: log.isDamaged(entry.Decree)})
				buffer = encoded[len(encoded):]
			}
		}
		return records
	}
}

// ReplayReleasesEntries reports whether the replay of state, the record lsn, drops every entry that its manifest covers.
func (r *Replica) ReplayReleasesEntries(lsn wal.LSN, state *model.ReplicaState) bool {
	return lsn >= r.stateLSN && state.Replaced == nil
}

// ReserveEntries precedes the replay of count entries.
func (r *Replica) ReserveEntries(count int) {
	r.log.entries, r.log.slots = slices.Grow(r.log.entries, count), slices.Grow(r.log.slots, count)
}

// Replay applies one stored record, whose memory it keeps. A side file comes first, and may be newer than the records after it.
func (r *Replica) Replay(record wal.Record, header *model.LogHeader) {
	switch {
	case header.Entry != nil:
		entry := header.Entry.Entry
		entry.Value = record.Payload
		r.replayEntry(entry, record)
		r.committed = max(r.committed, header.Entry.Committed)
	case header.State != nil && record.LSN >= r.stateLSN:
		r.stateLSN, r.promised, r.tailEpoch = record.LSN, header.State.Promised, header.State.TailEpoch
		r.committed = header.State.Committed
		r.damage.RestoreFiles(header.State.DamagedFiles)
		r.installer.SetUnfinishedCopy(header.State.IsUnfinishedCopy)
		r.replayReplacedManifest(header.State.Replaced)
		r.log.setManifest(header.State.Manifest)
	case header.Truncation != nil:
		r.applyTruncation(record.LSN, header.Truncation)
	case header.Record != nil && record.LSN >= r.recordLSN:
		r.recordLSN, r.record = record.LSN, header.Record
	case header.Committed != nil && record.LSN >= r.stateLSN:
		r.committed = max(r.committed, header.Committed.Decree)
	}
}

func (r *Replica) replayEntry(entry model.Entry, record wal.Record) {
	log := &r.log
	if entry.Decree <= log.getBase() && r.replaced != nil {
		log = &r.replaced.entryLog
	}
	if entry.Decree <= log.getBase() {
		return
	}
	index := log.countThrough(entry.Decree - 1)
	if index < len(log.entries) && log.entries[index].Decree == entry.Decree {
		if log.entries[index].Position() == entry.Position() {
			if !record.Damaged {
				r.replaceEntry(log, index, entry, record.LSN)
			}
			return
		}
		log.truncate(entry.Decree - 1) // The truncation record between the two entries is lost.
	}
	// An entry is inserted before the end when it repaired one that a side file has since left out.
	if index == len(log.entries) {
		log.appendEntry(entry, record.LSN)
	} else {
		log.entries, log.slots = slices.Insert(log.entries, index, entry), slices.Insert(log.slots, index, slot{lsn: record.LSN})
	}
	if record.Damaged {
		position, _ := slices.BinarySearch(log.damaged, entry.Decree)
		log.damaged = slices.Insert(log.damaged, position, entry.Decree)
	}
}

// FinishReplay derives the replica's state once every stored record has been replayed.
func (r *Replica) FinishReplay(lastLSN wal.LSN) {
	r.log.recomputeSizes()
	r.releasedLSN = lastLSN
	r.committed = max(min(r.committed, r.log.getLast().Decree), r.log.getBase())
	r.prepared = r.log.getIntactEnd()
	r.installer.TrackInstalls(r.log.entries)
	r.quarantineLostWrites()
	r.finishReplacedReplay()
}

// DiscardUnchainedEntries keeps the prefix of the log that the digests prove to be one history. The node
// calls it when its log has lost records that it cannot identify.
func (r *Replica) DiscardUnchainedEntries() {
	if !r.env.Tables.HasFiles(r.partition, r.log.manifest) {
		r.discardLog(model.Truncation{}) // The state that replaced this manifest is lost.
		return
	}
	for index := range r.log.entries {
		entry, previous := &r.log.entries[index], r.log.getPrefixPosition(index)
		// A damaged entry's digest cannot be checked, but one ballot has only one history.
		isChained := entry.Ballot == previous.Ballot
		if !r.log.isDamaged(entry.Decree) {
			isChained = entry.Digest == entry.ComputeDigest(r.partition, previous.Digest)
		}
		if entry.PreviousDecree() != previous.Decree || !isChained {
			r.truncateLog(model.Truncation{Keep: previous.Decree})
			r.committed = r.log.getBase() // The committed point may have referred to the discarded history.
			r.saveState()
			return
		}
	}
}
