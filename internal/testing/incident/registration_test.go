package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// registrationStep is a message of a run's registration.
type registrationStep struct {
	name string
	// isStored selects the registration that an earlier run stored, and isReply selects the leader's answer.
	isStored, isReply bool
}

var (
	ownSteps    = []registrationStep{{"request", false, false}, {"reply", false, true}}
	storedSteps = []registrationStep{{"stored request", true, false}, {"stored reply", true, true}}
)

// startUntilMessageLoss starts node and runs until the network has lost the message of step. It returns the
// node's requests.
func (s *scenario) startUntilMessageLoss(node *sim.Node, step registrationStep) []*wire.Register {
	s.t.Helper()
	defer s.restoreNetwork()
	requestFate := sim.Drop
	if step.isReply {
		requestFate = sim.Deliver
	}
	requests := interceptMessages[*wire.Register](s, node.Address(), sim.Meta, sim.Deliver, nil)
	selected := interceptMessages(s, node.Address(), sim.Meta, requestFate, func(request *wire.Register) bool {
		return request.Stored == step.isStored
	})
	replies := interceptMessages(s, sim.Meta, node.Address(), sim.Drop, func(reply *wire.Registered) bool {
		return selected.hasMatched() && reply.Run == selected.matches[0].Address.Run
	})
	node.Start()
	s.waitUntil("the "+step.name+" is lost", func() bool { return replies.hasMatched() || !step.isReply && selected.hasMatched() })
	isCommitted := s.GetState().GetNode(node.ID).Address.Run == selected.matches[0].Address.Run
	require.True(s.t, step.isStored || isCommitted == step.isReply, "committed: %v", isCommitted)
	return requests.matches
}

// listStepPairs returns every pair of an element of first and an element of second.
func listStepPairs(first, second []registrationStep) map[string][2]registrationStep {
	pairs := make(map[string][2]registrationStep)
	for _, firstStep := range first {
		for _, secondStep := range second {
			pairs[fmt.Sprintf("lost %s and lost %s", firstStep.name, secondStep.name)] = [2]registrationStep{firstStep, secondStep}
		}
	}
	return pairs
}

func TestIncident23InterruptedRegistrationKeepsGeneration(t *testing.T) {
	runVariants(t, sim.Options{}, listStepPairs(ownSteps, ownSteps), func(s *scenario, steps [2]registrationStep) {
		write := s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		for index, node := range []*sim.Node{s.a, s.b} {
			s.startUntilMessageLoss(node, steps[index])
			s.cutPower(node)
		}

		hasNewSeal := s.watchForSeal()
		s.startNodes(s.a, s.b)
		require.EqualValues(s.t, []model.Generation{1, 1}, []model.Generation{s.getGeneration(s.a), s.getGeneration(s.b)})
		s.waitUntil("the partition has a new seal", hasNewSeal)
		s.waitForWriteSet(s.a, s.b)
		s.requireSealAt(recovery.RuleTwoWitnesses, write)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident35StoredRegistrationCompletesFirst(t *testing.T) {
	runVariants(t, sim.Options{}, listStepPairs(ownSteps, append(storedSteps, ownSteps...)), func(s *scenario, steps [2]registrationStep) {
		write := s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		firstRequests := s.startUntilMessageLoss(s.a, steps[0])
		s.a.Kill()
		secondRequests := s.startUntilMessageLoss(s.a, steps[1])
		s.a.Kill()
		require.True(s.t, secondRequests[0].Stored)
		require.Equal(s.t, firstRequests[0].Address.Run, secondRequests[0].Address.Run)

		s.startNodes(s.a)
		require.EqualValues(s.t, 1, s.getGeneration(s.a))
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}
