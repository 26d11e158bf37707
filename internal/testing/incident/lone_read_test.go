package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// readEntryOfOneDisk has the lone reader c show an unacknowledged write that only it has synced, after the returned time.
func (s *scenario) readEntryOfOneDisk() (*sim.Call, time.Duration) {
	beforeWrite := s.waitForIdleDisks()
	s.a.StallDisk(time.Second)
	write := s.startUnreplicatedWrite(s.newKey(0), s.b)
	s.cutPower(s.a, s.b)
	s.waitForReader(s.c)
	s.requireValues(write)
	return write, beforeWrite
}

func TestValueThatALoneReaderHasShownIsKeptOrNeedsAnApproval(t *testing.T) {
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
		write, beforeWrite := s.readEntryOfOneDisk()
		injectFault(s, beforeWrite)
		s.Run(waitTimeout)
		if loss := s.diagnosePartition(0).Loss; loss != nil {
			if s.GetRecord(0).Rebuilt {
				require.EqualValues(s.t, initialWriteCount, loss.FirstDecree, "no heard disk has stored the commit of the last write")
			} else {
				require.EqualValues(s.t, initialWriteCount+1, loss.FirstDecree)
			}
			require.True(s.t, loss.HasReceipt(loss.BestCopy.Ballot, initialWriteCount+1))
			require.False(s.t, loss.HasReceipt(loss.BestCopy.Ballot, initialWriteCount))
			s.requireStaysDead()
		} else {
			s.requireValues(write)
		}
	})
}

// The spare and the reader confirm the seal, so it survives the reader's disk.
func TestConfirmedSealOfALyingLoneReaderSurvivesARebuild(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: disableMarks}, func(s *scenario) {
		_, beforeWrite := s.readEntryOfOneDisk()
		sealed := s.GetRecord(0).LastSeal().Position
		s.loseWritesSince(s.c, beforeWrite)
		s.loseMetadata()
		s.requireProvenRebuild()
		s.requireStaysDead()
		require.True(s.t, s.diagnosePartition(0).Loss.HasReceipt(sealed.Ballot, sealed.Decree))
	})
}

// U2. Only the reader holds its seal.
func TestLyingLoneReaderAndLostMetadataUndoOnlyAnUnacknowledgedWrite(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		acknowledged := s.writeKeys(2)
		write, beforeWrite := s.readEntryOfOneDisk()
		require.False(s.t, write.Answered)
		s.SetClientFilter(func(call *sim.Call, _ *wire.Request) (fate sim.ClientFate) {
			if call == write {
				fate.Delay = time.Hour // No retry applies the write again.
			}
			return fate
		})
		s.loseWritesSince(s.c, beforeWrite)
		s.loseMetadata()
		s.rebuildMetadata()
		s.waitUntilHealthy()
		s.requireValues(acknowledged...)
		s.requireAbsent(write)
	})
}

// No order of the primary's sync and its Prepare prevents this case: the first disk with an entry can be the lone reader's.
func TestRestartedPrimaryAsALyingLoneReaderUndoesOnlyAnUnacknowledgedWrite(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		acknowledged := s.writeKeys(2)
		beforeWrite := s.waitForIdleDisks()
		write := s.startUnreplicatedWrite(s.newKey(0), s.b, s.c)
		s.cutPower(s.b, s.c)
		s.killNodes(s.a)
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireValues(write)
		require.False(s.t, write.Answered)
		s.SetClientFilter(func(call *sim.Call, _ *wire.Request) (fate sim.ClientFate) {
			if call == write {
				fate.Delay = time.Hour // No retry applies the write again.
			}
			return fate
		})
		s.loseWritesSince(s.a, beforeWrite)
		s.loseMetadata()
		s.rebuildMetadata()
		s.waitUntilHealthy()
		s.requireValues(acknowledged...)
		s.requireAbsent(write)
	})
}
