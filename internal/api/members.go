package api

import (
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// Endpoints that a process answers without a metadata leader. Each takes a POST whose body is a Request.
const (
	// PathMember returns a member's MemberReport.
	PathMember = "/v1/member"
	// PathView takes an optional Partition. It returns a member's encoded state or, on a node's first port, a wire.NodeView.
	PathView = "/v1/view"
	// PathMemberList is on the first port of every process. It returns the newest model.MemberList that the process knows, or null.
	PathMemberList = "/v1/member-list"
)

// Endpoints of the leader that return a MemberChange. Both can be repeated.
const (
	PathAddMember    = "/v1/members/add"    // Takes Member.
	PathRemoveMember = "/v1/members/remove" // Takes Name.
)

// ClusterHeader is the HTTP header with the caller's cluster ID. A process of another cluster answers 421.
const ClusterHeader = "Salvor-Cluster"

// Roles of a metadata member. One that is catching up to become a voter is a standby until then.
const (
	MemberVoter   = "voter"
	MemberStandby = "standby"
)

// GetMemberRole returns MemberVoter or MemberStandby.
func GetMemberRole(member config.Meta) string {
	if member.Standby {
		return MemberStandby
	}
	return MemberVoter
}

// MemberChange is the state of a change of the members.
type MemberChange struct {
	IsComplete bool         `json:"complete"`
	Members    []MemberRole `json:"members"`
}

// MemberRole is one member of a MemberChange.
type MemberRole struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Address is that of the member's voter, which a move keeps until it is complete.
	Address string `json:"address"`
}

// MetaStatus describes one metadata member.
type MetaStatus struct {
	Name string `json:"name"`
	// Role is MemberVoter or MemberStandby. An earlier program leaves it empty.
	Role    string `json:"role"`
	Alive   bool   `json:"alive"`
	Zone    string `json:"zone,omitempty"`
	Rack    string `json:"rack,omitempty"`
	Address string `json:"address"`
	Software
}

// NewMetaStatus returns what the cluster file tells of member.
func NewMetaStatus(member config.Meta) MetaStatus {
	return MetaStatus{Name: member.Name, Role: GetMemberRole(member), Zone: member.Zone, Rack: member.Rack, Address: member.Address}
}

// FormatLocation tells where the member's machine is.
func (m *MetaStatus) FormatLocation() (location string) {
	if m.Zone != "" {
		location = "zone " + m.Zone + ", "
	}
	if m.Rack != "" {
		location += "rack " + m.Rack + ", "
	}
	return location + m.Address
}

// MemberReport is a member's own account of its part in the group.
type MemberReport struct {
	// Leader is the member that it believes to lead, or empty.
	Leader string `json:"leader"`
	// LeaderlessSeconds is the time since it knew a leader or finished reading its disk.
	LeaderlessSeconds float64 `json:"leaderless_seconds"`
	// Disk is "loading", "current", "empty", "restored", "incomplete" or "unwritable".
	Disk string `json:"disk"`
	Software
}

// Provenance tells whether a report comes from the metadata leader.
type Provenance struct {
	// Provisional is set for a report that was assembled without a leader.
	Provisional bool           `json:"provisional"`
	Metadata    MetadataQuorum `json:"metadata"`
}

// LacksQuorum reports whether the metadata service is known to be unable to decide.
func (p Provenance) LacksQuorum() bool { return p.Provisional || p.Metadata.Advice != "" }

// MetadataQuorum tells whether the metadata service can decide, and otherwise what it needs.
type MetadataQuorum struct {
	Quorum bool `json:"quorum"`
	// WaitingFor names the members to power on or repair.
	WaitingFor []string `json:"waiting_for"`
	// Advice says why there is no quorum, and what to do.
	Advice string `json:"advice,omitempty"`
}

// NewLeaderProvenance returns the Provenance of a leader's report.
func NewLeaderProvenance() Provenance {
	return Provenance{Metadata: MetadataQuorum{Quorum: true, WaitingFor: []string{}}}
}
