package members

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// MemberSilenceTimeout is the silence after which a metadata member counts as down. A leader sends each member a request
// every 100 ms, and one that shows whether it is current every 500 ms.
const MemberSilenceTimeout = time.Second

// memberLagTimeout is how long a member may answer without holding the committed entries, and still count toward the quorum.
// An answer to a heartbeat needs no disk.
const memberLagTimeout = 10 * time.Second

// Monitor is the leader's verdict on the contents of a Registry.
type Monitor struct {
	*leadership.View
	registry         *Registry
	nodeCertificates map[model.NodeID]certificateState
}

func NewMonitor(view *leadership.View, registry *Registry) *Monitor {
	return &Monitor{View: view, registry: registry, nodeCertificates: map[model.NodeID]certificateState{}}
}

func (m *Monitor) isMemberLagging(name string) bool {
	contact := m.registry.memberContacts[name]
	return contact.HeardAt-max(contact.CurrentAt, contact.returnedAt, m.StartedAt) > memberLagTimeout
}

// GetProvenance has no quorum if the leader owes its term to members that store no entries.
func (m *Monitor) GetProvenance() api.Provenance {
	var down, lagging []string
	for _, member := range m.ListMembers() {
		if member.Role == api.MemberStandby {
			continue
		} else if !member.Alive {
			down = append(down, member.Name)
		} else if m.isMemberLagging(member.Name) {
			lagging = append(lagging, member.Name)
		}
	}
	if len(lagging) == 0 || len(m.File.ListVoters())-len(down)-len(lagging) >= m.File.GetQuorumSize() {
		return api.NewLeaderProvenance()
	}
	advice := "no metadata quorum: too few members store entries; check for a full or stalled disk on " + strings.Join(lagging, " and ")
	if len(down) > 0 {
		advice += ", or power on " + strings.Join(down, " and ")
	}
	return api.Provenance{Metadata: api.MetadataQuorum{WaitingFor: slices.Concat(down, lagging), Advice: advice}}
}

func (m *Monitor) ListMembers() []api.MetaStatus {
	members := make([]api.MetaStatus, len(m.File.Metas))
	for index, member := range m.File.Metas {
		members[index] = api.NewMetaStatus(member)
		members[index].Software = api.Software(m.registry.memberSoftware[member.Name])
		// A new leader needs a moment for its first requests.
		heardAt := max(m.registry.memberContacts[member.Name].HeardAt, m.StartedAt+leadership.SettleTimeout-MemberSilenceTimeout)
		members[index].Alive = m.Now() < heardAt+MemberSilenceTimeout
	}
	return members
}

// ListMemberConditions reports the members that are down or lag, and each zone or rack whose loss would end the quorum.
func (m *Monitor) ListMemberConditions() (conditions []api.Condition) {
	if provenance := m.GetProvenance(); provenance.LacksQuorum() {
		conditions = append(conditions, api.NewCondition(api.ConditionNoQuorum, api.SubjectCluster, provenance.Metadata.Advice))
	}
	namesByDomain := make(map[string][]string)
	for _, member := range m.ListMembers() {
		if isStandby := member.Role == api.MemberStandby; !member.Alive && isStandby {
			conditions = append(conditions, api.NewCondition(api.ConditionMemberDown, member.Name, fmt.Sprintf(
				"the metadata standby (%s) is down or has not joined, so it can replace no voter; start it, or run `salvor meta remove %s`",
				member.FormatLocation(), member.Name)))
		} else if !member.Alive {
			conditions = append(conditions, api.NewCondition(api.ConditionMemberDown, member.Name, fmt.Sprintf(
				"the metadata member (%s) is down or has not joined; %d of the %d members are needed",
				member.FormatLocation(), m.File.GetQuorumSize(), len(m.File.ListVoters()))))
		} else if m.isMemberLagging(member.Name) {
			condition := api.NewCondition(api.ConditionMemberDown, member.Name, fmt.Sprintf(
				"the metadata member (%s) is running, but lacks committed entries: it is catching up, or its disk is full or stalled", member.FormatLocation()))
			condition.Next = "journalctl -u salvor-meta@" + member.Name
			conditions = append(conditions, condition)
		}
		conditions = append(conditions, m.ListCertificateConditions(member.Name)...)
		for kind, domain := range map[string]string{"zone": member.Zone, "rack": member.Rack} {
			if domain != "" && member.Role == api.MemberVoter {
				namesByDomain[kind+" "+domain] = append(namesByDomain[kind+" "+domain], member.Name)
			}
		}
	}
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		if names := namesByDomain[domain]; len(names) >= m.File.GetQuorumSize() {
			_, subject, _ := strings.Cut(domain, " ")
			conditions = append(conditions, api.NewCondition(api.ConditionQuorumColocated, subject, fmt.Sprintf(
				"%s holds a metadata quorum (%s), so its loss stops every partition; spread the members", domain, strings.Join(names, ", "))))
		}
	}
	return conditions
}

// AddExpiredCertificates makes check fail if one of the named running processes could not connect again after a stop.
func (m *Monitor) AddExpiredCertificates(check *api.StopCheck, names []string) {
	for _, name := range names {
		if found := m.ListCertificateConditions(name); len(found) > 0 && found[0].Kind == api.ConditionCertificateExpired {
			check.OK, check.ExpiredCertificates = false, append(check.ExpiredCertificates, name)
		}
	}
}

func (m *Monitor) ListCertificateConditions(name string) []api.Condition {
	return api.ListCertificateConditions(name, m.registry.certificateExpiries[name], report.ToTime(m.Driver.GetWallTime()))
}

// startReportTimeout spans several of a node's reports, and the registration that follows the last.
const startReportTimeout = 2 * time.Second

// IsStarting reports whether the named node has just said that it is starting. An open connection is no evidence, because
// that of a frozen node looks the same.
func (m *Monitor) IsStarting(name string) bool {
	reportedAt, hasReported := m.registry.startReports[name]
	return hasReported && m.Now() < reportedAt+startReportTimeout
}
