package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestUnreachableLastBackupIsReplacedUnderLoad(t *testing.T) {
	configure := func(settings *config.Settings) {
		settings.ReplaceAfter, settings.ReplaceLoneAfter = 10*time.Minute, 5*time.Second
	}
	runScript(t, sim.Options{Nodes: 6, Partitions: 12, Configure: configure}, func(s *scenario) {
		s.writeKey()
		s.dropReplica(s.b)
		for _, node := range s.Nodes {
			s.Block(node.Address(), s.c.Address())
			s.Block(s.c.Address(), node.Address())
		}
		s.pollUntil(30*time.Second, "a write is acknowledged", func() bool { return s.Put(s.newKey(0)).IsOK() })
	})
}
