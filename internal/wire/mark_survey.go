package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple MarkSurvey MarkSurveyItem MarkSurveyReply MarkedPartition

// MarkSurvey asks one run of a holder what its marks tell about partitions without a proof.
type MarkSurvey struct {
	ID  uint64
	Run model.RunID
	// IsFence is set for an approval. The holder then accepts no further mark of the grants.
	IsFence bool
	Items   []MarkSurveyItem
}

// MarkSurveyItem asks for the last decree of Partition in the marks of Grant, and for the keys of Ballot above After.
type MarkSurveyItem struct {
	Grant     model.GrantID
	Partition model.PartitionID
	Ballot    model.Ballot
	After     model.Decree
}

// MarkSurveyReply answers the MarkSurvey ID.
type MarkSurveyReply struct {
	ID uint64
	// Partitions has one element for each item.
	Partitions []MarkedPartition
}

// MarkedPartition is what the marks of one grant tell about one partition.
type MarkedPartition struct {
	// HasDecree is set if the holder has the content of every mark that it knows to have stored.
	HasDecree bool
	Decree    model.Decree
	// Keys may lack any entry.
	Keys []model.KnownKey
}
