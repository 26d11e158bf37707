package maintenance

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// listPartitionsOf returns the sorted partitions that have a copy on any of nodes.
func (h *Handler) listPartitionsOf(nodes []model.NodeID) (partitions []model.PartitionID) {
	for _, node := range nodes {
		partitions = append(partitions, h.nodes.GetSession(node).ListPartitions()...)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// checkNodeStop tells whether each partition with a copy on the named nodes would be writable without them. A
// member counts only if it answers now, so "cannot tell" is no.
func (h *Handler) checkNodeStop(names []string, done func(api.StopCheck, error)) {
	h.surveyRemainingNodes(names, false, func(check api.StopCheck, err error) {
		if err == nil && check.OK {
			h.surveyRemainingNodes(names, true, done)
		} else {
			done(check, err)
		}
	})
}

// surveyRemainingNodes is one round of checkNodeStop. With hasProbes, two remaining members must also reach each other.
func (h *Handler) surveyRemainingNodes(names []string, hasProbes bool, done func(api.StopCheck, error)) {
	nodes, err := h.nodes.FindNodes(names)
	if err != nil {
		done(api.StopCheck{}, err)
		return
	}
	listRemaining := func(partition model.PartitionID) []model.NodeID {
		return h.planner.ListRemaining(&h.partitions.GetEntry(partition).Progress, h.GetRecord(partition), nodes)
	}
	var groups [][]model.NodeID
	for _, partition := range h.listPartitionsOf(nodes) {
		groups = append(groups, listRemaining(partition))
	}
	for _, session := range h.nodes.ListSessions() { // Any of these may be needed for the confirmation quorum.
		if session.IsLive() && !slices.Contains(nodes, session.GetNode()) {
			groups = append(groups, []model.NodeID{session.GetNode()})
		}
	}
	h.surveyLinks(groups, hasProbes, func(survey *linkSurvey, err error) {
		check := api.StopCheck{AtRisk: []model.PartitionID{}, LocalErrors: h.nodes.ListLocalErrors()}
		var waitingFor, fullNodes []model.NodeID
		for _, partition := range h.listPartitionsOf(nodes) {
			remaining := slices.DeleteFunc(listRemaining(partition), func(node model.NodeID) bool { return !survey.hasAnswered(node) })
			failedLinks, hasWorkingLink := survey.listFailedLinks(remaining, h.GetNodeName)
			full, isStopped := h.nodes.ListRefusingMembers(remaining), h.GetRecord(partition).IsStopped()
			if hasWorkingLink && len(full) == 0 && !isStopped {
				continue
			}
			check.AtRisk, fullNodes = append(check.AtRisk, partition), append(fullNodes, full...)
			if isStopped {
				check.Contradicted = append(check.Contradicted, partition)
			}
			if hasWorkingLink {
				continue
			}
			check.AddFailedLinks(failedLinks)
			for _, holder := range h.GetRecord(partition).Copies {
				if !slices.Contains(remaining, holder.Node) && !slices.Contains(nodes, holder.Node) {
					waitingFor = append(waitingFor, holder.Node)
				}
			}
		}
		slices.Sort(waitingFor)
		if slices.Sort(fullNodes); len(fullNodes) > 0 {
			check.FullNodes = h.GetNodeNames(slices.Compact(fullNodes))
		}
		check.OK, check.WaitingFor = len(check.AtRisk) == 0, h.GetNodeNames(slices.Compact(waitingFor))
		h.commits.AddLostConfirmation(&check, names, survey.hasAnswered)
		live := slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return !h.nodes.GetSession(node).IsLive() })
		h.members.AddExpiredCertificates(&check, h.GetNodeNames(live))
		done(check, err)
	})
}

// CheckStop tells whether every partition would stay writable, and the metadata service would keep its quorum, without
// targets: nodes, members, racks or zones. A process counts only if it answers now, so "cannot tell" is no.
func (h *Handler) CheckStop(targets []string, answer func(api.StopCheck, error)) {
	done := func(check api.StopCheck, err error) {
		check.Conditions = h.status.ListConditionsOf(slices.Concat(check.WaitingFor, check.ExpiredCertificates, check.FullNodes,
			h.GetNodeNames(h.nodes.ListFullNodes())))
		check.Unwritable = h.listUnwritable()
		answer(check, err)
	}
	nodes, stopped, err := h.expandTargets(targets)
	if err != nil {
		done(api.StopCheck{}, err)
		return
	} else if len(stopped) == 0 {
		h.checkNodeStop(nodes, done)
		return
	}
	// Without a new entry, a member whose disk is full or hung stays current.
	isCommitted := h.commits.ProposeProbeEntry()
	h.operations.StartOperation(operation.StoreTimeout, &operation.Operation{IsComplete: isCommitted, Finish: func(err error) {
		if err != nil || !isCommitted() {
			done(api.StopCheck{}, leadership.ErrNotLeader)
		} else {
			h.checkMemberStop(nodes, stopped, done)
		}
	}})
}

// listUnwritable returns the partitions that are dead or read-only.
func (h *Handler) listUnwritable() (partitions []model.PartitionID) {
	brokenLinks := h.nodes.FindBrokenLinks()
	for partition := range model.PartitionID(h.partitions.GetCount()) {
		if state := h.partitions.GetReportedState(partition, brokenLinks); state == wire.StateDead || state == wire.StateReadOnly {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// checkMemberStop is checkNodeStop of nodes, and also requires a quorum of current voters without the members stopped.
func (h *Handler) checkMemberStop(nodes, stopped []string, done func(api.StopCheck, error)) {
	startedAt := h.Driver.Now()
	isBeingReplaced := func(member model.MetaMember) bool { return h.registry.GetMemberContacts()[member.Name].IsBeingReplaced }
	listUnconfirmed := func() (names []string) {
		for _, member := range h.File.ListVoters() {
			if !slices.Contains(stopped, member.Name) && h.registry.GetMemberContacts()[member.Name].CurrentAt < startedAt || isBeingReplaced(member) {
				names = append(names, member.Name)
			}
		}
		return names
	}
	keepsQuorum := func() bool {
		running := slices.DeleteFunc(h.File.ListVoters(), func(member model.MetaMember) bool { return slices.Contains(stopped, member.Name) })
		// The former disk of a member that is being replaced is one more voter, which does not answer.
		return len(running)-len(listUnconfirmed()) >= h.File.GetQuorumSize() && !slices.ContainsFunc(h.File.ListVoters(), isBeingReplaced)
	}
	h.operations.StartOperation(members.MemberSilenceTimeout, &operation.Operation{
		IsComplete: func() bool { return keepsQuorum() || len(listUnconfirmed()) == 0 },
		Finish: func(err error) {
			if err != nil {
				done(api.StopCheck{}, err)
				return
			}
			h.checkNodeStop(nodes, func(check api.StopCheck, err error) {
				if check.LosesQuorum = !keepsQuorum(); check.LosesQuorum {
					check.OK, check.WaitingFor = false, append(listUnconfirmed(), check.WaitingFor...)
				}
				for _, member := range h.File.ListVoters() {
					if !slices.Contains(stopped, member.Name) && !slices.Contains(listUnconfirmed(), member.Name) {
						check.RemainingVoters = append(check.RemainingVoters, member.Name)
					}
				}
				for _, member := range h.members.ListMembers() {
					if member.Alive && slices.Contains(stopped, member.Name) {
						h.members.AddExpiredCertificates(&check, []string{member.Name})
					}
				}
				done(check, err)
			})
		},
	})
}

// expandTargets returns the nodes and the distinct members that targets name or contain.
func (h *Handler) expandTargets(targets []string) (nodes, members []string, err error) {
	unmatched := slices.Clone(targets)
	isSelected := func(names ...string) bool {
		isNamed := func(target string) bool { return target != "" && slices.Contains(names, target) }
		unmatched = slices.DeleteFunc(unmatched, isNamed)
		return slices.ContainsFunc(targets, isNamed)
	}
	for index, name := range h.GetDefinition().NodeNames {
		if node := model.NodeID(index); name != "" && isSelected(name, h.GetRack(node), h.GetZone(node), h.State.GetNode(node).Host) {
			nodes = append(nodes, name)
		}
	}
	for _, member := range h.File.Metas {
		if isSelected(member.Name, member.Rack, member.Zone, member.Host) {
			members = append(members, member.Name)
		}
	}
	if len(unmatched) > 0 {
		return nil, nil, fmt.Errorf("the cluster has no node %q, and no such member, host, rack or zone", unmatched[0])
	}
	return nodes, members, nil
}
