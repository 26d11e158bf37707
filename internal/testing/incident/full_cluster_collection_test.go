package incident

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The expiry is in a newer table than the elements.
func TestExpiryOfACollectionFreesAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		const timeToLive = 20 * time.Second
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		}
		random, item := rand.NewChaCha8([32]byte{}), make([]byte, fillingValueSize)
		for acceptedAt := s.Now(); s.Now() < acceptedAt+2*time.Second; s.Run(10 * time.Millisecond) {
			_, _ = random.Read(item)
			push := sim.NewTransaction("RPUSH events")
			push.Commands[0] = append(push.Commands[0], item)
			if s.request(wire.OperationTransaction, push).Response.Status != wire.StatusReadOnly {
				acceptedAt = s.Now()
			}
		}
		s.pollUntil(time.Minute, "the expiry is set", func() bool {
			return s.request(wire.OperationTransaction, sim.NewTransaction(fmt.Sprint("EXPIRE events ", timeToLive.Seconds()))).IsOK()
		})
		s.Run(timeToLive / 2)
		require.Equal(s.t, wire.StatusReadOnly, s.Put("new").Response.Status)
		s.Run(timeToLive / 2)
		s.waitUntilValueIsAccepted()
	})
}
