package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Each schedule gives the nodes other zones, and injects its faults when the first copy begins to move.
func TestMovesSurviveFaultsAndConverge(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*scheduleCount/20, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchedule(seed, getTrace())
			defer s.Close()
			if len(s.Nodes) == model.ReplicaCount {
				return
			}
			require.True(t, s.RunUntil(time.Minute, s.IsHealthy))
			s.sendRequests(20)
			for index, zone := range s.random.Perm(len(s.Nodes)) {
				s.Config.Nodes[index].Zone = fmt.Sprint("z", zone%model.ReplicaCount)
				s.Nodes[index].Kill()
				s.Nodes[index].Start()
				s.Run(time.Second)
			}
			s.RunUntil(30*time.Second, s.hasSurplusCopy)

			s.faultsEnd += s.Now()
			s.After(0, s.sendBurst)
			s.After(0, s.injectFault)
			s.Run(s.faultsEnd - s.Now())
			require.NoError(t, s.checkLiveness())
			isUnsettled := func() bool {
				return s.hasSurplusCopy() || slices.ContainsFunc(s.GetLeader().GetStatus().Alarms, func(alarm string) bool {
					return strings.Contains(alarm, "is not finishing") || strings.Contains(alarm, "two copies in one")
				})
			}
			for deadline := s.Now() + 5*time.Minute; isUnsettled(); s.Run(time.Second) {
				require.Less(t, s.Now(), deadline, "%q", s.GetLeader().GetStatus().Alarms)
				require.NoError(t, s.Err())
			}
			_, err := s.VerifyHistory()
			require.NoError(t, err)
		})
	}
}

func (s *schedule) hasSurplusCopy() bool {
	return slices.ContainsFunc(s.GetState().Partitions, func(partition metastate.Partition) bool {
		return len(partition.Record.Copies) > model.ReplicaCount
	})
}
