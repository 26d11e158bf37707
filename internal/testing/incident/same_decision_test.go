package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// outage is a dead partition whose survivors have logs of different lengths, and the tool that recovers it.
type outage struct {
	*scenario
	// token is the approval that the recovery needs, or "".
	token string
	// point is the recovery point that the diagnosis announced.
	point api.Point
	// lostCount is the number of acknowledged writes beyond point.
	lostCount int
	tool      *recoveryTool
	// historyLength is the number of the partition's events before the recovery.
	historyLength int
}

// prepareProvenOutage leaves three witnesses. Beyond the acknowledged writes a has two entries, and b has one.
func prepareProvenOutage(s *scenario) *outage {
	for _, backup := range []*sim.Node{s.c, s.b} {
		s.Block(s.a.Address(), backup.Address())
		s.sendWrite(s.a)
		s.waitForIdleDisks()
	}
	s.cutPower(s.a, s.b, s.c)
	s.Heal()
	s.requireStaysDead()
	s.startNodes(s.a, s.b, s.c)
	diagnosis := s.diagnosePartition(0)
	for extraCount, node := range []*sim.Node{s.c, s.b, s.a} {
		require.EqualValues(s.t, initialWriteCount+extraCount, s.findSurvivor(diagnosis.Survivors, node).Prepared)
	}
	require.EqualValues(s.t, initialWriteCount+2, diagnosis.RecoveryPoint.Decree)
	return &outage{scenario: s, point: *diagnosis.RecoveryPoint}
}

// prepareLossyOutage leaves the lone witness a, which has lost one acknowledged write, and the stale c. The
// absent b has that write.
func prepareLossyOutage(s *scenario) *outage {
	s.dropReplica(s.c)
	keptWrite := s.writeKey()
	s.cutPowerWithLostWrite(s.a)
	s.requireStaysDead()
	s.startNodes(s.a, s.c)
	loss := s.diagnosePartition(0).Loss
	require.Equal(s.t, getReceipt(keptWrite), loss.BestCopy)
	return &outage{scenario: s, token: loss.Token, point: loss.BestCopy, lostCount: 1}
}

var outagePreparations = map[string]func(*scenario) *outage{"proven": prepareProvenOutage, "approved": prepareLossyOutage}

// runUntilStep starts the tool and runs stepCount simulation steps. It reports false if the tool has finished by then.
func (o *outage) runUntilStep(stepCount int) bool {
	o.historyLength, o.tool = len(o.GetState().Partitions[0].GetEvents()), o.startTool(o.token)
	o.waitUntil("the step is reached", func() bool {
		stepCount--
		return stepCount < 0 || o.tool.hasEnded
	})
	return !o.tool.hasEnded
}

// listDecisions returns the seals and approvals that have been stored since the recovery began.
func (o *outage) listDecisions() (decisions []metastate.Event) {
	for _, event := range o.GetState().Partitions[0].GetEvents()[o.historyLength:] {
		if event.Kind == metastate.EventSeal || event.Kind == metastate.EventApproval {
			decisions = append(decisions, event)
		}
	}
	return decisions
}

// sweepSteps runs script after each step of a proven and of an approved recovery. The script returns once the
// partition serves. No write intervenes, so every decision that is ever stored must have the first one's position.
func sweepSteps(t *testing.T, manual bool, script func(*outage)) {
	t.Parallel()
	for name, prepare := range outagePreparations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range max(1, *seedCount/2) {
				// undecidedCount and decidedCount are the steps before and after the decision is stored.
				var undecidedCount, decidedCount int
				for isRunning := true; isRunning; {
					runScenario(t, sim.Options{Seed: seed, Manual: true}, func(s *scenario) {
						o := prepare(s)
						if !manual {
							require.NoError(s.t, s.SetSettings("recovery=auto"))
						}
						stepIndex := undecidedCount + decidedCount
						if isRunning = o.runUntilStep(stepIndex); !isRunning {
							return
						}
						s.description = fmt.Sprint("step ", stepIndex)
						storedBefore := o.listDecisions()
						if len(storedBefore) == 0 {
							undecidedCount++
						} else {
							decidedCount++
						}
						script(o)
						o.verifyDecisions(storedBefore)
					})
				}
				require.Greater(t, min(undecidedCount, decidedCount), 3)
			}
		})
	}
}

func (o *outage) verifyDecisions(storedBefore []metastate.Event) {
	o.startNodes(o.Nodes...)
	o.waitUntilHealthy()
	decisions := o.listDecisions()
	require.NotEmpty(o.t, decisions)
	for index, decision := range decisions {
		require.Equal(o.t, decisions[0].Point, decision.Point)
		require.False(o.t, index > 0 && decision.Kind == metastate.EventApproval, "a second decision is an approval")
		if index < len(storedBefore) {
			require.Equal(o.t, storedBefore[index], decision)
		}
	}
	require.Equal(o.t, o.point, *o.getLastSeal().RecoveryPoint)
	require.Equal(o.t, o.token != "", decisions[0].Kind == metastate.EventApproval)
	o.verifyRecovery(o.lostCount)
}

// rerunTool crashes the tool, and runs the same command line again after delay.
func (o *outage) rerunTool(delay time.Duration) {
	o.t.Helper()
	o.tool.hasEnded = true
	o.Run(delay)
	o.waitForTool(o.startTool(o.token))
}

func TestSameDecisionAfterToolCrash(t *testing.T) {
	sweepSteps(t, true, func(o *outage) { o.rerunTool(2 * time.Second) })
}

func TestSameDecisionAfterLeaderCrash(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		o.ElectLeader()
		o.waitForTool(o.tool)
	})
}

func TestSameDecisionAfterCrashOfAllMembersAndTool(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		o.DeposeLeader(0)
		o.After(2*time.Second, o.ElectLeader)
		o.rerunTool(2 * time.Second)
	})
}

func TestSameDecisionAfterLeaderCrashInAutomaticMode(t *testing.T) {
	sweepSteps(t, false, func(o *outage) {
		o.tool.hasEnded = true
		o.ElectLeader()
		if len(o.listDecisions()) == 0 && o.token != "" {
			o.rerunTool(0)
		}
		o.waitUntil("the partition serves", func() bool { return o.GetPartitionState(0) != wire.StateDead })
	})
}

func TestSameDecisionAfterSecondPowerCut(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		var survivors []*sim.Node
		for _, node := range o.Nodes {
			if node.IsRunning() {
				survivors = append(survivors, node)
			}
		}
		o.tool.hasEnded = true
		o.DeposeLeader(0)
		o.cutPower(survivors...)
		for _, node := range survivors {
			node.Start()
		}
		o.ElectLeader()
		o.rerunTool(2 * time.Second)
	})
}

// The node with the longest log fails. Before the seal that is different evidence, and may change the decision.
func TestStoredDecisionOutlastsFailureOfItsSource(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		o.cutPower(o.a)
		o.Run(2 * observationPeriod)
		if decisions := o.listDecisions(); len(decisions) > 0 && o.token == "" {
			o.point.Decree = decisions[0].Point.Decree
			require.GreaterOrEqual(o.t, o.point.Decree, model.Decree(initialWriteCount+1))
		}
		o.startNodes(o.a)
		o.rerunTool(0)
	})
}

// The absent node of the lossy outage supplies a proof: either that decides, or the stored approval stands.
func TestStoredDecisionOutlastsRejoiningNode(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		o.b.Kill()
		o.startNodes(o.b)
		o.waitUntil("the tool has ended", func() bool { return o.tool.hasEnded })
		if o.token != "" && o.tool.err != nil {
			require.Empty(o.t, o.GetLeader().GetHistory(0).Approvals)
			o.token, o.lostCount = "", 0
			o.point.Decree++
		}
		o.rerunTool(0)
	})
}
