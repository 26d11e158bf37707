package leadership

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// TickInterval is the period at which a driver calls Tick.
const TickInterval = 10 * time.Millisecond

// Driver is the service's access to time, consensus and the network. No method blocks or calls back into
// the service. It may lose a message, and may encode it later, so a message that was sent never changes.
type Driver interface {
	// Now returns monotonic time.
	Now() time.Duration
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// RunParallel calls work for each index below count, in any order or concurrently. It alone blocks, until all have returned.
	RunParallel(count int, work func(index int))
	// Go runs work on another goroutine, and then done as an event.
	Go(work, done func())
	// Propose has the result of encode applied in order, or else ends the leadership of term.
	Propose(term uint64, encode func() []byte)
	// ConfirmLeadership later calls done with whether a quorum acknowledged term after this call.
	ConfirmLeadership(term uint64, done func(confirmed bool))
	// SendNode sends on the Connection with that ID, if it is open.
	SendNode(connection uint64, message wire.Message)
	// PublishRoutes sends changes to every routing subscriber.
	PublishRoutes(reply *wire.RoutingReply)
}

// Connection is a connection from a process of the node Name. A later connection has a higher, nonzero ID.
type Connection struct {
	ID   uint64
	Name string
}
