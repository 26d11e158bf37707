package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestIncident60NodesThatStartDuringABootstrapEndIt(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 4}, func(s *scenario) {
		s.loseMetadata(s.Nodes...)
		disks := []fault.Image{s.Nodes[0].Unmount(), s.Nodes[1].Unmount()}
		for index, node := range s.Nodes {
			s.After(time.Duration(min(index/len(disks), 1))*time.Second, node.Start)
		}
		_, err := s.Bootstrap()
		require.ErrorIs(s.t, err, meta.ErrRolledBack)
		s.requireNever(time.Minute, "a definition was stored", func() bool { return s.GetState().Definition != nil })

		for index, disk := range disks {
			s.Nodes[index].Restore(disk)
		}
		s.haltMetadata(restoreVariant{})
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.verifyLosslessRecovery()
	})
}
