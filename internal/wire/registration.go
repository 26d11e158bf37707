package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple Startup Register Registered Redirect

// Startup tells when a run passed each step of its start, in Unix nanoseconds.
type Startup struct {
	// Started precedes the replay of the log, and Replayed follows it.
	Started, Replayed int64
}

// Register is a node's idempotent compare-and-swap of its run (I5).
type Register struct {
	// Address has the new run. The metadata leader sets its Node from its Name.
	Address NodeAddress
	LastRun model.RunID
	// Replaces is the registered run that a disk without continuity ends. It is learned from Registered, so
	// the late message of a dead process cannot end its successor.
	Replaces model.RunID
	// Stored marks the completion of a registration that an earlier run stored. It never starts a
	// generation.
	Stored bool
	// Newest is the newest revision on the node's disk.
	Newest   model.Revision
	Startup  Startup
	Software model.Software
	// PartitionCount is that of the node's cluster file.
	PartitionCount int
	// Origin is that of the disk's definition, or 0.
	Origin uint64
	// FollowsStop is set when the disk shows that LastRun stopped cleanly.
	FollowsStop bool
	// LastRunEnd is as in model.Identity.
	LastRunEnd uint64
	// ShortRun and ShortLSN are as in model.Identity.
	ShortRun model.RunID
	ShortLSN uint64
	// IsUnstored is set while the disk has no space for the run, and so may still name LastRun.
	IsUnstored bool
	// Disk is nil unless the disk has a service epoch.
	Disk *model.DiskRevisions
	// ForeignRevision, which the metadata leader sets, is Disk.Newest if that is outside its lineage.
	ForeignRevision *model.Revision
	// MinLastRunEnd is only in the stored requests of cluster version 4. It replaced LastRunEnd in a read-only run, which cannot see the
	// end of its log.
	MinLastRunEnd uint64
	// IsReadOnly is as in model.Identity.
	IsReadOnly bool
}

// Registered answers Register, and a Heartbeat of a run that is not the registered one.
type Registered struct {
	Run        model.RunID
	Generation model.Generation
	// Current is the registered run. It is Run when the registration was stored.
	Current model.RunID
	// Refusal, when not empty, tells why the run must end.
	Refusal string
	// Definition accompanies the answer that makes Run the registered one.
	Definition *model.Definition
	// IsMassRecovery is as in Assignment.
	IsMassRecovery bool
	// IsUnstored is set while a disk that names the predecessor of Current still continues Generation.
	IsUnstored bool
	// Epoch is the leader's service epoch. A refusal has none.
	Epoch model.ServiceEpoch
}

// Redirect tells who leads the metadata service. A member sends it to each node when that connects, and
// whenever the member gains or loses the leadership.
type Redirect struct {
	// Leader is the leader's name, or empty when it is unknown.
	Leader string
	// Term is nonzero when the sender is the leader.
	Term uint64
}

// StartingTerm is the Redirect.Term with which a node tells a member that it is still reading its data directory. It does not know
// the cluster version yet, and an older member takes the message for a probe that needs no answer.
const StartingTerm = 1<<64 - 1

//msgp:vartuple NodeAddress

// NodeAddress tells how to reach a storage node.
type NodeAddress struct {
	Node model.NodeID
	Name string
	Rack string
	// Address serves other nodes and the Go client.
	Address string
	// ClientAddress serves RESP.
	ClientAddress string
	// Run is the node's registered run. Connections to an earlier run are dead.
	Run model.RunID
}
