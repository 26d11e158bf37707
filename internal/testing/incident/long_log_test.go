package incident

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The next primary would have to index them all before its first transaction.
func TestManySmallOperationsCauseAFlush(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize, settings.LogSize = 96<<20, 64<<20 }}
	runScenario(t, options, func(s *scenario) {
		const commandSize = 1 << 11
		addMembers := func(first int) {
			var members strings.Builder
			for member := range commandSize {
				fmt.Fprint(&members, " ", first+member)
			}
			require.True(s.t, s.execute("SADD set"+members.String()).IsOK())
		}
		isFlushed := func() bool { return len(s.b.GetReplica(0).GetManifest().Files) > 0 }
		for first := 0; first < kv.MaxLoggedOperationCount; first += commandSize {
			addMembers(first)
		}
		s.requireNever(time.Second, "a flush below the limit", isFlushed)
		addMembers(kv.MaxLoggedOperationCount)
		s.waitUntil("the backup has a table", isFlushed)
	})
}
