package meta

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// memberSilenceTimeout is the silence after which a metadata member counts as down. A leader sends each member a request
// every 100 ms, and one that shows whether it is current every 500 ms.
const memberSilenceTimeout = time.Second

// memberLagTimeout is how long a member may answer without holding the committed entries, and still count toward the quorum.
// An answer to a heartbeat needs no disk.
const memberLagTimeout = 10 * time.Second

// MemberContact tells, on the driver's clock, when a member last answered the leader, and last held every committed entry.
type MemberContact struct {
	HeardAt, CurrentAt time.Duration
	// returnedAt is when the member last answered after a silence.
	returnedAt time.Duration
}

// SetMemberContact records the last contact with the named member, which may be this one.
func (s *Service) SetMemberContact(name string, contact MemberContact) {
	previous := s.memberContacts[name]
	if contact.returnedAt = previous.returnedAt; contact.HeardAt-previous.HeardAt > memberLagTimeout/2 {
		contact.returnedAt = contact.HeardAt
	}
	s.memberContacts[name] = contact
}

func (l *Leader) isMemberLagging(name string) bool {
	contact := l.memberContacts[name]
	return contact.HeardAt-max(contact.CurrentAt, contact.returnedAt, l.startedAt) > memberLagTimeout
}

// getProvenance has no quorum if the leader owes its term to members that store no entries.
func (l *Leader) getProvenance() api.Provenance {
	var down, lagging []string
	for _, member := range l.listMembers() {
		if !member.Alive {
			down = append(down, member.Name)
		} else if l.isMemberLagging(member.Name) {
			lagging = append(lagging, member.Name)
		}
	}
	if len(lagging) == 0 || len(l.file.Metas)-len(down)-len(lagging) >= l.file.GetQuorumSize() {
		return api.NewLeaderProvenance()
	}
	advice := "no metadata quorum: too few members store entries; check for a full or stalled disk on " + strings.Join(lagging, " and ")
	if len(down) > 0 {
		advice += ", or power on " + strings.Join(down, " and ")
	}
	return api.Provenance{Metadata: api.MetadataQuorum{WaitingFor: slices.Concat(down, lagging), Advice: advice}}
}

func (l *Leader) listMembers() []api.MetaStatus {
	members := make([]api.MetaStatus, len(l.file.Metas))
	for index, member := range l.file.Metas {
		members[index] = api.NewMetaStatus(member)
		members[index].Software = api.Software(l.memberSoftware[member.Name])
		// A new leader needs a moment for its first requests.
		heardAt := max(l.memberContacts[member.Name].HeardAt, l.startedAt+settleTimeout-memberSilenceTimeout)
		members[index].Alive = l.now < heardAt+memberSilenceTimeout
	}
	return members
}

// listMemberConditions reports the members that are down or lag, and each zone or rack whose loss would end the quorum.
func (l *Leader) listMemberConditions() (conditions []api.Condition) {
	if provenance := l.getProvenance(); provenance.LacksQuorum() {
		conditions = append(conditions, api.NewCondition(api.ConditionNoQuorum, api.SubjectCluster, provenance.Metadata.Advice))
	}
	namesByDomain := make(map[string][]string)
	for _, member := range l.listMembers() {
		if !member.Alive {
			conditions = append(conditions, api.NewCondition(api.ConditionMemberDown, member.Name, fmt.Sprintf(
				"the metadata member (%s) is down or has not joined; %d of the %d members are needed",
				member.FormatLocation(), l.file.GetQuorumSize(), len(l.file.Metas))))
		} else if l.isMemberLagging(member.Name) {
			condition := api.NewCondition(api.ConditionMemberDown, member.Name, fmt.Sprintf(
				"the metadata member (%s) is running, but lacks committed entries: it is catching up, or its disk is full or stalled", member.FormatLocation()))
			condition.Next = "journalctl -u salvor-meta@" + member.Name
			conditions = append(conditions, condition)
		}
		conditions = append(conditions, l.listCertificateConditions(member.Name)...)
		for kind, domain := range map[string]string{"zone": member.Zone, "rack": member.Rack} {
			if domain != "" {
				namesByDomain[kind+" "+domain] = append(namesByDomain[kind+" "+domain], member.Name)
			}
		}
	}
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		if names := namesByDomain[domain]; len(names) >= l.file.GetQuorumSize() {
			_, subject, _ := strings.Cut(domain, " ")
			conditions = append(conditions, api.NewCondition(api.ConditionQuorumColocated, subject, fmt.Sprintf(
				"%s holds a metadata quorum (%s), so its loss stops every partition; spread the members", domain, strings.Join(names, ", "))))
		}
	}
	return conditions
}

// CheckStop tells whether every partition would stay writable, and the metadata service would keep its quorum, without
// targets: nodes, members, racks or zones. A process counts only if it answers now, so "cannot tell" is no.
func (l *Leader) CheckStop(targets []string, answer func(api.StopCheck, error)) {
	done := func(check api.StopCheck, err error) {
		check.Conditions = l.listConditionsOf(slices.Concat(check.WaitingFor, check.ExpiredCertificates))
		answer(check, err)
	}
	nodes, stopped, err := l.expandTargets(targets)
	if err != nil {
		done(api.StopCheck{}, err)
		return
	} else if len(stopped) == 0 {
		l.checkNodeStop(nodes, done)
		return
	}
	startedAt := l.driver.Now()
	listUnconfirmed := func() (names []string) {
		for _, member := range l.file.Metas {
			if !slices.Contains(stopped, member.Name) && l.memberContacts[member.Name].CurrentAt < startedAt {
				names = append(names, member.Name)
			}
		}
		return names
	}
	keepsQuorum := func() bool { return len(l.file.Metas)-len(stopped)-len(listUnconfirmed()) >= l.file.GetQuorumSize() }
	l.startOperation(memberSilenceTimeout, &operation{
		isComplete: func() bool { return keepsQuorum() || len(listUnconfirmed()) == 0 },
		finish: func(err error) {
			if err != nil {
				done(api.StopCheck{}, err)
				return
			}
			l.checkNodeStop(nodes, func(check api.StopCheck, err error) {
				if check.LosesQuorum = !keepsQuorum(); check.LosesQuorum {
					check.OK, check.WaitingFor = false, append(listUnconfirmed(), check.WaitingFor...)
				}
				for _, member := range l.listMembers() {
					if member.Alive && slices.Contains(stopped, member.Name) {
						l.addExpiredCertificates(&check, []string{member.Name})
					}
				}
				done(check, err)
			})
		},
	})
}

// expandTargets returns the nodes and the distinct members that targets name or contain.
func (l *Leader) expandTargets(targets []string) (nodes, members []string, err error) {
	unmatched := slices.Clone(targets)
	isSelected := func(names ...string) bool {
		isNamed := func(target string) bool { return target != "" && slices.Contains(names, target) }
		unmatched = slices.DeleteFunc(unmatched, isNamed)
		return slices.ContainsFunc(targets, isNamed)
	}
	for index, name := range l.cluster.NodeNames {
		if node := model.NodeID(index); name != "" && isSelected(name, l.getRack(node), l.getZone(node)) {
			nodes = append(nodes, name)
		}
	}
	for _, member := range l.file.Metas {
		if isSelected(member.Name, member.Rack, member.Zone) {
			members = append(members, member.Name)
		}
	}
	if len(unmatched) > 0 {
		return nil, nil, fmt.Errorf("the cluster has no node %q, and no such member, rack or zone", unmatched[0])
	}
	return nodes, members, nil
}
