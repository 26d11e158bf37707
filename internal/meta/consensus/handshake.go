package consensus

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

const protocolVersion = 2

var (
	// errRefused marks a handshake that fails until an operator acts.
	errRefused = errors.New("refused")
	errCopy    = fmt.Errorf("%w: the process that dialed runs on a copy of its data directory", errRefused)
)

// greeting is the first message in each direction of a stream.
type greeting struct {
	Version   int
	ClusterID string
	Name      string
	// ServerID is empty for a founder.
	ServerID string `json:",omitempty"`
	// Members holds the founders. It must be equal on both sides, unless one has a Configuration.
	Members []string
	// Configuration is nil unless the sender's log stores one.
	Configuration *peerConfiguration `json:",omitempty"`
	// RecordedRun is the latest run that the sender knows of the founder with the receiver's name, or zero. LaterRuns holds
	// those of the other servers with that name, by ID.
	RecordedRun run
	LaterRuns   map[string]run `json:",omitempty"`
	// GroupID must be equal on both sides, unless one is 0.
	GroupID uint64
	// IsCallback marks a stream that only checks which run answers at the receiver's address, or reads its peerStatus.
	IsCallback bool
	// ProbedPeers, in a callback, names the members that the receiver dials before it answers.
	ProbedPeers []string `json:",omitempty"`
}

func (g greeting) getServerID() string { return cmp.Or(g.ServerID, g.Name) }

func (g greeting) getRecordedRun(id string) run {
	if id == getServerName(id) {
		return g.RecordedRun
	}
	return g.LaterRuns[id]
}

// purpose is why a member dials.
type purpose int

const (
	// purposeRaft is a poll, or a stream for RPCs.
	purposeRaft purpose = iota
	// purposeCallback reads the peerStatus of a server, and records its run.
	purposeCallback
	// purposeProbe reads the peerStatus of any process with the dialed name, and records nothing.
	purposeProbe
)

// peerStatus is the second message in each direction. Raft RPCs follow if both members have joined.
type peerStatus struct {
	Run  run
	Disk diskStatus
	// HasJoined is set once the member has checked its disk against the other members.
	HasJoined bool
	Term      uint64
	// Last bounds every entry that the member has acknowledged.
	Last            position
	DiskID, GroupID uint64
	// Refusal, if not empty, is why the answering member ignores the run that dialed.
	Refusal string
	// IsCopy is set if that is because another run answers at the address of the member that dialed.
	IsCopy bool
	// Committed is zero if the member's program does not keep it. Rebuild and IsForked are as in memberState.
	Committed entryID
	Rebuild   position
	IsForked  bool
	// CommittedDigest ends at Committed. It is zero if the member's program does not compute it.
	CommittedDigest logDigest
	// OfferedID and NeedsNewID are the results of getOfferedID and needsNewID.
	NeedsNewID bool   `json:",omitempty"`
	OfferedID  string `json:",omitempty"`
	// StoredMemberCount is the length of memberState.Members. Only the previous release reads it.
	StoredMemberCount int
	// HasOtherHistory is set if the answering member's log contradicts the Committed of the member that dialed.
	HasOtherHistory bool
	// ClientCount is the result of Config.CountClients.
	ClientCount int
	// WallTime is the result of Config.GetWallTime in the answer to a callback, and otherwise 0.
	WallTime int64
	// TrustedTime is likewise the result of Config.GetTrustedTime.
	TrustedTime []byte `json:",omitempty"`
	// FirstOwnIndex is likewise the result of Config.GetFirstOwnIndex.
	FirstOwnIndex uint64
	// UnreachedPeers lists those of greeting.ProbedPeers that did not answer. It is empty if the member's program dials none.
	UnreachedPeers []string `json:",omitempty"`
	// LastCommand is the last command up to Committed. It is zero in a callback, and if the member's program does not report it.
	LastCommand commandID
}

// sharesGroupWith reports whether both members have joined the same group.
func (s peerStatus) sharesGroupWith(other peerStatus) bool {
	return s.HasJoined && other.HasJoined && s.GroupID == other.GroupID
}

// handshake is the outcome of exchanging both messages.
type handshake struct {
	peerStatus
	serverID string
	// configuration is zero unless the peer's log stores one.
	configuration configuration
	recordedRun   run
	haveAllJoined bool
	// requestedAt is the result of clock.Now before the second message was sent.
	requestedAt time.Duration
}

// sendGreeting runs the handshake of a stream that was dialed to the server id.
func (m *Member) sendGreeting(stream net.Conn, id, address, replaced string, reason purpose, probedPeers []string) (handshake, error) {
	peer, isCallback := getServerName(id), reason != purposeRaft
	sent := m.createGreeting(peer)
	sent.IsCallback, sent.ProbedPeers = isCallback, probedPeers
	var received greeting
	if err := exchangeMessages(stream, sent, &received); err != nil {
		return handshake{}, err
	}
	if received.Name != peer {
		return handshake{}, fmt.Errorf("the address of member %q belongs to member %q", peer, received.Name)
	}
	own, err := m.checkGreeting(received, isCallback)
	if err != nil {
		return handshake{}, err
	}
	if !isCallback {
		own.LastCommand = m.findLastCommandID(own.Committed.Position)
	}
	var status peerStatus
	requestedAt := clock.Now()
	if err := exchangeMessages(stream, own, &status); err != nil {
		return handshake{}, err
	}
	if status.IsCopy {
		err := newCopyError(m.config.Name, peer)
		if own.HasJoined { // The refusal is later than contradictionTimeout.
			m.cancel(fmt.Errorf("member %q stops, since another process runs as this member: %w", m.config.Name, err))
		}
		return handshake{}, err
	} else if status.Refusal != "" {
		return handshake{}, errors.New(status.Refusal)
	}
	result := handshake{peerStatus: status, serverID: received.getServerID(), recordedRun: received.getRecordedRun(m.getServerID()), requestedAt: requestedAt}
	if received.Configuration != nil {
		result.configuration = received.Configuration.configuration
	}
	if reason == purposeProbe {
		return result, nil
	} else if result.serverID != id {
		return handshake{}, fmt.Errorf("server %s answers at the address of server %s", result.serverID, id)
	}
	if err := m.claimAddress(id, address, replaced, status); err != nil {
		return handshake{}, err
	}
	if err := m.recordRun(id, sent.getRecordedRun(id), status); err != nil {
		return handshake{}, err
	}
	result.haveAllJoined = m.checkHistory(peer, status) && own.sharesGroupWith(status)
	return result, nil
}

// answerGreeting runs the handshake of an accepted stream, and reports whether Raft RPCs may follow.
func (m *Member) answerGreeting(stream net.Conn) (bool, error) {
	var received greeting
	if err := readMessage(stream, &received); err != nil {
		return false, err
	}
	// The greeting goes first, so that the peer finds any mismatch too.
	sent := m.createGreeting(received.Name)
	if err := writeMessage(stream, sent); err != nil {
		return false, err
	}
	own, err := m.checkGreeting(received, received.IsCallback)
	if err != nil {
		return false, err
	}
	var status peerStatus
	if err := readMessage(stream, &status); err != nil {
		return false, err
	}
	if received.IsCallback {
		own.WallTime, own.FirstOwnIndex = m.config.GetWallTime(), m.config.GetFirstOwnIndex()
		own.TrustedTime = m.config.GetTrustedTime()
		own.UnreachedPeers = m.listUnreachedPeers(received.ProbedPeers)
		return false, writeMessage(stream, own)
	}
	// A server that was removed, or is about to get a new ID, learns that from the greeting, and has no effect on this member.
	known := m.getKnownServers()
	peer, isServer := known.findServer(received.getServerID())
	if known.hasServer(status.OfferedID) {
		// Any answer but an admission would count toward the quorum with which the run joins under its former ID.
		if isServer = false; !own.HasJoined || sent.Configuration == nil || !sent.Configuration.hasServer(status.OfferedID) {
			own.Refusal = fmt.Sprintf("member %q cannot show the admission of server %s yet", m.config.Name, status.OfferedID)
			return false, writeMessage(stream, own)
		}
	}
	if isServer {
		if err := m.confirmRun(peer, status); err != nil {
			own.Refusal, own.IsCopy = err.Error(), errors.Is(err, errCopy)
			return false, errors.Join(err, writeMessage(stream, own))
		}
	}
	own.LastCommand = m.findLastCommandID(own.Committed.Position)
	own.HasOtherHistory = m.hasOtherHistory(status)
	isCompatible := isServer && m.checkHistory(received.Name, status)
	own.IsForked = m.isForked.Load()
	return isCompatible && own.sharesGroupWith(status), writeMessage(stream, own)
}

func newCopyError(name, peer string) error {
	return fmt.Errorf("%w: another process answers at the address that member %q has for member %q", errCopy, peer, name)
}

// confirmRun returns nil if the run that dialed is recorded. Only the run that answers at a member's address is ever
// recorded, so a copy of its directory that runs elsewhere can neither vote nor make the original look old.
func (m *Member) confirmRun(dialer server, status peerStatus) error {
	peer := dialer.getName()
	isRecorded := func() bool { return m.state.getSaved().PeerRuns[dialer.ID] == status.Run }
	if isRecorded() { // This run may keep its stream, so no copy may replace it.
		m.replacedAddresses.LoadOrStore(dialer.ID, "")
	}
	if !m.isRecordable(status) || isRecorded() {
		return nil
	}
	stream, answer, err := m.dialCallback(dialer)
	if err == nil {
		stream.Close()
	}
	switch {
	case isRecorded():
		return nil
	case err != nil:
		return fmt.Errorf("member %q cannot reach member %q at its address: %w", m.config.Name, peer, err)
	case answer.Run != status.Run:
		return newCopyError(peer, m.config.Name)
	}
	return fmt.Errorf("the disk of member %q became %s during the handshake", peer, answer.Disk)
}

func (m *Member) createGreeting(peer string) greeting {
	state := m.state.getSaved()
	result := greeting{
		Version: protocolVersion, ClusterID: m.config.ClusterID, Name: m.config.Name, ServerID: state.ServerID,
		Members: m.state.listFounders(), RecordedRun: state.PeerRuns[peer], LaterRuns: maps.Clone(state.PeerRuns), GroupID: state.GroupID,
	}
	maps.DeleteFunc(result.LaterRuns, func(id string, _ run) bool { return id == peer || getServerName(id) != peer })
	if last, current := m.log.getLast(), m.getConfiguration(); current.isStored() {
		result.Configuration = &peerConfiguration{current, last}
	}
	return result
}

// checkGreeting compares the peer's record of this member with this disk's runs, and returns this
// member's resulting status.
func (m *Member) checkGreeting(received greeting, isCallback bool) (peerStatus, error) {
	founders := m.state.listFounders()
	hasSameMembers := received.Configuration != nil || m.getConfiguration().isStored() || slices.Equal(received.Members, founders)
	if received.Version != protocolVersion || received.ClusterID != m.config.ClusterID {
		return peerStatus{}, fmt.Errorf(
			"%w: member %q of cluster %q with protocol version %d is not a peer in cluster %q with protocol version %d",
			errRefused, received.Name, received.ClusterID, received.Version, m.config.ClusterID, protocolVersion)
	}
	// The runs are compared before the members, because a cluster file is restored together with its disk.
	recorded := received.getRecordedRun(m.getServerID())
	if hasSameMembers {
		m.state.shownRuns.Store(received.Name, recorded)
	}
	var isContradicted, isOtherGroup bool
	err := m.state.update(func(state *memberState) {
		state.IsRunUnannounced = false
		isKnown := slices.Contains(state.Runs, recorded)
		switch {
		case state.GroupID != 0 && received.GroupID != 0 && state.GroupID != received.GroupID:
			isOtherGroup = true
		case isKnown && state.Disk == diskEmpty && hasSameMembers:
			state.Disk, state.GroupID, state.Members = diskValid, received.GroupID, received.Members // the peer created the group, and saw this disk empty at that time
		case state.lacksRun(received.Name, recorded) && state.Disk != diskStale:
			state.Disk, isContradicted = diskStale, true
		}
	})
	switch {
	case isOtherGroup:
		return peerStatus{}, fmt.Errorf("%w: the disks of members %q and %q belong to different groups: one group was created on "+
			"empty directories; start its members on their own disks", errRefused, m.config.Name, received.Name)
	case err != nil && isContradicted:
		m.cancel(err) // the member must not continue as if its disk were valid
		return peerStatus{}, err
	case err != nil:
		return peerStatus{}, err
	case isContradicted:
		m.config.Logger.Warn("the data directory was wiped or restored: a peer knows a run that it lacks",
			"peer", received.Name, "run", recorded.Sequence)
	}
	hasJoined := m.hasJoined.Load()
	state := m.state.getSaved()
	if hasJoined && state.Disk != diskValid {
		err := fmt.Errorf("member %q took part with an old data directory: member %q knows its run %d, which the directory lacks; "+
			"restart the member to catch up", m.config.Name, received.Name, recorded.Sequence)
		m.cancel(err)
		return peerStatus{}, err
	}
	if received.GroupID == state.GroupID || state.GroupID == 0 {
		m.notePeerConfiguration(received.Configuration)
	}
	if !hasSameMembers && !isCallback {
		return peerStatus{}, fmt.Errorf("%w: the group of member %q has the founders %q, and that of member %q %q; "+
			"a new member waits for `salvor meta add`",
			errRefused, received.Name, received.Members, m.config.Name, founders)
	}
	committed := m.getCommitted()
	return peerStatus{
		Run: state.getRun(), Disk: state.Disk, HasJoined: hasJoined, OfferedID: m.getOfferedID(), NeedsNewID: m.needsNewID(), StoredMemberCount: len(state.Members),
		Committed: committed, CommittedDigest: m.log.computeDigest(committed.Position),
		Rebuild: *m.state.rebuild.Load(), IsForked: m.isForked.Load(), ClientCount: m.config.CountClients(),
		Term: m.state.term.Load(), Last: getLaterPosition(m.log.getLast(), state.Floor), DiskID: state.DiskID, GroupID: state.GroupID,
	}, nil
}

// isRecordable reports whether status is that of a valid disk of this member's group.
func (m *Member) isRecordable(status peerStatus) bool {
	return status.Disk == diskValid && status.GroupID == m.state.getSaved().GroupID
}

// recordRun replaces checked, the record that the peer has compared with its disk, with its current run.
func (m *Member) recordRun(peer string, checked run, status peerStatus) error {
	if !m.isRecordable(status) {
		return nil
	}
	var conflict error
	err := m.state.update(func(state *memberState) {
		if current := state.PeerRuns[peer]; current != checked && current != status.Run {
			conflict = fmt.Errorf("the recorded run of member %q changed to %d during the handshake", peer, current.Sequence)
			return
		}
		state.PeerRuns[peer] = status.Run
	})
	return errors.Join(err, conflict)
}

// dialPeer returns a stream to peer after its handshake. The stream is closed when ctx ends.
func (m *Member) dialPeer(ctx context.Context, peer server, reason purpose) (net.Conn, handshake, error) {
	return m.dialAddress(ctx, peer.ID, m.getLocation(peer).Address, reason)
}

// dialAddress is dialPeer for the server id at address.
func (m *Member) dialAddress(ctx context.Context, id, address string, reason purpose) (net.Conn, handshake, error) {
	return m.dialReplacement(ctx, id, address, "", reason)
}

// dialReplacement is dialAddress with the argument replaced of claimAddress, and with greeting.ProbedPeers.
func (m *Member) dialReplacement(ctx context.Context, id, address, replaced string, reason purpose, probedPeers ...string) (net.Conn, handshake, error) {
	peer := getServerName(id)
	connection, err := m.config.Dial(ctx, peer, address)
	if err != nil {
		return nil, handshake{}, err
	}
	stream := closeWithContext(ctx, connection)
	var result handshake
	if err = stream.SetDeadline(time.Now().Add(rpcTimeout)); err == nil {
		result, err = m.sendGreeting(stream, id, address, replaced, reason, probedPeers)
	}
	if err != nil {
		stream.Close()
		return nil, handshake{}, fmt.Errorf("handshake with member %q: %w", peer, err)
	}
	return stream, result, nil
}

func exchangeMessages(stream io.ReadWriter, request, response any) error {
	if err := writeMessage(stream, request); err != nil {
		return err
	}
	return readMessage(stream, response)
}

// writeMessage writes a 16-bit length and a JSON value.
func writeMessage(writer io.Writer, message any) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	_, err = writer.Write(append(binary.LittleEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
	return err
}

func readMessage(reader io.Reader, message any) error {
	var length uint16
	if err := binary.Read(reader, binary.LittleEndian, &length); err != nil {
		return err
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return err
	}
	return json.Unmarshal(encoded, message)
}
