package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine"
)

// Only that flag makes a client send less. Slow scans must not narrow the window of its other requests.
func TestFullReadQueueIsReportedAsAnOverload(t *testing.T) {
	r := newPrimary(t)
	require.True(t, r.handleReadError(engine.ErrOverloaded).Overloaded)
	require.False(t, r.handleReadError(engine.ErrScansOverloaded).Overloaded)
}
