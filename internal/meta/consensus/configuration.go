package consensus

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A group starts with its founders, and stores every later configuration in its log. spec/membership.pml checks these invariants:
//
//  1. Each election, commit and confirmation of a term counts the voters of the newest configuration in the counting member's log.
//  2. Consecutive configurations differ in at most one voter, and a leader proposes one only after it has committed the last.
//  3. A server ID never forgets a vote or an acknowledgement, and only that ID's answer counts for it. Once a configuration
//     is stored, a disk that has lost state, or has another address, therefore becomes a new server.

// server is one element of a configuration.
type server struct {
	// ID is a founder's name, or the result of newServerID.
	ID      string
	IsVoter bool `json:",omitempty"`
	// Location is zero for a founder that only the cluster file locates. It was stored at about the index LocatedAt.
	Location  model.MetaMember
	LocatedAt uint64
	// IsJoining is set for a nonvoter that becomes a voter once it is current. Any other nonvoter is a standby.
	IsJoining bool `json:",omitempty"`
	// Replaces is the ID of the voter that this former standby succeeds, until that has been demoted.
	Replaces string `json:",omitempty"`
}

// newServerID returns the ID that the given run of a member offers. No other run, and so no image of the disk, offers it.
func newServerID(name string, current run) string { return fmt.Sprintf("%s/%016x", name, current.ID) }

func getServerName(id string) string {
	name, _, _ := strings.Cut(id, "/")
	return name
}

func (s server) getName() string { return getServerName(s.ID) }

// encodeAddress returns the library's address of s, which has every field but the suffrage.
func (s server) encodeAddress() raft.ServerAddress {
	if s.Location.Address == "" {
		return raft.ServerAddress(s.ID)
	}
	s.IsVoter = false
	encoded, _ := json.Marshal(s) // It has no value that can fail.
	return raft.ServerAddress(encoded)
}

func decodeServer(id raft.ServerID, address raft.ServerAddress) server {
	decoded := server{ID: string(id)}
	_ = json.Unmarshal([]byte(address), &decoded) // A founder's address is its name, which sets no field.
	return decoded
}

// configuration is immutable. Of two servers with one name, the later succeeds the earlier.
type configuration struct {
	// Index is that of the entry that stored it, or initialPosition.Index for the founders.
	Index   uint64
	Servers []server
}

// newFounderConfiguration lists self last. A candidate asks the servers in order, and syncs its own vote before it asks
// the next. As the last, it syncs with the others.
func newFounderConfiguration(names []string, self string) configuration {
	result := configuration{Index: initialPosition.Index}
	for _, isSelf := range []bool{false, true} {
		for _, name := range names {
			if (name == self) == isSelf {
				result.Servers = append(result.Servers, server{ID: name, IsVoter: true})
			}
		}
	}
	return result
}

func decodeConfiguration(index uint64, encoded raft.Configuration) configuration {
	result := configuration{Index: index}
	for _, element := range encoded.Servers {
		decoded := decodeServer(element.ID, element.Address)
		decoded.IsVoter = element.Suffrage == raft.Voter
		result.Servers = append(result.Servers, decoded)
	}
	return result
}

func (c configuration) encode() (encoded raft.Configuration) {
	for _, element := range c.Servers {
		suffrage := raft.Nonvoter
		if element.IsVoter {
			suffrage = raft.Voter
		}
		encoded.Servers = append(encoded.Servers, raft.Server{Suffrage: suffrage, ID: raft.ServerID(element.ID), Address: element.encodeAddress()})
	}
	return encoded
}

func (c configuration) isStored() bool { return c.Index > initialPosition.Index }

func (c configuration) selectServers(matches func(server) bool) []server {
	return slices.DeleteFunc(slices.Clone(c.Servers), func(element server) bool { return !matches(element) })
}

func (c configuration) listVoters() []server {
	return c.selectServers(func(element server) bool { return element.IsVoter })
}

func (c configuration) listNamed(name string) []server {
	return c.selectServers(func(element server) bool { return element.getName() == name })
}

func (c configuration) findServer(id string) (server, bool) {
	if index := slices.IndexFunc(c.Servers, func(element server) bool { return element.ID == id }); index >= 0 {
		return c.Servers[index], true
	}
	return server{}, false
}

func (c configuration) hasServer(id string) bool {
	_, found := c.findServer(id)
	return found
}

// hasQuorum reports whether the servers that match include a majority of the voters.
func (c configuration) hasQuorum(matches func(id string) bool) bool {
	count := len(c.selectServers(func(element server) bool { return element.IsVoter && matches(element.ID) }))
	return count >= c.getQuorumSize()
}

func (c configuration) getQuorumSize() int { return len(c.listVoters())/2 + 1 }

// peerConfiguration is the newest configuration of a peer's log, which ends at Last. It lets a member whose log is behind find
// and check the servers that it has yet to learn of. No vote or acknowledgement is counted by it.
type peerConfiguration struct {
	configuration
	Last position
}

// getConfiguration returns the newest configuration of the log, committed or not.
func (s storage) getConfiguration() configuration {
	if latest := s.log.getLastConfiguration(math.MaxUint64); latest.isStored() {
		return latest
	}
	return s.snapshots.getConfiguration()
}

// getPeerConfiguration returns the configuration of the most recent log that a peer has shown, or zero once this log has reached it.
func (m *Member) getPeerConfiguration() configuration {
	if shown := m.peerConfiguration.Load(); shown != nil && comparePositions(shown.Last, m.log.getLast()) > 0 {
		return shown.configuration
	}
	return configuration{}
}

func (m *Member) notePeerConfiguration(shown *peerConfiguration) {
	for known := m.peerConfiguration.Load(); shown != nil && (known == nil || comparePositions(shown.Last, known.Last) > 0); {
		m.peerConfiguration.CompareAndSwap(known, shown)
		known = m.peerConfiguration.Load()
	}
}

// getKnownServers returns the other servers of getPeerConfiguration and getConfiguration.
func (m *Member) getKnownServers() (known configuration) {
	for _, element := range slices.Concat(m.getPeerConfiguration().Servers, m.getConfiguration().Servers) {
		isOwnAddress := element.getName() == m.config.Name && m.getLocation(element).Address == m.config.Address
		if element.ID != m.getServerID() && !isOwnAddress && !known.hasServer(element.ID) {
			known.Servers = append(known.Servers, element)
		}
	}
	return known
}

// listOtherVoters returns the voters of getConfiguration, without this server.
func (m *Member) listOtherVoters() []server {
	return m.getConfiguration().selectServers(func(element server) bool { return element.IsVoter && element.ID != m.getServerID() })
}

func (m *Member) getServerID() string { return m.state.getSaved().getServerID() }

// getLocation returns where this deployment runs peer. A disk that was cloned to other addresses has those of the original
// in its log, and the original would accept its connections. So the cluster file replaces each location from before this
// member's own address changed, and the result has no address if the file lacks peer.
func (m *Member) getLocation(peer server) model.MetaMember {
	location := peer.Location
	if peer.LocatedAt <= m.state.getSaved().RelocatedAt || m.hasAddressChanged() || m.isAddressReplaced(peer.ID, location.Address) {
		location = m.getListedLocation(peer.getName())
	}
	location.Standby = false
	return location
}

// getTarget returns the key of the streams to peer. No stream serves two servers, or two addresses of one.
func (m *Member) getTarget(peer server) raft.ServerAddress {
	return raft.ServerAddress(peer.ID + " " + m.getLocation(peer).Address)
}

// findPeer returns the server id of the newest configuration. It has no address if it has been removed, unless it is in the cluster file.
func (m *Member) findPeer(id raft.ServerID) server {
	peer, _ := m.getConfiguration().findServer(string(id))
	peer.ID = string(id)
	return peer
}

// findMember returns the server that stands for name in c: its last voter, or else its last nonvoter.
func (c configuration) findMember(name string) (member server, found bool) {
	for _, element := range c.listNamed(name) {
		if element.IsVoter || !member.IsVoter {
			member, found = element, true
		}
	}
	return member, found
}

// ListMembers returns the last applied configuration in the order of the names, and the index of its entry. isStored is
// false for the founders.
func (m *Member) ListMembers() (members []model.MetaMember, index uint64, isStored bool) {
	applied := m.getAppliedConfiguration()
	return m.describeMembers(applied), applied.Index, applied.isStored()
}

func (m *Member) getAppliedConfiguration() configuration {
	applied := m.snapshots.getConfiguration()
	if stored := m.machine.configuration.Load(); stored != nil && stored.Index > applied.Index {
		applied = *stored
	}
	return applied
}

func (m *Member) describeMembers(current configuration) (members []model.MetaMember) {
	for _, element := range current.Servers {
		if member, _ := current.findMember(element.getName()); member.ID == element.ID {
			location := m.getLocation(element)
			location.Standby = !element.IsVoter
			members = append(members, location)
		}
	}
	slices.SortFunc(members, func(a, b model.MetaMember) int { return cmp.Compare(a.Name, b.Name) })
	return members
}
