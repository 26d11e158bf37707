package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// deleteRetention is how long after an approved loss the tables keep each delete, so that a replay of the lost writes can
// tell a deleted key from one that never existed.
const deleteRetention = 14 * 24 * time.Hour

func (r *Replica) hasRecentApproval() bool {
	return slices.ContainsFunc(r.record.Seals, func(seal model.Seal) bool {
		return seal.Approved && r.env.GetWallTime()-seal.Time < int64(deleteRetention)
	})
}

// isApprovedAsLost reports whether the record requires an EntryLost at the decree of entry, which is not one.
func (r *Replica) isApprovedAsLost(entry *model.Entry) bool {
	return entry.Decree <= r.record.LostThrough && entry.Kind != model.EntryLost && model.ContainsDecree(r.record.LostEntries, entry.Decree)
}

// hasLostEntryInCheckpoint reports whether the checkpoint includes an entry whose loss was approved after the record
// previous, while the copy was absent. The other copies then lack that write, unless one of the log's first validCount
// entries installs the checkpoint on them too.
func (r *Replica) hasLostEntryInCheckpoint(previous *model.Record, validCount int) bool {
	isNewLoss := func(decrees model.DecreeRange) bool {
		return decrees.First <= r.log.getBase() && !slices.Contains(previous.LostEntries, decrees)
	}
	installsCheckpoint := func(entry model.Entry) bool {
		var manifest model.Manifest
		return entry.Kind == model.EntryInstall && model.Decode(entry.Key, &manifest) == nil && manifest.Position.Decree >= r.log.getBase()
	}
	return previous != nil && validCount >= 0 && slices.ContainsFunc(r.record.LostEntries, isNewLoss) &&
		r.record.IsVoid(r.log.getLast()) && !slices.ContainsFunc(r.log.entries[:validCount], installsCheckpoint)
}

// replaceLostEntries applies Record.LostEntries to the clipped log. That includes intact entries, which a copy has if it
// was absent at the approval: all copies of one position must give the same answers.
func (r *Replica) replaceLostEntries() {
	log, isChanged := &r.log, false
	for _, decrees := range r.record.LostEntries {
		for index := log.countThrough(decrees.First - 1); index < log.countThrough(decrees.Last); index++ {
			if !r.isApprovedAsLost(&log.entries[index]) {
				continue
			}
			if !isChanged {
				log.entries, isChanged = slices.Clone(log.entries), true // Its subslices may be shared.
			}
			lost := log.entries[index].ToLost(r.partition, log.getPrefixPosition(index).Digest)
			r.replaceEntry(log, index, lost, r.appendRecord(r.getEntryHeader(&lost), nil))
		}
	}
	if isChanged {
		log.recomputeSizes()
		r.index = memoryIndex{}
		r.quarantineLostWrites()
	}
}

// lostWrite is an intact write that the EntryLost in the log record at lsn has replaced.
type lostWrite struct {
	entry model.Entry
	lsn   wal.LSN
}

// replaceEntry gives the entry at index the content of the log record at lsn. It does not use the host, because
// replicas replay their records concurrently.
func (r *Replica) replaceEntry(log *entryLog, index int, entry model.Entry, lsn wal.LSN) {
	if former := &log.entries[index]; entry.Kind == model.EntryLost && former.IsWrite() && !log.isDamaged(former.Decree) {
		r.lostWrites = append(r.lostWrites, lostWrite{*former, lsn})
	}
	log.repairEntry(index, entry, lsn)
}

func (r *Replica) quarantineLostWrites() {
	for _, write := range r.lostWrites {
		r.env.Quarantine(write.lsn, &model.Quarantined{
			Truncation: model.Truncation{Partition: r.partition, Keep: write.entry.Decree - 1, Committed: r.committed, Time: write.entry.Time},
			Entries:    []model.Entry{write.entry},
		})
	}
	r.lostWrites = nil
}
