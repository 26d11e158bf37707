package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// restoreImageWithMark acknowledges a write, cuts all power, and gives a the disk and the mark that it had before.
func (s *scenario) restoreImageWithMark() *sim.Call {
	s.waitForIdleDisks()
	image, restoreMark := s.a.Disk.Snapshot(), s.a.SnapshotMark()
	write := s.writeKey()
	s.cutPower(s.a, s.b, s.c)
	s.requireStaysDead()
	s.a.Restore(image)
	restoreMark()
	return write
}

func TestIncident40MarkNeverBeatsALongerHistory(t *testing.T) {
	starts := map[string]func(*scenario){
		"together": func(s *scenario) { s.startNodes(s.a, s.b, s.c) },
		"the image a second earlier": func(s *scenario) {
			s.startNodes(s.a)
			s.Run(time.Second)
			s.startNodes(s.b)
			s.waitForWriteSet(s.a, s.b)
			seal := s.getLastSeal()
			image := s.findSurvivor(seal.Evidence, s.a)
			require.Equal(s.t, s.Config.Settings.MarkHolders == 0, image.TailVerified && image.Witness)
			require.Equal(s.t, seal.RecoveryPoint.Decree-1, image.Prepared)
			s.startNodes(s.c)
		},
		"after a clean stop of the image": func(s *scenario) {
			s.startNodes(s.a)
			s.stopNodes(s.a)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
			s.startNodes(s.c)
		},
	}
	t.Parallel()
	for name, start := range starts {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
				write := s.restoreImageWithMark()
				start(s)
				s.waitUntilHealthy()
				require.Equal(s.t, getReceipt(write), *s.getLastSeal().RecoveryPoint)
				s.verifyLosslessRecovery()
			})
		})
	}
}

func TestIncident40MarkWaitsForEveryLiveWitness(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, hasMarks bool) {
		write := s.restoreImageWithMark()
		interceptMessages(s, s.b.Address(), sim.Meta, sim.Drop, isRecoveryEvidence)
		s.startNodes(s.a, s.b)
		s.requireNever(10*time.Second, "a seal without the live witnesses", s.watchForSeal())
		s.restoreNetwork()
		s.waitForWriteSet(s.a, s.b)
		rule := recovery.RuleVerifiedTail
		if hasMarks {
			rule = recovery.RuleRemoteMark // The mark on B disqualifies the image, which holds the mark of B.
		}
		s.requireSealAt(rule, write)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident48EmptyMountPointKeepsTheMarkOfTheDisk(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		image := s.a.Disk.Snapshot()
		s.a.Wipe()
		s.startNodes(s.a)
		s.a.Restore(image)
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
	})
}

// The disk of b lies after b has rejoined as a new generation. That is the one lie of that write set.
func TestImageThatLosesItsCatchUpIsStillAWitness(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		s.waitForIdleDisks()
		image, generation := s.b.Disk.Snapshot(), s.getGeneration(s.b)
		s.writeKey()
		s.dropReplica(s.b)
		s.b.Restore(image)
		interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
		s.b.Start()
		s.waitUntil("b has a new generation", func() bool { return s.getGeneration(s.b) > generation })
		beforeCatchUp := s.waitForIdleDisks()
		s.restoreNetwork()
		s.waitUntilHealthy()
		write := s.writeKey()
		s.loseWritesSince(s.b, beforeCatchUp)
		s.cutPower(s.a, s.c)

		s.startNodes(s.a, s.b)
		s.recoverBesideRejoinedNode(s.b, write)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}

// No other member can become a witness, so only the mark holder is worth a wait.
func TestIncident40LoneImageWaitsForItsMarkHolder(t *testing.T) {
	variants := map[string]func(*scenario, *sim.Node){
		"decommissioned members": (*scenario).decommissionNode,
		"wiped members": func(s *scenario, member *sim.Node) {
			member.Wipe()
			s.startNodes(member)
		},
	}
	runVariants(t, sim.Options{Nodes: 5, Partitions: 10}, variants, func(s *scenario, remove func(*scenario, *sim.Node)) {
		s.waitForHolderCount(3)
		s.restoreImageWithMark()
		remove(s, s.b)
		remove(s, s.c)
		s.a.Start()
		s.requireNever(3*time.Second, "a seal below the acknowledged write", s.watchForSeal())
	})
}

func TestLoneImageWaitsForAMarkHolderThatIsStarting(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.restoreImageWithMark()
		s.cutPower(outsider)
		s.b.Wipe()
		s.c.Wipe()
		s.startNodes(s.b, s.c)
		s.Run(observationPeriod)
		s.a.Start()
		s.After(time.Second, outsider.Start)
		s.requireNever(3*time.Second, "a seal below the acknowledged write", s.watchForSeal())
	})
}
