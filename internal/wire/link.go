package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple LinkControl

// LinkStep is a step in which two nodes agree on one live connection for both directions.
type LinkStep uint8

// Link steps.
const (
	// LinkOffer tells the listener that the dialer also reads from this connection.
	LinkOffer LinkStep = iota + 1
	// LinkEnd is the dialer's last message on a connection that it replaces. The listener echoes it.
	LinkEnd
)

// LinkControl belongs to the transport, and never reaches a node. It needs model.DuplexLinkVersion.
type LinkControl struct {
	Step LinkStep
	// A LinkOffer holds only between these runs. Either node closes its connection when it learns of another run of its peer.
	SenderRun, ReceiverRun model.RunID
}
