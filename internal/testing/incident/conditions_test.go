package incident

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *scenario) waitForCondition(kind api.ConditionKind, subject string) (found api.Condition) {
	s.t.Helper()
	s.waitUntil(fmt.Sprint("the status has the condition ", kind, " of ", subject), func() bool {
		return slices.ContainsFunc(s.GetLeader().GetStatus().Conditions, func(condition api.Condition) bool {
			found = condition
			return condition.Kind == kind && condition.Subject == subject
		})
	})
	return found
}

func (s *scenario) waitForNoCondition() {
	s.t.Helper()
	s.waitUntil("the status has no condition", func() bool { return len(s.GetLeader().GetStatus().Conditions) == 0 })
}

// keepDiskFull takes the space that node frees by reclaiming its log, until the result is called.
func (s *scenario) keepDiskFull(node *sim.Node) (freeDisk func()) {
	freeBytes := new(int64)
	var limitSpace func()
	limitSpace = func() {
		if node.Disk.SetFreeBytes(freeBytes); freeBytes != nil {
			s.After(time.Millisecond, limitSpace)
		}
	}
	limitSpace()
	return func() { freeBytes = nil }
}

func TestDiskIsReportedBeforeAndWhileItIsFull(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForNoCondition()
		s.c.Disk.SetFreeBytes(new(int64(s.Config.Settings.LogSize / 2)))
		s.waitForCondition(api.ConditionDiskSpaceLow, getName(s.c))
		require.Positive(s.t, s.GetLeader().GetStatus().Nodes[s.c.ID].FreeBytes)

		freeDisk := s.keepDiskFull(s.c)
		// The log works again as soon as it has recycled a segment, so every step is examined.
		isUnusable := func() bool { return strings.Contains(fmt.Sprint(s.GetLeader().GetStatus().Alarms), "the disk is full") }
		for writeCount := 0; !s.RunUntil(20*time.Millisecond, isUnusable); writeCount++ {
			require.Less(s.t, writeCount, 5000, "writes to a full disk without an alarm")
			s.sendWrite(s.a)
		}
		full := s.waitForCondition(api.ConditionDiskUnusable, getName(s.c))
		require.Contains(s.t, s.GetLeader().GetStatus().Alarms, full.String())
		check, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.StopCheck, error)) {
			leader.CheckStop(getNames(s.b), done)
		})
		require.NoError(s.t, err)
		require.Regexp(s.t, getName(s.c)+": the disk ", check.Conditions)

		freeDisk()
		s.waitForNoCondition()
	})
}

func TestStatusTellsWhetherTheSurvivorsHaveSpaceForARebuild(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.runTask(wire.TaskCheckpoint)
		s.Run(3 * time.Second)
		s.dropReplica(s.c)
		s.waitForCondition(api.ConditionNodeDown, getName(s.c))
		status := s.GetLeader().GetStatus().Rebuild
		require.Positive(s.t, status.MissingBytes)
		require.Greater(s.t, status.SpareBytes, status.MissingBytes)
		for _, node := range s.Nodes {
			s.keepDiskFull(node)
		}
		s.waitForCondition(api.ConditionRebuildLacksSpace, api.SubjectCluster)
	})
}

func TestCancelledDrainReturnsTheNodeToItsWriteSets(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) { leader.Drain(getName(s.c), done) })
		require.NoError(s.t, err)
		s.waitForWriteSet(s.a, s.b)
		require.Equal(s.t, "salvor drain --cancel "+getName(s.c), s.waitForCondition(api.ConditionNodeDraining, getName(s.c)).Next)

		_, err = sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
			leader.CancelDrain(getName(s.c), func(err error) { done(struct{}{}, err) })
		})
		require.NoError(s.t, err)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.ElectLeader()
		s.waitForNoCondition()
	})
}
