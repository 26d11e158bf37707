package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// observedEntry is a write that a node has sent to another, or has committed after a seal.
type observedEntry struct {
	partition model.PartitionID
	ballot    model.Ballot
	decree    model.Decree
}

// observeEntries records the writes in message.
func (c *Cluster) observeEntries(message wire.Message) {
	batch, isReplication := message.(*wire.Replication)
	if !isReplication {
		return
	}
	for _, prepare := range batch.Prepares {
		c.addObservedEntries(prepare.Partition, prepare.Entries)
	}
	for _, reply := range batch.EntryReplies {
		c.addObservedEntries(reply.Partition, reply.Entries)
	}
}

func (c *Cluster) addObservedEntries(partition model.PartitionID, entries []model.Entry) {
	if c.clients.observed == nil {
		c.clients.observed = make(map[observedEntry]*Call)
	}
	for _, entry := range entries {
		if c.oracle != nil {
			c.oracle.addEntry(partition, entry)
		}
		if entry.Write.Writer != 0 {
			c.clients.observed[observedEntry{partition, entry.Ballot, entry.Decree}] = c.clients.calls[entry.Write.Sequence-1]
		}
	}
}

// mayHaveBeenApplied reports whether entry is in its partition's history, or was lost from it by an approval.
func (c *Cluster) mayHaveBeenApplied(entry observedEntry) bool {
	for _, stored := range c.checker.partitions[entry.partition].decisions {
		if stored.isAbandoned && !stored.entry.isConfirmed {
			continue // No write outcome has depended on it.
		}
		if entry.ballot < stored.fence && entry.decree > stored.point {
			// The report of a forced rebuild also covers the decrees above its range, as those that followed an earlier one.
			return stored.loss != nil && (entry.decree <= stored.loss.Last || stored.report.IsUnlisted(entry.ballot, entry.decree))
		}
	}
	return true
}

// checkExactlyOnce compares the outcome of each write with the entries that carry its identifier.
func (c *Cluster) checkExactlyOnce() {
	entries := slices.SortedFunc(maps.Keys(c.clients.observed), func(a, b observedEntry) int {
		return cmp.Or(cmp.Compare(a.partition, b.partition), cmp.Compare(a.ballot, b.ballot), cmp.Compare(a.decree, b.decree))
	})
	applied, exists := make(map[*Call]observedEntry), make(map[string]bool)
	// The history checker covers the results on keys with conditions or expiries.
	isExtended := make(map[string]bool)
	for _, entry := range entries {
		if !c.mayHaveBeenApplied(entry) {
			continue
		}
		call := c.clients.observed[entry]
		id, response := call.request.Write, call.Response
		isExtended[call.Key] = isExtended[call.Key] || call.Extension != nil
		switch first, isRepeated := applied[call]; {
		case isRepeated:
			c.failf("write %+v was applied twice: %+v and %+v", id, first, entry)
		case call.IsOK() && (response.Ballot != entry.ballot || response.Decree != entry.decree):
			c.failf("write %+v has the receipt %d/%d, and the entry %+v", id, response.Ballot, response.Decree, entry)
		case call.Answered && !call.IsOK() && response.Status != wire.StatusUnknown:
			c.failf("write %+v was refused with status %d, and has the entry %+v", id, response.Status, entry)
		case call.IsOK() && call.Operation == wire.OperationDelete && !isExtended[call.Key] && response.Found != exists[call.Key] &&
			len(c.checker.partitions[call.Partition].reports) == 0:
			c.failf("delete %+v at %+v answered that its key existed: %v", id, entry, response.Found)
		}
		applied[call], exists[call.Key] = entry, call.Operation == wire.OperationSet
	}
}
