package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	planInterval = 100 * time.Millisecond
	// currentTimeout is how long a server counts as current after it held every committed entry. A leader asks every 500 ms.
	currentTimeout = 2 * time.Second
	// quorumCheckTimeout is how long a change waits for the voters that would form its quorum to answer.
	quorumCheckTimeout = 2 * time.Second
	// probeInterval is the period, and the timeout, of the probes of a silent server's address.
	probeInterval = time.Second
	// readmissionProbeCount is the number of consecutive probes that another disk must answer before it is added.
	readmissionProbeCount = 2
)

// ErrLeadershipEnded ends a change of the members. The next leader continues it, and accepts a repetition of the request.
var ErrLeadershipEnded = errors.New("the leadership has ended")

// membership changes the configuration during one leadership.
type membership struct {
	*instance
	leadership *leadership
	startedAt  time.Time
	// semaphore has the capacity 1. It serializes the changes, and guards followed.
	semaphore chan struct{}
	// followed holds the ID of each server for which the leadership has started its goroutines.
	followed map[string]bool
	// otherIDs maps a server's ID to serverHealth.otherID.
	otherIDs sync.Map
}

// SetReplaceAfter permits changes of the members, and has a standby replace a voter that is not current for the given
// time. Zero, the default, permits none. The state machine may call it.
func (m *Member) SetReplaceAfter(timeout time.Duration) { m.replaceAfter.Store(int64(timeout)) }

// RequireStoredConfiguration makes a leader that may change the members store the founders' locations. The state machine may call it.
func (m *Member) RequireStoredConfiguration() { m.needsStoredConfiguration.Store(true) }

// maintainMembers makes the changes that planChange asks for, until the leadership ends.
func (g *membership) maintainMembers() {
	for sleep.ForDuration(g.leadership.ctx, planInterval) == nil {
		if g.replaceAfter.Load() == 0 || g.machine.active.Load() != g.leadership {
			continue
		}
		if err := g.runExclusively(g.commitPlannedChanges); err != nil && !errors.Is(err, ErrLeadershipEnded) {
			g.warnings.Do(func() { g.config.Logger.Warn("a change of the metadata members is postponed", "error", err) })
		}
	}
}

// runExclusively calls action while no other change is in progress.
func (g *membership) runExclusively(action func() error) error {
	select {
	case g.semaphore <- struct{}{}:
		defer func() { <-g.semaphore }()
		return action()
	case <-g.leadership.ctx.Done():
		return ErrLeadershipEnded
	}
}

// followServers starts the goroutines of each new server, a nonvoter too, so that they run by the time that it votes.
func (g *membership) followServers() {
	for _, peer := range g.getConfiguration().Servers {
		if g.followed[peer.ID] {
			continue
		}
		g.followed[peer.ID] = true
		g.goroutines.Go(func() { g.followCommits(g.leadership.barrier, peer.ID) })
		if peer.ID != g.getServerID() {
			g.goroutines.Go(func() { g.confirmWithPeer(g.leadership, peer.ID) })
			g.goroutines.Go(func() { g.watchAddress(peer.ID) })
		}
	}
}

// watchAddress finds out whether another disk answers at the address of the server id while that is silent.
func (g *membership) watchAddress(id string) {
	var previousID string
	for count := 0; sleep.ForDuration(g.leadership.ctx, probeInterval) == nil; {
		var offeredID string
		if peer, found := g.getConfiguration().findServer(id); found && g.replaceAfter.Load() != 0 && time.Since(g.getContact(id).HeardAt) > probeInterval {
			offeredID, _ = g.probeAddress(g.leadership.ctx, g.getLocation(peer)) // The next probe repeats it.
		}
		if count++; offeredID != previousID {
			previousID, count = offeredID, 1
		}
		if offeredID == id || count < readmissionProbeCount {
			offeredID = ""
		}
		g.otherIDs.Store(id, offeredID)
	}
}

// probeAddress returns the ID under which the process at location can take part.
func (m *Member) probeAddress(ctx context.Context, location model.MetaMember) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	stream, answer, err := m.dialAddress(ctx, location.Name, location.Address, purposeProbe)
	if err != nil {
		return "", err
	}
	stream.Close()
	existing, exists := m.getConfiguration().findServer(answer.serverID)
	hasMoved := exists && m.getLocation(existing).Address != location.Address
	switch isSameProcess := answer.Run == m.state.getSaved().PeerRuns[existing.ID] || answer.Run == m.state.getSaved().getRun(); {
	case answer.OfferedID != "" && (answer.NeedsNewID || hasMoved):
		return answer.OfferedID, nil
	case hasMoved && !isSameProcess:
		return "", fmt.Errorf("the process at %s has joined a group as server %s, which runs at %s; restart it on an empty data directory",
			location.Address, existing.ID, m.getLocation(existing).Address)
	}
	return answer.serverID, nil
}

func (g *membership) isServerCurrent(id string) bool {
	return id == g.getServerID() || time.Since(g.getContact(id).CurrentAt) < currentTimeout
}

func (g *membership) collectHealth(current configuration) map[string]serverHealth {
	health := make(map[string]serverHealth, len(current.Servers))
	for _, element := range current.Servers {
		entry := serverHealth{location: g.getLocation(element), isCurrent: g.isServerCurrent(element.ID)}
		silence := min(time.Since(g.getContact(element.ID).CurrentAt), time.Since(g.startedAt))
		entry.isDead = !entry.isCurrent && silence > max(time.Duration(g.replaceAfter.Load()), currentTimeout)
		if otherID, found := g.otherIDs.Load(element.ID); found && !entry.isCurrent {
			entry.otherID = otherID.(string)
		}
		health[element.ID] = entry
	}
	return health
}

func (g *membership) commitPlannedChanges() error {
	if g.getConfiguration().isStored() || g.needsStoredConfiguration.Load() {
		if err := g.storeLocations(); err != nil {
			return err
		}
	}
	for {
		g.followServers()
		current := g.getConfiguration()
		next, found := planChange(current, g.collectHealth(current))
		if !found {
			return nil
		}
		if err := g.commitChange(next); err != nil {
			return err
		}
	}
}

func (g *membership) storeLocations() error {
	for {
		current := g.getConfiguration()
		next, found := planLocation(current, g.collectHealth(current))
		if !found {
			return nil
		}
		if err := g.appendChange(next); err != nil {
			return err
		}
	}
}

// commitChange refuses next unless a quorum of the resulting voters answers. A leader that would lose its vote hands over instead.
func (g *membership) commitChange(next change) error {
	resulting, startedAt := g.getConfiguration().applyChange(next), time.Now()
	isUsable := func(id string) bool {
		return id == g.getServerID() || g.isServerCurrent(id) && g.getContact(id).HeardAt.After(startedAt)
	}
	ctx, cancel := context.WithTimeout(g.leadership.ctx, quorumCheckTimeout)
	defer cancel()
	if len(resulting.listVoters()) == 0 {
		return fmt.Errorf("member %s is the only voter", next.target.getName())
	} else if !retryUntil(ctx, urgentRetryDelay, func() bool { return resulting.hasQuorum(isUsable) }) {
		if g.leadership.ctx.Err() != nil {
			return ErrLeadershipEnded
		}
		var missing []string
		for _, voter := range resulting.listVoters() {
			if !isUsable(voter.ID) {
				missing = append(missing, voter.getName())
			}
		}
		return fmt.Errorf("the change of member %s would lose the metadata quorum: %d of the %d resulting voters are needed, and these are down or behind: %s",
			next.target.getName(), resulting.getQuorumSize(), len(resulting.listVoters()), strings.Join(missing, ", "))
	}
	if own, _ := resulting.findServer(g.getServerID()); !own.IsVoter {
		return g.leaveLeadership()
	}
	if err := g.storeLocations(); err != nil {
		return err
	}
	if stored, found := g.getConfiguration().findServer(next.target.ID); found {
		next.target.Location, next.target.LocatedAt = stored.Location, stored.LocatedAt
	}
	return g.appendChange(next)
}

// leaveLeadership asks a current voter to succeed this member, and returns an error in any case.
func (g *membership) leaveLeadership() error {
	voters := slices.DeleteFunc(g.listOtherVoters(), func(voter server) bool { return !g.isServerCurrent(voter.ID) })
	if len(voters) == 0 {
		return fmt.Errorf("member %s leads, and no other voter can succeed it", g.config.Name)
	}
	ctx, cancel := context.WithTimeout(g.leadership.ctx, electionTimeout)
	defer cancel()
	g.requestCampaign(ctx, slices.MaxFunc(voters, func(a, b server) int {
		return g.getContact(a.ID).CurrentAt.Compare(g.getContact(b.ID).CurrentAt)
	}))
	<-ctx.Done()
	return ErrLeadershipEnded
}

// appendChange returns once next is committed. The library appends it only after the previous change, and an entry of this term, are.
func (g *membership) appendChange(next change) error {
	current := g.getConfiguration()
	previous, _ := current.findServer(next.target.ID)
	if next.target.Location != previous.Location {
		next.target.LocatedAt = g.log.getLast().Index + 1
	}
	id, role := raft.ServerID(next.target.ID), "standby"
	address := raft.ServerAddress(id)
	for _, known := range g.raft.GetConfiguration().Configuration().Servers {
		if known.ID == id {
			address = known.Address
		}
	}
	submit := func() { g.raft.AddNonvoter(id, address, current.Index, 0) }
	switch {
	case next.isRemoval:
		role, submit = "removed", func() { g.raft.RemoveServer(id, current.Index, 0) }
	case next.target.IsVoter:
		role, submit = "voter", func() { g.raft.AddVoter(id, address, current.Index, 0) }
	case previous.IsVoter:
		submit = func() { g.raft.DemoteVoter(id, current.Index, 0) }
	case next.target.IsJoining:
		role = "joining"
	}
	g.config.Logger.Info("changing the metadata members", "server", id, "role", role, "reason", next.reason)
	g.proposedServer.Store(&next.target)
	submit() // The library refuses a valid change only when the term has ended. Its result may never come at a shutdown.
	if !retryUntil(g.leadership.ctx, urgentRetryDelay, func() bool {
		applied := g.machine.configuration.Load()
		return applied != nil && applied.Index > current.Index
	}) || g.leadership.ctx.Err() != nil {
		return ErrLeadershipEnded
	}
	g.otherIDs.Delete(next.target.ID)
	return nil
}

// addressingStore writes the servers' addresses into each configuration that its own leader appends. The library's
// replication reads a server without a lock while a change of the address writes it, so the library is told of none.
// Its own addresses are therefore outdated, and only those of the log are used.
type addressingStore struct {
	*logStore
	instance *instance
}

func (s addressingStore) StoreLogs(batch []*raft.Log) error {
	if <-s.instance.started; len(batch) == 1 && batch[0].Type == raft.LogConfiguration && s.instance.raft.State() == raft.Leader {
		known, encoded := s.instance.getConfiguration().applyChange(change{target: *s.instance.proposedServer.Load()}), raft.DecodeConfiguration(batch[0].Data)
		for index, element := range encoded.Servers {
			if stored, found := known.findServer(string(element.ID)); found {
				encoded.Servers[index].Address = stored.encodeAddress()
			}
		}
		batch[0].Data = raft.EncodeConfiguration(encoded)
	}
	return s.logStore.StoreLogs(batch)
}

// changeMembers runs request if this member leads term.
func (m *Member) changeMembers(term uint64, request func(*membership) error) error {
	active := m.machine.active.Load()
	if active == nil || active.term != term {
		return ErrLeadershipEnded
	} else if m.replaceAfter.Load() == 0 {
		return errors.New("the state machine permits no change of the members")
	}
	return active.membership.runExclusively(func() error { return request(active.membership) })
}

// isSubstitute reports whether the named member is one of an odd number of voters while a standby is down or behind. It may
// have replaced that standby since the last call of AddMember, and no planned change would undo its demotion.
func (g *membership) isSubstitute(current configuration, name string) bool {
	members := g.describeMembers(current)
	isVoter := func(member model.MetaMember) bool { return !member.Standby }
	own, _ := current.findMember(name)
	standbys := slices.DeleteFunc(slices.Clone(members), isVoter)
	return own.IsVoter && (len(members)-len(standbys))%2 == 1 && slices.ContainsFunc(standbys, func(standby model.MetaMember) bool {
		element, _ := current.findMember(standby.Name)
		return !g.isServerCurrent(element.ID)
	})
}

// AddMember makes the process at location a voter or a standby, in the place of any other server with its name. A substitute
// stays a voter. The change continues without further calls, and isComplete reports its end. ctx bounds the wait for that process.
func (m *Member) AddMember(ctx context.Context, term uint64, location model.MetaMember) (isComplete bool, err error) {
	var id string
	var probeErr error
	if !retryUntil(ctx, backgroundRetryDelay, func() bool {
		if id, err = m.probeAddress(ctx, location); probeErr == nil || ctx.Err() == nil {
			probeErr = err
		}
		return err == nil
	}) {
		return false, fmt.Errorf("member %s must run at %s before it is added: %w", location.Name, location.Address, probeErr)
	}
	err = m.changeMembers(term, func(g *membership) error {
		current := g.getConfiguration()
		isStandby := location.Standby && !g.isSubstitute(current, location.Name)
		location.Standby = false
		namesakes := current.listNamed(location.Name)
		existing, exists := current.findServer(id)
		next := server{ID: id, Location: location, IsVoter: existing.IsVoter && !isStandby, IsJoining: !existing.IsVoter && !isStandby, Replaces: existing.Replaces}
		switch {
		case !exists && len(namesakes) == 0 && len(g.describeMembers(current)) >= model.MaxMetaCount:
			return fmt.Errorf("the metadata service has %d members, which is the limit", model.MaxMetaCount)
		case exists && namesakes[len(namesakes)-1].ID != id:
			return g.commitChange(change{target: namesakes[len(namesakes)-1], isRemoval: true, reason: "an operator has kept its predecessor"})
		case !exists || existing.IsVoter != next.IsVoter || existing.IsJoining != next.IsJoining:
			return g.commitChange(change{target: next, reason: "an operator has added it"})
		case g.getLocation(existing) != location:
			return g.appendChange(change{target: next, reason: "an operator has changed its location"})
		}
		isComplete = !existing.IsJoining && g.isServerCurrent(id) && len(namesakes) == 1
		return nil
	})
	return isComplete, err
}

// RemoveMember removes each server with the given name. It succeeds if there is none.
func (m *Member) RemoveMember(term uint64, name string) error {
	return m.changeMembers(term, func(g *membership) error {
		for _, element := range slices.Backward(g.getConfiguration().listNamed(name)) {
			if err := g.commitChange(change{target: element, isRemoval: true, reason: "an operator has removed it"}); err != nil {
				return err
			}
		}
		return nil
	})
}
