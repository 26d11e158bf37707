package transport

import (
	"iter"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Broadcast is Send on each of conns. It encodes message once.
func Broadcast(conns iter.Seq[*Conn], message wire.Message) {
	var encoded wire.Message
	for conn := range conns {
		if encoded == nil {
			encoded = wire.Preencode(message)
		}
		conn.SendImmutable(encoded)
	}
}
