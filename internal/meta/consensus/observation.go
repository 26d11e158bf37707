package consensus

import (
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Disk is what a member knows of its own data directory.
type Disk string

// Disk states.
const (
	// DiskLoading is a directory that the member is still reading.
	DiskLoading Disk = "loading"
	// DiskCurrent lets the member count toward a quorum.
	DiskCurrent Disk = "current"
	DiskEmpty   Disk = "empty"
	// DiskRestored is an old image, declared or detected.
	DiskRestored Disk = "restored"
	// DiskIncomplete lacks entries that the member has acknowledged.
	DiskIncomplete Disk = "incomplete"
	// DiskUnwritable has refused the last write of the log, for lack of space, descriptors or memory.
	DiskUnwritable Disk = "unwritable"
)

// IsLoaded reports whether the member has read its data directory.
func (m *Member) IsLoaded() bool { return m.isLoaded.Load() }

// GetDisk returns the state of the member's data directory.
func (m *Member) GetDisk() Disk {
	switch disk := m.state.getSaved().Disk; {
	case !m.isLoaded.Load():
		return DiskLoading
	case disk == diskEmpty || disk == diskStale && m.log.getLast() == initialPosition:
		return DiskEmpty
	case disk == diskStale || m.isForked.Load():
		return DiskRestored
	case disk == diskIncomplete || m.isBelowFloor():
		return DiskIncomplete
	case m.log.isFailing.Load():
		return DiskUnwritable
	default:
		return DiskCurrent
	}
}

// ReplayLog calls apply for each command in the log after the entry at index, committed or not, until that fails.
func (m *Member) ReplayLog(index uint64, apply func(model.Revision, []byte) error) error {
	if !m.isLoaded.Load() || m.log.getFirst() != initialPosition && (index == 0 || m.machine.getApplied().Index < m.log.getFirst().Index) {
		return fmt.Errorf("member %s has yet to read its snapshot", m.config.Name)
	}
	var entry raft.Log
	// The entries between index and the first of the log hold no command, or the state machine would have applied them.
	for index = max(index+1, m.log.getFirst().Index); m.log.GetLog(index, &entry) == nil; index++ {
		if !isCommand(&entry) {
			continue
		}
		if err := apply(model.Revision{Term: entry.Term, Index: entry.Index}, entry.Data); err != nil {
			return err
		}
	}
	return nil
}

// PeerContact tells when a peer last answered this member.
type PeerContact struct {
	HeardAt time.Time
	// CurrentAt is the send time of the last request whose answer showed the peer to hold every committed entry.
	CurrentAt time.Time
}

// contactTable holds the PeerContact of each peer, by server ID.
type contactTable struct {
	mutex    sync.Mutex
	contacts map[string]PeerContact
}

// GetPeerContact returns the last contact with the named member. Only a leader has regular ones.
func (m *Member) GetPeerContact(name string) PeerContact {
	peer, _ := m.getConfiguration().findMember(name)
	return m.getContact(peer.ID)
}

// IsBeingReplaced reports whether the named member has, or is about to have, a second voter. A count of names then
// understates the quorum. A follower may still use the applied configuration, so that counts too.
func (m *Member) IsBeingReplaced(name string) bool {
	isAnswering := func(id string) bool { return time.Since(m.getContact(id).HeardAt) < rpcTimeout }
	return m.getConfiguration().hasSecondVoter(name, isAnswering) || m.getAppliedConfiguration().hasSecondVoter(name, isAnswering)
}

// hasSecondVoter reports whether c has a voter with name, and another with that name which votes, or is joining and answers.
func (c configuration) hasSecondVoter(name string, isAnswering func(id string) bool) bool {
	return len(c.selectServers(func(element server) bool {
		return element.getName() == name && (element.IsVoter || element.IsJoining && isAnswering(element.ID))
	})) > 1
}

func (m *Member) getContact(id string) PeerContact {
	m.contacts.mutex.Lock()
	defer m.contacts.mutex.Unlock()
	return m.contacts.contacts[id]
}

// sendEntries is one AppendEntries RPC, whose answer it records.
func (t transport) sendEntries(
	id raft.ServerID, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) error {
	if request.Term == t.instance.resignedTerm.Load() {
		return errResigned
	}
	sentAt := time.Now()
	if err := t.Transport.AppendEntries(id, t.instance.getTarget(t.instance.findPeer(id)), request, response); err != nil {
		return err
	}
	lastIndex := request.PrevLogEntry
	if count := len(request.Entries); count > 0 {
		lastIndex = request.Entries[count-1].Index
	}
	table := &t.instance.contacts
	table.mutex.Lock()
	defer table.mutex.Unlock()
	contact := table.contacts[string(id)]
	if contact.HeardAt = time.Now(); response.Success && lastIndex >= max(1, request.LeaderCommitIndex) {
		contact.CurrentAt = sentAt
	}
	if table.contacts == nil {
		table.contacts = make(map[string]PeerContact)
	}
	table.contacts[string(id)] = contact
	return nil
}
