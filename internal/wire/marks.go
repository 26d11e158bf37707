package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple MarkExchange MarkAssignment MarkReport GrantList WitnessedSeal

// MarkExchange is the part of a Replication that concerns remote marks.
type MarkExchange struct {
	// Mark is the sender's. The receiver stores it if its run is HolderRun.
	Mark      model.RemoteMark
	HolderRun model.RunID
	// Stored is the receiver's newest mark that the sender's log has prepared.
	Stored model.RemoteMark
	// Content belongs to Mark.
	Content model.MarkContent
}

// MarkAssignment is the part of an Assignment that concerns remote marks.
type MarkAssignment struct {
	// Holders lists all recorded holders of the run.
	Holders []model.MarkHolder
	// Queries asks for the marks of ended runs. The node accepts no further mark of these grants.
	Queries []model.GrantID
	// Held, unless it is nil, replaces the grants whose marks the node must keep.
	Held *GrantList
}

// GrantList is every recorded grant of one holder.
type GrantList struct {
	Grants []model.GrantID
	// KeyGrants lists those whose runs are in a write set, so that a loss report may need their keys.
	KeyGrants []model.GrantID
}

// MarkReport is the part of a Heartbeat that concerns remote marks.
type MarkReport struct {
	// IsEnabled is set if the run may have holders and be one.
	IsEnabled bool
	// Suspects lists the holders that the run asks to drop, and those dropped ones that it has not reached since.
	Suspects []model.GrantID
	// Answers has one mark for each query.
	Answers []model.RemoteMark
	// WitnessedSeals is sent once.
	WitnessedSeals []WitnessedSeal
}

// WitnessedSeal makes the sender a late witness of the model.DiskProof of Partition that has Ballot.
type WitnessedSeal struct {
	Partition model.PartitionID
	Ballot    model.Ballot
}
