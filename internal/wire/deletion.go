package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple DeletionQuery DeletionReply

// DeletionQuery asks the metadata leader for a deletion that the record has summarized, or whose key sets it has dropped.
type DeletionQuery struct {
	Partition model.PartitionID
	Sequence  uint64
	// Ballot is that of the node's record. A forced rebuild can use a Sequence again, under a later ballot.
	Ballot model.Ballot
	// PagedID, unless it is 0, asks instead for page PageIndex of those model.PagedKeySets.
	PagedID   uint64
	PageIndex int
}

// DeletionReply answers Query.
type DeletionReply struct {
	Query DeletionQuery
	// Deletion is nil if the metadata has no more than the record.
	Deletion *model.Deletion
	// PageData is empty if the metadata lacks the page.
	PageData []byte
}
