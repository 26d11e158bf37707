package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple VerifyTables

// VerifyTables asks a node to read its tables of Partitions from the device, because a loss report may depend on them. The
// leader repeats it for as long as that holds. It has no reply.
type VerifyTables struct {
	Partitions []model.PartitionID
	// IsUrgent puts Partitions ahead of the node's other partitions.
	IsUrgent bool
	// LookupID, unless it is 0, identifies a key lookup, for which no earlier read counts.
	LookupID uint64
}
