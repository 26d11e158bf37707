package reconstruction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestMergedDefinitionKeepsTheLeaseWithinTheIsolationTimeout(t *testing.T) {
	newDefinition := func(lease, isolationTimeout time.Duration) *model.Definition {
		return &model.Definition{Settings: model.Settings{Lease: lease, IsolationTimeout: isolationTimeout}}
	}
	current := newDefinition(time.Second, 3*time.Second)
	merged := mergeProvenDefinition(current, newDefinition(time.Second, 30*time.Second), newDefinition(6*time.Second, 30*time.Second))
	require.Equal(t, current.Settings, merged.Settings)
	require.Equal(t, 6*time.Second, merged.FormerLease)
	require.Equal(t, 30*time.Second, merged.FormerIsolationTimeout)
}
