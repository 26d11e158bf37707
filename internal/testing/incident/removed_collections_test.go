package incident

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The command is the only entry of the log, and nothing else writes.
func TestRemovedCollectionFreesItsSpaceInAQuietPartition(t *testing.T) {
	variants := map[string]string{"deleted": "DEL events", "replaced": "SET events v", "expired": "EXPIRE events 5", "kept": "EXPIRE events 5000"}
	runVariants(t, smallDiskOptions, variants, func(s *scenario, command string) {
		random, item := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
		for range 200 {
			_, _ = random.Read(item)
			push := sim.NewTransaction("RPUSH events")
			push.Commands[0] = append(push.Commands[0], item)
			require.True(s.t, s.request(wire.OperationTransaction, push).IsOK())
		}
		s.flushAllEntries()
		manifest := s.getManifest()
		require.True(s.t, s.request(wire.OperationTransaction, sim.NewTransaction(command)).IsOK())
		if command == variants["kept"] {
			s.Run(90 * time.Second)
			require.Same(s.t, manifest, s.getManifest())
			return
		}
		s.pollUntil(90*time.Second, "the tables have shrunk", func() bool { return s.getManifest().GetSize() < manifest.GetSize()/4 })
	})
}
