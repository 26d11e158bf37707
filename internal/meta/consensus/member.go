package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const warningInterval = 10 * time.Second

var errStopped = errors.New("the member was stopped")

// Config describes one member of a group.
type Config struct {
	ClusterID string
	Name      string
	// Address is the member's own address in its cluster file. After a change the member joins only if every peer answers.
	Address string
	// Members holds the names of the founders of a new group. A disk that belongs to a group ignores it.
	Members []string
	// Locations holds the members of the cluster file. A stored location takes precedence (getLocation).
	Locations []model.MetaMember
	// FS holds the member's files, under raft/.
	FS vfs.FS
	// Listener supplies authenticated streams from the other members. A started member closes it when it stops.
	Listener net.Listener
	// Dial opens a stream to the Listener of the named member. ctx bounds the dial only.
	Dial func(ctx context.Context, name, address string) (net.Conn, error)
	// Restored declares that FS is an old image, so the member recovers from the others before it votes.
	Restored bool
	// CountClients, if not nil, returns the number of the state machine's clients that reach this member. It must not block.
	CountClients func() int
	// GetWallTime, if not nil, returns the Unix nanoseconds for a peer's ReadPeerClock.
	GetWallTime func() int64
	// GetTrustedTime, if not nil, returns the state machine's addition to that reading. It must not block.
	GetTrustedTime func() []byte
	// GetFirstOwnIndex, if not nil, returns the result of a peer's ReadPeerOwnIndex. It must not block.
	GetFirstOwnIndex func() uint64
	// IsRebuild, if not nil, reports whether command replaces the whole state. It must be safe for concurrent use.
	IsRebuild func(command []byte) bool
	// DecodeStamp, if not nil, returns the random stamp of the leadership that proposed command, or 0 if that is unknown.
	// It must be safe for concurrent use.
	DecodeStamp func(command []byte) uint64
	// DecodeLeaderships, if not nil, returns the first index of each stamp, in order, and the last command of the snapshot
	// that starts with prefix. It returns zero values if they are unknown, and must be safe for concurrent use.
	DecodeLeaderships func(prefix []byte) (leaderships []model.Revision, applied model.Revision)
	// Logger defaults to slog.Default. The Raft library's messages have level debug.
	Logger *slog.Logger
}

// Member is one process's part of a Raft group. Its methods are safe for concurrent use.
type Member struct {
	// replacedAddresses maps the ID of each server that has answered this run to the first argument replaced of claimAddress.
	replacedAddresses sync.Map

	storage
	config  Config
	machine *machineAdapter
	// admitted holds the RPCs that wait for the library.
	admitted  chan raft.RPC
	instance  atomic.Pointer[instance]
	isLoaded  atomic.Bool
	hasJoined atomic.Bool
	contacts  contactTable
	// peerConfiguration is that of the most recent log that a peer has shown, or nil.
	peerConfiguration atomic.Pointer[peerConfiguration]
	// replaceAfter is the argument of SetReplaceAfter.
	replaceAfter             atomic.Int64
	needsStoredConfiguration atomic.Bool
	progress                 progress
	// isForked is set before memberState.IsForked is saved.
	isForked atomic.Bool
	// resignedTerm is the last term whose leadership a stalled disk has ended, at resignedAt.
	resignedTerm, resignationCount atomic.Uint64
	resignedAt                     atomic.Pointer[time.Time]
	// joinedAt is when the member joined, and latestLog is the most recent log of any peer at that time.
	joinedAt  time.Time
	latestLog position
	// Each kind of warning has its own rate limit.
	warnings, peerWarnings, diskWarnings rate.Sometimes

	// ctx ends with the cause for which the member stops.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	done       chan struct{}
}

// Start checks config and the identity of the data directory, and starts the member in the background.
// A new group forms once all of its members are reachable.
func Start(config Config, machine StateMachine) (*Member, error) {
	memberCount := len(config.Members)
	config.Members = slices.Compact(slices.Sorted(slices.Values(config.Members)))
	if memberCount == 0 || len(config.Members) < memberCount || config.Members[0] == "" {
		return nil, fmt.Errorf("the group has %d members %q, expected distinct, nonempty names", memberCount, config.Members)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.CountClients == nil {
		config.CountClients = func() int { return 0 }
	}
	if config.GetFirstOwnIndex == nil {
		config.GetFirstOwnIndex = func() uint64 { return 0 }
	}
	if config.IsRebuild == nil {
		config.IsRebuild = func([]byte) bool { return false }
	}
	if config.DecodeStamp == nil {
		config.DecodeStamp = func([]byte) uint64 { return 0 }
	}
	if config.GetTrustedTime == nil {
		config.GetTrustedTime = func() []byte { return nil }
	}
	if config.GetWallTime == nil {
		config.GetWallTime = func() int64 { return 0 }
	}
	m := &Member{
		config:       config,
		admitted:     make(chan raft.RPC, maxAdmittedRPCs),
		warnings:     rate.Sometimes{Interval: warningInterval},
		peerWarnings: rate.Sometimes{Interval: warningInterval},
		diskWarnings: rate.Sometimes{Interval: warningInterval},
		done:         make(chan struct{}),
	}
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	m.machine = &machineAdapter{name: config.Name, logger: config.Logger, fail: m.cancel, machine: machine}
	var err error
	if m.storage, err = openStorage(config, m.handleWriteError); err != nil {
		return nil, err
	}
	m.machine.log = m.log
	m.isForked.Store(m.state.getSaved().IsForked)
	go m.runUntilStopped()
	return m, nil
}

// handleWriteError stops the member, unless a later write may succeed.
func (m *Member) handleWriteError(err error) {
	if !isResourceShortage(err) {
		m.cancel(err)
		return
	}
	m.diskWarnings.Do(func() { m.config.Logger.Warn("a Raft file cannot be written; retrying", "error", err) })
}

func (m *Member) runUntilStopped() {
	defer close(m.done)
	wasLeader, err := m.joinAndServe()
	m.cancel(err)
	m.config.Listener.Close()
	m.goroutines.Wait()
	m.machine.endLeadership() // also waits for a restore
	m.log.closeFile()
	if wasLeader && m.Err() == nil {
		m.handOver()
	}
	if m.hasJoined.Load() && m.Err() == nil {
		_ = m.state.saveProgress(m.log.getLast(), m.machine.getApplied()) // a lower LogEnd is valid too
	}
}

func (m *Member) joinAndServe() (wasLeader bool, err error) {
	var value snapshot
	retryUntil(m.ctx, maintenanceInterval, func() bool {
		if value, err = m.load(m.config); isResourceShortage(err) {
			m.handleWriteError(err)
		}
		return !isResourceShortage(err)
	})
	if err != nil {
		return false, fmt.Errorf("load the Raft files: %w", err)
	}
	m.isLoaded.Store(true)
	if value.position.Index > 0 {
		m.machine.startRestore(value)
	}
	accepted := make(chan net.Conn)
	network := m.newNetwork(m.ctx, accepted)
	network.SetHeartbeatHandler(m.answerHeartbeat)
	m.goroutines.Go(func() { m.acceptStreams(accepted) })
	if !m.join() {
		return false, nil
	}
	return m.serveRPCs(network.Consumer())
}

// Propose queues a command for the term of BecomeLeader, and keeps command. It never blocks. The
// commands that are applied are a prefix of the term's proposals, and BecomeFollower is called unless
// they are all of them. A proposal for another term is dropped.
func (m *Member) Propose(term uint64, command []byte) {
	if active := m.machine.active.Load(); active != nil && active.term == term {
		active.propose(command)
	}
}

// ConfirmLeadership blocks until a quorum has acknowledged this member as the leader of term, in reply
// to requests sent after the call began. It returns false only if that leadership has ended.
func (m *Member) ConfirmLeadership(term uint64) bool {
	active := m.machine.active.Load()
	return active != nil && active.term == term && active.confirmTerm(m.hasQuorumWith) && m.state.term.Load() == term
}

// GetLeader returns the name of the member that this one believes to lead, or "".
func (m *Member) GetLeader() string {
	current := m.instance.Load()
	if current == nil {
		return ""
	}
	_, id := current.raft.LeaderWithID()
	return getServerName(string(id))
}

// hasQuorumWith reports whether this server and the peers that match are a quorum of the newest configuration.
func (m *Member) hasQuorumWith(matches func(id string) bool) bool {
	ownID := m.getServerID()
	return m.getConfiguration().hasQuorum(func(id string) bool { return id == ownID || matches(id) })
}

// Done is closed when the member has stopped, and makes no further call of the state machine.
func (m *Member) Done() <-chan struct{} { return m.done }

// Err returns the failure that stops the member. It is nil while the member runs and after a plain Stop.
func (m *Member) Err() error {
	if err := context.Cause(m.ctx); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// Stop stops the member and returns Err. A leader asks another member to succeed it at once.
func (m *Member) Stop() error {
	m.cancel(errStopped)
	<-m.done
	return m.Err()
}
