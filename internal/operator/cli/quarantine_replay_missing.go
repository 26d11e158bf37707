package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
)

// partitionKey is a key that a replay has listed.
type partitionKey struct {
	partition model.PartitionID
	key       string
}

// printMissingWrites completes the list of a replay of all partitions with what the approvals have lost, and no item has supplied.
func (r *replayOutput) printMissingWrites(o operation, itemsByPartition map[model.PartitionID][]api.QuarantineItem) error {
	events, err := o.client.ListEvents(o.Context(), time.Unix(0, 0))
	if err != nil {
		return err
	}
	omitSuppliedBlocks(events, r.maskedKeys)
	for _, write := range listMissingWrites(events, itemsByPartition, r.replayedKeys) {
		r.summary.Missing[write.Outcome]++
		if err := r.printRow(write); err != nil {
			return err
		}
	}
	return nil
}

// partitionFile names a table.
type partitionFile struct {
	partition model.PartitionID
	name      string
}

// omitSuppliedBlocks removes each block that has one of the maskedKeys of its table from the reports of events.
func omitSuppliedBlocks(events *api.EventPage, maskedKeys map[partitionFile][]string) {
	for _, keys := range maskedKeys {
		slices.Sort(keys)
	}
	for _, approval := range events.Approvals {
		approval.Loss.KeyRanges = slices.DeleteFunc(approval.Loss.KeyRanges, func(block api.KeyRange) bool {
			keys := maskedKeys[partitionFile{approval.Partition, block.File}]
			index, _ := slices.BinarySearch(keys, string(block.Start))
			return index < len(keys) && api.ContainsKey([]api.KeyRange{block}, []byte(keys[index]))
		})
	}
}

// listMissingWrites returns a row for each reported key outside replayedKeys, for each lost block, and for each report that may have lost
// further writes.
func listMissingWrites(
	events *api.EventPage, itemsByPartition map[model.PartitionID][]api.QuarantineItem, replayedKeys map[partitionKey]bool,
) (writes []replayedWrite) {
	missingKeys := map[partitionKey]bool{}
	for _, approval := range events.Approvals {
		partition, loss := approval.Partition, approval.Loss
		missingKeyCount := 0
		for _, key := range loss.Keys {
			if id := (partitionKey{partition, string(key)}); !replayedKeys[id] {
				if missingKeyCount++; !missingKeys[id] {
					missingKeys[id] = true
					writes = append(writes, replayedWrite{partition, replay.Result{Key: key, Outcome: replay.OutcomeNotInQuarantine}})
				}
			}
		}
		// A replayed key may have a later write among the missing decrees, unless the missing keys account for all of those.
		first, decreeCount := findMissingDecrees(&approval.Event, itemsByPartition[partition])
		hasAllMissingKeys := loss.HasAllKeys && (missingKeyCount == len(loss.Keys) || int64(missingKeyCount) >= decreeCount)
		if decreeCount > 0 && !hasAllMissingKeys {
			writes = append(writes, replayedWrite{partition, replay.Result{
				Decree: first, Committed: first <= loss.CommittedThrough, Outcome: replay.OutcomeKeysUnknown,
			}})
		}
		for _, keys := range loss.KeyRanges {
			writes = append(writes, replayedWrite{partition, replay.Result{Key: keys.Start, Committed: true, Outcome: replay.OutcomeLostBlock}})
		}
	}
	for _, missing := range events.MissingReports {
		writes = append(writes, replayedWrite{missing.Partition, replay.Result{Outcome: replay.OutcomeKeysUnknown}})
	}
	return writes
}

// findMissingDecrees returns the first decree of approval that none of items has, and an upper bound of the number of such decrees.
func findMissingDecrees(approval *api.Event, items []api.QuarantineItem) (first model.Decree, count int64) {
	loss := approval.Loss
	ballot := cmp.Or(loss.Ballot, loss.LastBallot)
	// At most one member of a write set lies, so the items of two have every acknowledged write.
	members, membersEnd := map[string]bool{}, loss.CommittedThrough
	for _, item := range items {
		if item.LastBallot == loss.Ballot && slices.Contains(approval.WriteSet, item.Node) {
			members[item.Node], membersEnd = true, max(membersEnd, item.LastDecree)
		}
	}
	items = slices.SortedFunc(slices.Values(items), func(a, b api.QuarantineItem) int { return cmp.Compare(a.FirstDecree, b.FirstDecree) })
	for _, decrees := range loss.ListDecreeRanges() {
		if len(members) > 1 && !loss.IsOpen() {
			decrees.Last = min(decrees.Last, membersEnd)
		}
		next := decrees.First
		for _, item := range items {
			switch {
			case item.FirstDecree > next || item.LastBallot > ballot: // A later history lacks the writes of loss.
			case item.LastBallot == ballot:
				next = max(next, item.LastDecree+1)
			default: // A later primary may have reused the uncommitted decrees.
				next = max(next, min(item.Committed, item.LastDecree)+1)
			}
		}
		if next <= decrees.Last {
			first, count = cmp.Or(first, next), count+int64(decrees.Last-next+1)
		}
	}
	return first, count
}
