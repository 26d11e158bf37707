package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func (s *scenario) findWait(kind api.WaitKind) *api.PendingWait {
	waits := s.GetLeader().GetStatus().Rebuild.Waits
	if index := slices.IndexFunc(waits, func(wait api.PendingWait) bool { return wait.Kind == kind }); index >= 0 {
		return &waits[index]
	}
	return nil
}

// requireWaitEndsAsAnnounced requires that hasEnded begins to hold between the first and the last time that the status gives for kind.
func (s *scenario) requireWaitEndsAsAnnounced(kind api.WaitKind, hasEnded func() bool) {
	s.t.Helper()
	s.waitUntil("the status has the wait", func() bool { return s.findWait(kind) != nil })
	s.Run(quietPeriod)
	wait := s.findWait(kind)
	first, last := time.Duration(wait.FirstSeconds*float64(time.Second)), time.Duration(wait.LastSeconds*float64(time.Second))
	s.requireNever(first*9/10, "the end of the wait", hasEnded)
	require.True(s.t, s.RunUntil(last*11/10-first*9/10+time.Second, hasEnded), wait.Description)
	s.waitUntil("the status lacks the wait", func() bool { return s.findWait(kind) == nil })
}

func TestStatusSaysWhenAThirdCopyStarts(t *testing.T) {
	configure := func(settings *config.Settings) { settings.ReplaceAfter = 20 * time.Second }
	runScript(t, sim.Options{Nodes: 5, Configure: configure}, func(s *scenario) {
		s.stopNodes(s.c)
		s.requireWaitEndsAsAnnounced(api.WaitThirdCopy, func() bool { return len(s.GetRecord(0).Copies) > 3 })
	})
}

func TestStatusSaysWhenASecondCopyStarts(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.stopNodes(s.b, s.c)
		s.requireWaitEndsAsAnnounced(api.WaitSecondCopy, func() bool { return len(s.GetRecord(0).Copies) > 3 })
	})
}

func TestStatusAnnouncesTheLongerWaitOfAMassOutage(t *testing.T) {
	configure := func(settings *config.Settings) { settings.ReplaceAfter = 3 * time.Second }
	runScript(t, sim.Options{Nodes: 9, Configure: configure}, func(s *scenario) {
		s.stopNodes(append(s.listNodesExcept(s.a, s.b, s.c)[:4], s.c)...)
		s.Run(quietPeriod)
		require.Greater(s.t, s.findWait(api.WaitThirdCopy).FirstSeconds, 15.0)
		s.requireWaitEndsAsAnnounced(api.WaitThirdCopy, func() bool { return len(s.GetRecord(0).Copies) > 3 })
	})
}

func TestStatusSaysWhenAnApprovedPartitionOpens(t *testing.T) {
	configure := func(settings *config.Settings) { settings.IsolationTimeout, settings.MarkHolders = 20*time.Second, 0 }
	runScript(t, sim.Options{Nodes: 5, Configure: configure}, func(s *scenario) {
		s.cutPower(s.a, s.b, s.c)
		s.Run(observationPeriod)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.requireWaitEndsAsAnnounced(api.WaitFormerPrimary, func() bool { return !s.GetRecord(0).Sealed })
	})
}

func TestApprovalFromTheArchiveDoesNotWaitForTheLostNodesAgain(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Configure: configureLongRetention}, func(s *scenario) {
		s.waitUntilRestorable(s.writeKey())
		s.cutPower(s.a, s.b, s.c)
		s.Run(s.Config.Settings.ReplaceLoneAfter + 2*s.Config.Settings.IsolationTimeout)
		loss, start := s.diagnosePartition(0).Loss, s.Now()
		s.approveLoss(0, loss)
		s.waitUntil("the partition is open", func() bool { return !s.GetRecord(0).Sealed })
		require.Less(s.t, s.Now()-start, s.Config.Settings.ReplaceLoneAfter)
	})
}
