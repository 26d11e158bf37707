package admin

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// QuarantineList lists what recoveries discarded.
type QuarantineList struct {
	Items       []QuarantineItem `json:"items"`
	Unreachable []string         `json:"unreachable"`
	// Decommissioned names the decommissioned nodes that are down. Their disks may hold discarded writes too.
	Decommissioned []string `json:"decommissioned"`
	// Errors describes each failure of a node to read its quarantine.
	Errors []string `json:"errors"`
}

// QuarantineItem is the data that one seal removed from one replica.
type QuarantineItem struct {
	Node        string            `json:"node"`
	Name        string            `json:"name"`
	Partition   proto.PartitionID `json:"partition"`
	Time        time.Time         `json:"time"`
	FirstDecree proto.Decree      `json:"first_decree"`
	LastDecree  proto.Decree      `json:"last_decree"`
	Committed   proto.Decree      `json:"committed"`
	EntryCount  int               `json:"entry_count"`
	TableBytes  int64             `json:"table_bytes"`
}

// QuarantinePage is one page of an item's content.
type QuarantinePage struct {
	Writes []QuarantinedWrite `json:"writes"`
	// Cursor starts the next page, and is empty after the last.
	Cursor []byte `json:"cursor"`
}

// QuarantinedWrite is one discarded write. A key from a discarded checkpoint has decree 0.
type QuarantinedWrite struct {
	Ballot proto.Ballot `json:"ballot"`
	Decree proto.Decree `json:"decree"`
	Time   time.Time    `json:"time"`
	// Operation is "set", "delete", or "damaged" for a set whose value is lost.
	Operation string `json:"operation"`
	Key       Text   `json:"key"`
	Value     Text   `json:"value"`
}

// DescribeWrite converts a set or a delete. damaged lists, in order, the decrees whose values are lost.
func DescribeWrite(entry *proto.Entry, damaged []proto.Decree) (QuarantinedWrite, error) {
	write := QuarantinedWrite{
		Ballot: entry.Ballot, Decree: entry.Decree, Time: time.Unix(0, entry.Time).UTC(),
		Operation: "set", Key: entry.Key, Value: entry.Value,
	}
	if entry.Kind == proto.EntryDelete {
		write.Operation = "delete"
	} else if _, isDamaged := slices.BinarySearch(damaged, entry.Decree); isDamaged {
		write.Operation = "damaged"
	}
	return write, entry.Validate()
}
