package admin

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// QuarantineList lists what recoveries discarded.
type QuarantineList struct {
	Items       []QuarantineItem `json:"items"`
	Unreachable []string         `json:"unreachable"`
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
