package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// heartbeatTimeout is the silence after which a follower campaigns, and a leader steps down.
	heartbeatTimeout = 400 * time.Millisecond
	// electionTimeout bounds one election, including its syncs. Pre-votes are retried within it.
	electionTimeout = time.Second
	// commitTimeout makes the followers of an idle leader apply its last entry 250 to 500 ms after it. A
	// new leader applies such an entry at its election, so nothing waits for this timeout.
	commitTimeout = 250 * time.Millisecond
)

// instance is one execution of the Raft library. A member replaces it to install a snapshot.
type instance struct {
	*Member
	startTime  time.Time
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	network    *raft.NetworkTransport
	// raft may be read by the library's goroutines once started is closed.
	raft    *raft.Raft
	started chan struct{}
	// proposedServer is the target of the last change that this instance has submitted.
	proposedServer atomic.Pointer[server]
	// lastDeferral is when this member last deferred to another member's campaign.
	lastDeferral atomic.Pointer[time.Time]
}

func (m *Member) startInstance() (*instance, error) {
	i := &instance{Member: m, startTime: time.Now(), started: make(chan struct{})}
	i.ctx, i.stop = context.WithCancel(m.ctx)
	i.network = m.newNetwork(i.ctx, nil)
	i.lastDeferral.Store(&time.Time{})
	notifications := make(chan bool)
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(m.getServerID())
	config.HeartbeatTimeout, config.LeaderLeaseTimeout, config.ElectionTimeout = heartbeatTimeout, heartbeatTimeout, electionTimeout
	config.BatchApplyCh, config.NoSnapshotRestoreOnStart, config.NoLegacyTelemetry = true, true, true
	config.CommitTimeout = commitTimeout
	config.ShutdownOnRemove = false
	config.NotifyCh = notifications
	config.TrailingLogs = 0 // logStore bounds them by size
	config.SnapshotThreshold = ^uint64(0)
	config.LogOutput, config.LogLevel = m.newLibraryLogWriter(), "info"
	var err error
	if i.raft, err = raft.NewRaft(config, m.machine, addressingStore{m.log, i}, voteStore{m.state, m}, m.snapshots, transport{i.network, i}); err != nil {
		i.stop()
		return nil, err
	}
	close(i.started)
	i.goroutines.Go(func() { i.watchLeadership(notifications) })
	i.goroutines.Go(i.watchLeader)
	i.goroutines.Go(i.maintainStorage)
	m.instance.Store(i)
	return i, nil
}

// shutDown returns when the instance has made its last call of the stores and the state machine.
func (i *instance) shutDown() {
	i.stop()
	_ = i.raft.Shutdown().Error() // always nil
	i.goroutines.Wait()
	i.machine.endLeadership()
}
