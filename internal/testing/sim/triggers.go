package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// transition is a step of the protocol at which a fault can be triggered. It concerns one node.
type transition string

const (
	// transitionPromise is the sending of an acknowledgement, evidence, a change request or a registration.
	transitionPromise          transition = "promise"
	transitionFence            transition = "fence"
	transitionEvidence         transition = "evidence"
	transitionSeal             transition = "seal"
	transitionOpen             transition = "open"
	transitionReaderGrant      transition = "reader grant"
	transitionLearnerGrant     transition = "learner grant"
	transitionPromotionRequest transition = "promotion request"
	transitionPromotion        transition = "promotion"
	transitionInstall          transition = "manifest install"
	transitionRegistration     transition = "registration"
	transitionHolderChange     transition = "holder change"
	transitionApprovalRequest  transition = "approval request"
)

var transitions = []transition{
	transitionPromise, transitionFence, transitionEvidence, transitionSeal, transitionOpen, transitionReaderGrant, transitionLearnerGrant,
	transitionPromotionRequest, transitionPromotion, transitionInstall, transitionRegistration, transitionHolderChange,
	transitionApprovalRequest,
}

// transitionFaults lists the faults that take effect at once.
var transitionFaults = []func(*schedule, *Node){
	(*schedule).killNode, (*schedule).cutPower, (*schedule).cutPowerOfMany, (*schedule).isolateNode, (*schedule).cutOneWay,
	(*schedule).pauseNode, (*schedule).replaceLeader,
}

// trigger runs action once, at the next transition of its kind that concerns node, or any node if that is nil.
type trigger struct {
	kind   transition
	node   *Node
	action func(*Node)
}

func (s *schedule) addTrigger(kind transition, node *Node, action func(*Node)) {
	s.triggers = append(s.triggers, trigger{kind, node, action})
}

// addOpenTrigger runs action with the primary of partition's next ballot.
func (s *schedule) addOpenTrigger(partition model.PartitionID, action func(primary *Node)) {
	ballot := s.GetRecord(partition).Ballot
	s.addTrigger(transitionOpen, nil, func(*Node) {
		if record := s.GetRecord(partition); !record.Sealed && record.Ballot > ballot {
			action(s.Nodes[record.FindServer().Node])
		} else {
			s.addOpenTrigger(partition, action)
		}
	})
}

// handleTransition runs each matching trigger just before or just after the transition's messages arrive.
func (s *schedule) handleTransition(kind transition, node *Node) {
	s.triggers = slices.DeleteFunc(s.triggers, func(pending trigger) bool {
		isMatch := pending.kind == kind && (pending.node == nil || pending.node == node)
		if isMatch {
			s.runDuringFaults(s.drawDuration(0, 2*networkLatency), func() {
				s.countFault("triggered at "+string(kind), node.Address())
				pending.action(node)
			})
		}
		return isMatch
	})
}

// injectAtTransition adds a trigger for a random transition. Its fault usually hits the node that the transition concerns.
func (s *schedule) injectAtTransition() {
	s.addTrigger(transitions[s.random.IntN(len(transitions))], nil, func(node *Node) {
		if s.random.IntN(3) == 0 {
			node = s.drawNode()
		}
		faults := transitionFaults
		if s.random.IntN(3) == 0 {
			faults = s.faults
		}
		faults[s.random.IntN(len(faults))](s, node)
	})
}

// blockDirections holds the messages of each direction, from and to, for duration or until heal is called. Other cuts outlast it.
func (s *schedule) blockDirections(duration time.Duration, directions ...[2]Address) (heal func()) {
	for _, direction := range directions {
		s.Block(direction[0], direction[1])
	}
	heal = func() {
		s.tracef("heal %v", directions)
		s.network.blocked = slices.DeleteFunc(s.network.blocked, func(blocked [2]Address) bool { return slices.Contains(directions, blocked) })
		directions = nil
		s.Release()
	}
	s.runDuringFaults(duration, heal)
	return heal
}

// blockMeta cuts node from the metadata service, in both directions.
func (s *schedule) blockMeta(node *Node, duration time.Duration) (heal func()) {
	return s.blockDirections(duration, [2]Address{Meta, node.Address()}, [2]Address{node.Address(), Meta})
}

// blockOutbound holds the messages that node sends to the other nodes.
func (s *schedule) blockOutbound(node *Node, duration time.Duration) (heal func()) {
	var directions [][2]Address
	for _, peer := range s.Nodes {
		directions = append(directions, [2]Address{node.Address(), peer.Address()})
	}
	return s.blockDirections(duration, directions...)
}
