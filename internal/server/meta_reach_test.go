package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// If it counted, nodes that hear no member would make the members hand over in a circle.
func TestNodeThatDoesNotHearAMemberIsNotCounted(t *testing.T) {
	contacts, contact := &nodeContacts{heardAt: map[string]time.Duration{}}, &nodeContact{name: "n0"}
	require.True(t, contacts.noteMessage(contact, &wire.Redirect{Leader: "m0"}, 0))
	require.False(t, contacts.noteMessage(contact, &wire.Heartbeat{}, 0))
	contacts.updateCount(0)
	require.Zero(t, contacts.getCount())

	require.False(t, contacts.noteMessage(contact, &wire.Redirect{}, 0))
	contacts.updateCount(0)
	require.Equal(t, 1, contacts.getCount())
}
