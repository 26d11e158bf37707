package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple NodeView

// NodeView is what a node tells an operator's tool directly, when no metadata leader can ask it.
type NodeView struct {
	Dump RecordDump
	// Evidence has an element for each replica. Epoch and Member.Node are 0, because the records supply them.
	Evidence []model.Evidence
	// Run is the running process, whether or not it is registered.
	Run                  model.RunID
	HasLease, IsIsolated bool
	Stats                NodeStats
	// LastRun and LastRunEnd are those of the node's newest registration, which may not be stored yet.
	LastRun    model.RunID
	LastRunEnd uint64
	// Marks lists the remote marks that the node holds.
	Marks []model.RemoteMark
	// HasUnreadFiles is as in FenceReply.
	HasUnreadFiles bool
}
