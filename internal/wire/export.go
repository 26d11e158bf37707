package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple ExportQuery ExportPage

// ExportQuery is the Value of an OperationExport.
type ExportQuery struct {
	// Snapshot is the client's random identifier of one snapshot, which page 0 creates.
	Snapshot uint64
	// PageIndex is that of the previous request, or 1 more.
	PageIndex uint64
}

// ExportPage is the Value of the response to an OperationExport. Response.Found is false instead if the node does not have the snapshot.
type ExportPage struct {
	// Position is the last entry of the snapshot.
	Position model.Position
	// Records has strings, headers and elements in the order of their table keys, for model.IterateOperations.
	Records []byte `msg:",zerocopy"`
	IsLast  bool
	// Losses is the state of the partition's record when the snapshot began.
	Losses model.LossState
	// StartHash is the NextHash of the previous page. Repeated requests can create a snapshot on two nodes, whose pages have other bounds.
	StartHash, NextHash uint64
}

// IsBulk reports whether a request belongs to an export or an import, and so is background work.
func IsBulk(operation Operation, key []byte) bool {
	return operation == OperationExport || operation == OperationTransaction && model.IsImportKey(key)
}
