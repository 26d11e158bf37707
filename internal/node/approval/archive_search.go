package approval

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/node/salvage"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// The archive may have the keys of a deletion although it did not supply them before: the store was down, or the primary read
// another one. So each primary searches it for the recent deletions, and moves the keys that are still masked to quarantine.
// The archive keeps a checkpoint for its whole retention after the next one has arrived, which takes a primary that reaches the store.

// The pause after a round of searches doubles from minSearchInterval to maxSearchInterval.
const minSearchInterval, maxSearchInterval = time.Second, time.Minute

// SearchHost is the owner of an ArchiveSearch.
type SearchHost interface {
	component.View
	// NewArchiveDonor returns nil if the partition has no archive.
	NewArchiveDonor() *archive.Donor
	// QuarantineMaskedRecords stores item and raises an alarm, unless the item with the same id and time was purged.
	QuarantineMaskedRecords(id uint64, item *model.Quarantined)
	// MaybeReleaseTables deletes the tables that the replica no longer needs.
	MaybeReleaseTables()
}

// searchedMask is a mask whose keys the archive may have.
type searchedMask struct {
	model.Mask
	// keys is nil unless the record has the key set.
	keys *model.DeletedKeySet
	// id is unique among the partition's masks, and time is that of the deletion.
	id   uint64
	time int64
	// readCheckpoints holds the digests of the archived checkpoints that have been read to their end.
	readCheckpoints []model.Digest
}

// ArchiveSearch lasts for one primary role.
type ArchiveSearch struct {
	env       *component.Shared
	partition model.PartitionID
	replica   SearchHost
	deletions *deletion.Set

	// masks holds the unfinished masks of the deletions through sequence. The round continues at nextIndex.
	masks     []*searchedMask
	sequence  uint64
	nextIndex int
	// inputs has the archived tables that the running search needs, and cancelFetch is set while it fetches them.
	inputs      *model.Manifest
	cancelFetch func()
	// deadline ends the wait for a source of inputs or, between two rounds, the pause of length interval.
	deadline, interval   time.Duration
	isRunning, isStopped bool
}

// NewArchiveSearch returns the search of a new primary.
func NewArchiveSearch(env *component.Shared, replica SearchHost, deletions *deletion.Set) ArchiveSearch {
	return ArchiveSearch{env: env, partition: replica.GetPartition(), replica: replica, deletions: deletions}
}

// GetInputs returns the tables that must stay, or nil.
func (s *ArchiveSearch) GetInputs() *model.Manifest { return s.inputs }

// Stop follows the end of the role.
func (s *ArchiveSearch) Stop() {
	if s.isStopped = true; s.cancelFetch != nil {
		s.cancelFetch()
	}
}

// Tick starts the next search when it is due, and ends a fetch without a source.
func (s *ArchiveSearch) Tick(now time.Duration) {
	switch record := s.replica.GetRecord(); {
	case len(record.Deletions) == 0 || !s.env.Identity.Definition.HasVersion(model.MaskVersion):
	case s.cancelFetch != nil && s.env.Tables.HasSource(s.partition, s.inputs):
		s.deadline = now + salvage.ArchiveTimeout
	case s.cancelFetch != nil && now >= s.deadline:
		s.cancelFetch()
		s.finishSearch(nil)
	case s.isRunning || s.deletions.HasPending():
	case s.sequence+1 < record.GetNextDeletionSequence():
		s.addMasks(record)
	case len(s.masks) > 0 && now >= s.deadline:
		s.startSearch()
	}
}

func (s *ArchiveSearch) addMasks(record *model.Record) {
	for index := range record.Deletions {
		stored := &record.Deletions[index]
		if stored.Sequence <= s.sequence || !stored.UsesFilter {
			continue
		}
		for maskIndex, mask := range stored.ListMasks() {
			// A deletion from before model.MaskVersion has no time, and counts from the start of the role.
			s.masks = append(s.masks, &searchedMask{
				Mask: mask, keys: stored.FindKeySet(mask.GetFile()), id: stored.Sequence<<32 | uint64(maskIndex)<<1, time: cmp.Or(stored.Time, s.env.GetWallTime()),
			})
		}
	}
	s.sequence, s.nextIndex, s.deadline, s.interval = record.GetNextDeletionSequence()-1, 0, 0, 0
}

// startSearch takes the next mask of the round, or ends the round.
func (s *ArchiveSearch) startSearch() {
	donor := s.replica.NewArchiveDonor()
	if donor == nil || s.nextIndex >= len(s.masks) {
		s.masks = slices.DeleteFunc(s.masks, func(mask *searchedMask) bool { return s.env.GetWallTime()-mask.time >= int64(model.DeleteRetention) })
		s.interval = min(max(2*s.interval, minSearchInterval), maxSearchInterval)
		s.nextIndex, s.deadline = 0, s.env.Now()+s.interval
		return
	}
	mask := s.masks[s.nextIndex]
	s.isRunning, s.nextIndex = true, s.nextIndex+1
	var late *deletion.LateCopy
	var err error
	s.env.Go(func() { late, err = findLateCopy(donor, mask) }, func() {
		if late == nil || s.isStopped {
			s.finishSearch(err)
		} else {
			s.fetchTables(mask, late)
		}
	})
}

// findLateCopy returns a copy in the archive that reaches the last write of mask and has not been read, or nil. It runs on a worker.
func findLateCopy(donor *archive.Donor, mask *searchedMask) (*deletion.LateCopy, error) {
	checkpoints, err := donor.ReadCheckpointsBeforeDeletion(&mask.Mask)
	for _, checkpoint := range checkpoints {
		if slices.Contains(mask.readCheckpoints, checkpoint.GetDigest()) {
			continue
		}
		late := &deletion.LateCopy{Checkpoint: checkpoint, Ranges: mask.ListOwnedRanges(), LastWrite: deletion.FindReachedDecree(checkpoint, &mask.Mask)}
		isReached := late.LastWrite != 0
		if !isReached {
			late.Entries, isReached, err = donor.ReadMaskedWrites(&mask.Mask, late.Ranges, checkpoint.Position)
			late.LastWrite = cmp.Or(mask.LastWrite.Decree, mask.Through)
		}
		if isReached {
			return late, nil
		}
	}
	return nil, err
}

func (s *ArchiveSearch) finishSearch(err error) {
	if err != nil && !s.isStopped {
		// The cause is not wrapped, as in component.Shared.ReadArchive.
		s.env.ReportError(s.partition, fmt.Errorf("search the archive for the keys of approved blocks: %s", err.Error()))
	}
	hasInputs := s.inputs != nil
	if s.isRunning, s.inputs, s.cancelFetch, s.deadline = false, nil, nil, 0; hasInputs && !s.isStopped {
		s.replica.MaybeReleaseTables()
	}
}

func (s *ArchiveSearch) fetchTables(mask *searchedMask, late *deletion.LateCopy) {
	inputs := &model.Manifest{Files: slices.DeleteFunc(slices.Clone(late.Checkpoint.Files), func(file model.TableFile) bool {
		return !late.Ranges.Overlaps(table.GetFileKeys(&file))
	})}
	if size := s.env.Tables.CountMissingBytes(s.partition, inputs); !s.env.Tables.HasSpaceForMerge(size) {
		s.finishSearch(fmt.Errorf("the disk lacks %d bytes for the archived tables", size))
		return
	}
	s.inputs, s.deadline = inputs, s.env.Now()+salvage.ArchiveTimeout
	s.cancelFetch = s.env.FetchTables(s.partition, inputs, model.ArchiveNode, transfer.CatchUp, func(succeeded bool) {
		if s.cancelFetch = nil; !succeeded {
			s.finishSearch(nil)
			return
		}
		s.readRecords(late, deletion.Page{}, func(archived deletion.Page) {
			committed := s.replica.GetEntriesThrough(s.replica.GetCommittedDecree())
			own := &deletion.LateCopy{Checkpoint: s.deletions.GetReadManifest(), Entries: slices.Clone(committed), Ranges: late.Ranges}
			s.readRecords(own, deletion.Page{}, func(present deletion.Page) {
				s.storeRecords(mask, late, archived, present.Records)
				s.finishSearch(nil)
			})
		})
	})
}

// readRecords calls done with the rest of source appended to read, or ends the search.
func (s *ArchiveSearch) readRecords(source *deletion.LateCopy, read deletion.Page, done func(deletion.Page)) {
	source.ReadPage(s.env, s.partition, read.Next, func(page deletion.Page, err error) {
		page.Records, page.Omitted = append(read.Records, page.Records...), append(read.Omitted, page.Omitted...)
		switch {
		case err != nil || s.isStopped:
			s.finishSearch(err)
		case page.Next != nil:
			s.readRecords(source, page, done)
		default:
			done(page)
		}
	})
}

// storeRecords moves archived to quarantine if it has a key that is still masked. present holds the partition's records of the same ranges.
func (s *ArchiveSearch) storeRecords(mask *searchedMask, late *deletion.LateCopy, archived deletion.Page, present []model.Entry) {
	// A key is settled by a replay, or by a later assignment or delete. Any other write has built on its absence, or on the rest of a collection.
	isKept, isSettled := map[string]bool{}, map[string]bool{}
	for index := range present {
		for _, operation := range present[index].Operations() {
			owner, incarnation, name, isOwned := model.ParseElementKey(operation.Key)
			switch {
			case present[index].Decree <= mask.Through:
				isKept[string(operation.Key)] = true
			case isOwned && incarnation == 0 && !model.IsUserKey(name):
				isSettled[string(owner)] = true
			case !isOwned && !operation.Type.IsCollection() && operation.Inheritance.Value == 0:
				isSettled[string(operation.Key)] = true
			}
		}
	}
	ranges := model.JoinBlockKeys(mask.Blocks)
	isMasked := func(record model.Entry) bool {
		for _, operation := range record.Operations() {
			if key := operation.Key; operation.Type != model.TypeNone && operation.Type != model.TypeOutcome && ranges.Contains(key) &&
				!isKept[string(key)] && !isSettled[string(model.GetOwner(key))] && (mask.keys == nil || table.IsKeyDeleted(mask.keys, key)) {
				return true
			}
		}
		return false
	}
	if slices.ContainsFunc(archived.Records, isMasked) {
		source := mask.Mask
		source.LastWrite.Decree = late.LastWrite
		s.replica.QuarantineMaskedRecords(mask.id|uint64(min(1, len(mask.readCheckpoints))), &model.Quarantined{
			Truncation: model.Truncation{Partition: s.partition, Time: mask.time}, Entries: archived.Records, Mask: &source,
		})
	}
	if mask.readCheckpoints = append(mask.readCheckpoints, late.Checkpoint.GetDigest()); len(archived.Omitted) == 0 {
		s.masks, s.nextIndex = slices.DeleteFunc(s.masks, func(other *searchedMask) bool { return other == mask }), s.nextIndex-1
	}
}
