package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// hasRecentApproval reports whether an approval of decrees or a deletion of blocks is younger than model.DeleteRetention.
func (r *Replica) hasRecentApproval() bool {
	isRecent := func(wallTime int64) bool { return r.env.GetWallTime()-wallTime < int64(model.DeleteRetention) }
	return slices.ContainsFunc(r.record.Seals, func(seal model.Seal) bool { return seal.Approved && isRecent(seal.Time) }) ||
		slices.ContainsFunc(r.record.Deletions, func(stored model.Deletion) bool { return stored.Time != 0 && isRecent(stored.Time) })
}

// isApprovedAsLost reports whether the record requires an EntryLost at the decree of entry, which is not one.
func (r *Replica) isApprovedAsLost(entry *model.Entry) bool {
	return entry.Decree <= r.record.LostThrough && entry.Kind != model.EntryLost && model.ContainsDecree(r.record.LostEntries, entry.Decree)
}

// maxOmittedRangeCount is twice the most ranges that a record has.
const maxOmittedRangeCount = 1024

// addLostEntries returns base with the record's lost entries added to its own.
func (r *Replica) addLostEntries(base *model.Manifest) *model.Manifest {
	if len(r.record.LostEntries) == 0 {
		return base
	}
	result := new(*base)
	ranges := append(slices.DeleteFunc(slices.Clone(base.LostEntries), func(decrees model.DecreeRange) bool {
		return slices.Contains(r.record.LostEntries, decrees)
	}), r.record.LostEntries...)
	result.LostEntries = ranges[max(0, len(ranges)-maxOmittedRangeCount):]
	return result
}

// replaceLostEntries applies Record.LostEntries to the clipped log. That includes intact entries, which a copy has if it
// was absent at the approval: all copies of one position must give the same answers.
func (r *Replica) replaceLostEntries() {
	r.installer.DropInstallsWithLostWrites()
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
		r.resetIndexes()
		if count := len(r.lostWrites); count > 0 {
			r.env.RaiseLastingAlarm(r.partition, fmt.Sprintf("this copy had %d intact writes of an approved loss, in decrees %d to %d; they are in quarantine",
				count, r.lostWrites[0].entry.Decree, r.lostWrites[count-1].entry.Decree))
		}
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
