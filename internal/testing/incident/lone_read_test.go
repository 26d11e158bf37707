package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestValueThatALoneReaderHasShownIsKeptOrNeedsAnApproval(t *testing.T) {
	// Each fault follows the read. Only c has the entry, and synced it after beforeWrite.
	faults := map[string]func(s *scenario, beforeWrite time.Duration){
		"lying reader": func(s *scenario, beforeWrite time.Duration) {
			s.loseWritesSince(s.c, beforeWrite)
			s.startNodes(s.Nodes...)
		},
		"wiped reader": func(s *scenario, _ time.Duration) {
			s.cutPower(s.c)
			s.c.Wipe()
			s.startNodes(s.Nodes...)
		},
		"lost metadata": func(s *scenario, _ time.Duration) {
			s.loseMetadata()
			s.rebuildMetadata()
		},
		"lost metadata and lost reader": func(s *scenario, _ time.Duration) {
			s.loseMetadata(s.c)
			s.rebuildMetadata(s.c)
		},
		"lost metadata and wiped reader": func(s *scenario, _ time.Duration) {
			s.cutPower(s.c)
			s.c.Wipe()
			s.loseMetadata()
			s.rebuildMetadata(s.c)
		},
	}
	runVariants(t, sim.Options{Configure: disableMarks}, faults, func(s *scenario, injectFault func(*scenario, time.Duration)) {
		beforeWrite := s.waitForIdleDisks()
		s.a.StallDisk(time.Second)
		write := s.startUnreplicatedWrite(s.newKey(0), s.b)
		s.cutPower(s.a, s.b)
		s.waitForReader(s.c)
		s.requireValues(write)
		injectFault(s, beforeWrite)
		s.Run(waitTimeout)
		if loss := s.diagnosePartition(0).Loss; loss != nil {
			require.True(s.t, loss.HasReceipt(loss.BestCopy.Ballot, initialWriteCount+1))
			require.False(s.t, loss.HasReceipt(loss.BestCopy.Ballot, initialWriteCount))
			s.requireStaysDead()
		} else {
			s.requireValues(write)
		}
	})
}
