package api

import "github.com/pinecrest-freight/salvor/internal/model"

// TableVerification is the progress in reading the tables that an approval keeps.
type TableVerification struct {
	// State is "verified", "verifying", or "unverified" if no node is known to read the tables.
	State         string `json:"state"`
	TotalBytes    int64  `json:"bytes_total"`
	VerifiedBytes int64  `json:"bytes_verified"`
}

// HasUnverifiedTables reports whether KeyRanges may lack a lost block.
func (l *Loss) HasUnverifiedTables() bool { return l.Tables != nil && l.Tables.State != "verified" }

// IsVerifyingTables reports whether nodes are reading the unverified tables.
func (l *Loss) IsVerifyingTables() bool { return l.Tables != nil && l.Tables.State == "verifying" }

// CopyLocation names one copy of a partition.
type CopyLocation struct {
	Partition model.PartitionID `json:"partition"`
	Node      string            `json:"node"`
}

// LostBlock is a bad table block that no reachable copy can supply.
type LostBlock struct {
	CopyLocation
	KeyRange
}

// DamagedEntries is a range of log entries whose values a copy has lost.
type DamagedEntries struct {
	CopyLocation
	model.DecreeRange
}
