package maintenance

import (
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// linkSurvey has the nodes that would remain after a stop probe each other. No partition uses the link between two backups until
// one of them is its primary, so nothing else knows whether it works.
type linkSurvey struct {
	// peers has the probed peers of each asked node, and reached the answer of each that has sent one.
	peers, reached map[model.NodeID][]model.NodeID
	// Without hasProbes, the nodes only answer, and every link counts as working.
	hasProbes bool
}

// surveyLinks asks each node of groups to probe the others of its groups, and calls done with the answers.
func (h *Handler) surveyLinks(groups [][]model.NodeID, hasProbes bool, done func(*linkSurvey, error)) {
	survey := &linkSurvey{peers: map[model.NodeID][]model.NodeID{}, reached: map[model.NodeID][]model.NodeID{}, hasProbes: hasProbes}
	timeout := diagnosis.SurveyTimeout
	for _, group := range groups {
		for _, node := range group {
			peers := survey.peers[node]
			for _, peer := range group {
				if hasProbes && peer != node && !slices.Contains(peers, peer) {
					peers, timeout = append(peers, peer), diagnosis.SurveyTimeout+wire.LinkCheckTimeout
				}
			}
			survey.peers[node] = peers
		}
	}
	id := h.operations.NewReplyID()
	h.operations.AskNodes(id, slices.Sorted(maps.Keys(survey.peers)), func(node model.NodeID) wire.Message {
		request := h.operations.NewSurvey(node, id, nil)
		request.ProbedPeers = survey.peers[node]
		return request
	}, timeout, func(node model.NodeID, message wire.Message) {
		if reply, isSurveyReply := message.(*wire.FenceReply); isSurveyReply {
			survey.reached[node] = reply.ReachedPeers
		}
	}, func(_ []model.NodeID, err error) { done(survey, err) })
}

func (s *linkSurvey) hasAnswered(node model.NodeID) bool {
	_, hasAnswered := s.reached[node]
	return hasAnswered
}

// listFailedLinks returns the pairs of nodes that are not known to reach each other, and whether any pair does.
func (s *linkSurvey) listFailedLinks(nodes []model.NodeID, getName func(model.NodeID) string) (failed []api.Link, hasWorkingLink bool) {
	for index, first := range nodes {
		for _, second := range nodes[index+1:] {
			if !s.hasProbes || slices.Contains(s.reached[first], second) && slices.Contains(s.reached[second], first) {
				hasWorkingLink = true
			} else {
				failed = append(failed, api.NewLink(getName(first), getName(second)))
			}
		}
	}
	return failed, hasWorkingLink
}

// CheckMemberLinks makes check fail unless each live node outside targets reaches all of check.RemainingVoters. Any of them may
// become the leader, and a node that does not reach the leader loses its roles.
func (h *Handler) CheckMemberLinks(targets []string, check api.StopCheck, done func(api.StopCheck, error)) {
	stopped, _, err := h.expandTargets(targets)
	if err != nil {
		done(check, err)
		return
	}
	var asked []model.NodeID
	for _, session := range h.nodes.ListSessions() {
		if session.IsLive() && len(session.ListPartitions()) > 0 && !slices.Contains(stopped, h.GetNodeName(session.GetNode())) {
			asked = append(asked, session.GetNode())
		}
	}
	id := h.operations.NewReplyID()
	h.operations.AskNodes(id, asked, func(node model.NodeID) wire.Message {
		request := h.operations.NewSurvey(node, id, nil)
		request.ProbedMembers = check.RemainingVoters
		return request
	}, diagnosis.SurveyTimeout+wire.LinkCheckTimeout, func(node model.NodeID, message wire.Message) {
		for _, voter := range check.RemainingVoters {
			if reply, isSurveyReply := message.(*wire.FenceReply); isSurveyReply && !slices.Contains(reply.ReachedMembers, voter) {
				check.OK, check.FailedLinks = false, append(check.FailedLinks, api.NewLink(voter, h.GetNodeName(node)))
			}
		}
	}, func(_ []model.NodeID, err error) { done(check, err) })
}
