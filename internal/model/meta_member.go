package model

import "cmp"

//msgp:vartuple MetaMember MemberList

// MaxMetaCount bounds the members of the metadata service, standbys included.
const MaxMetaCount = 9

// MetaMember is a member of the metadata service.
type MetaMember struct {
	Name string `yaml:"name"`
	// Zone is the member's power domain, Rack its rack and Host its machine. Each may be empty.
	Zone string `yaml:"zone,omitempty"`
	Rack string `yaml:"rack,omitempty"`
	Host string `yaml:"host,omitempty"`
	// Address serves nodes, routing requests and Raft.
	Address string `yaml:"address"`
	// AdminAddress serves operator commands over HTTP.
	AdminAddress string `yaml:"admin_address"`
	// Standby is set for a member that follows the log without a vote.
	Standby bool `yaml:"standby,omitempty" json:",omitempty"`
}

// MemberList is a committed configuration of the metadata service. A sent one is immutable.
type MemberList struct {
	Epoch ServiceEpoch
	// Index is that of the configuration's Raft entry.
	Index   uint64
	Members []MetaMember
}

// IsNewerThan reports whether l supersedes other. Either may be nil.
func (l *MemberList) IsNewerThan(other *MemberList) bool {
	return l != nil && (other == nil || cmp.Or(l.Epoch.Compare(other.Epoch), cmp.Compare(l.Index, other.Index)) > 0)
}
