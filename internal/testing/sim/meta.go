package sim

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/routepack"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const commitLatency = time.Millisecond

type logEntry struct {
	revision model.Revision
	command  []byte
}

// metaGroup models the metadata members' consensus.
type metaGroup struct {
	log  []logEntry
	term uint64
	// file, if not nil, is the cluster file of later leaders.
	file *config.Cluster
	// leader is the only leader that can commit, or nil.
	leader *metaLeader
	// archive is a follower that applies each entry as it commits.
	archive *meta.Service
	// commitsHeld stops proposals from committing.
	commitsHeld bool
	// ignoredErr is a result of CheckReady that does not stop operator requests, or nil.
	ignoredErr error
	// massRecoveryCount, if not 0, replaces meta.Service.MassRecoveryCount.
	massRecoveryCount int
	// minVersion is the version to which each leader migrates the state.
	minVersion model.ClusterVersion
	// electionEntryCount is the number of indexes that each election takes without a command, as in Raft.
	electionEntryCount uint64
	// onCommit, if not nil, runs after each commit.
	onCommit func()
	// onPublish, if not nil, observes each message to the routing subscribers.
	onPublish func(wire.Message)
}

// metaLeader implements meta.Driver for one leadership.
type metaLeader struct {
	*process
	service *meta.Service
	term    uint64
	// proposals holds the commands that have not been committed.
	proposals [][]byte
	// unapplied holds the committed entries that service has not applied.
	unapplied []logEntry
	// conns lists the runs that have connected, in the order of their connection IDs.
	conns   []*nodeRun
	connIDs map[*nodeRun]uint64
	// The clients' routes pass through routeEncoder and routeDecoder.
	routeEncoder routepack.Encoder
	routeDecoder *routepack.Decoder
}

// followerDriver is the meta.Driver of a follower, which only publishes routes.
type followerDriver struct{ meta.Driver }

func (followerDriver) Now() time.Duration               { return 0 }
func (followerDriver) GetWallTime() int64               { return 0 }
func (followerDriver) PublishRoutes(*wire.RoutingReply) {}

func (c *Cluster) newArchive() *meta.Service {
	archive := meta.NewService(followerDriver{}, c.Config, c.logger)
	for _, entry := range c.meta.log {
		c.checkError(archive.Apply(entry.revision, entry.command))
	}
	return archive
}

// GetState returns the committed metadata.
func (c *Cluster) GetState() *metastate.State { return c.meta.archive.GetState() }

// GetRecord returns partition's committed record, or nil before it is created.
func (c *Cluster) GetRecord(partition model.PartitionID) *model.Record {
	if state := c.GetState(); int(partition) < len(state.Partitions) {
		return state.Partitions[partition].Record
	}
	return nil
}

// GetLeader returns the newest leader's state machine, or nil.
func (c *Cluster) GetLeader() *meta.Leader {
	if c.meta.leader == nil {
		return nil
	}
	return c.meta.leader.service.GetLeader()
}

// DeposeLeader leaves the service without a leader. Some of the old leader's proposals may commit after all.
// It keeps running for lingerFor, unaware, and crashes at once if that is 0.
func (c *Cluster) DeposeLeader(lingerFor time.Duration) {
	leader := c.meta.leader
	if leader == nil {
		return
	}
	if !c.meta.commitsHeld {
		c.commitProposals(c.random.IntN(len(leader.proposals) + 1))
	}
	c.meta.leader = nil
	end := func() {
		leader.service.BecomeFollower()
		leader.ended = true
	}
	if lingerFor == 0 {
		c.countFault("metadata leader crash", leader.term)
		end()
	} else {
		c.countFault("deposed metadata leader", leader.term)
		c.After(lingerFor, end)
	}
}

// ElectLeader starts a leader of a new term from a snapshot, after a crash of the present one.
func (c *Cluster) ElectLeader() {
	c.DeposeLeader(0)
	c.meta.term++
	leader := &metaLeader{process: c.newProcess(Meta), term: c.meta.term, connIDs: make(map[*nodeRun]uint64)}
	leader.routeDecoder = routepack.NewDecoder(c.Config.Partitions)
	c.tracef("elect the leader of term %d", leader.term)
	leader.service = meta.NewService(leader, cmp.Or(c.meta.file, c.Config), c.logger)
	leader.service.MassRecoveryCount = cmp.Or(c.meta.massRecoveryCount, leader.service.MassRecoveryCount)
	leader.service.SetMinVersion(c.meta.minVersion)
	c.checkError(leader.service.Restore(c.meta.archive.Snapshot()()))
	leader.service.BecomeLeader(leader.term, c.random.Uint64())
	leader.flush, c.meta.leader = leader.service.Flush, leader
	leader.startTicks(meta.TickInterval, leader.service.Tick)
	for _, node := range c.Nodes {
		if node.run != nil {
			node.run.connectToLeader()
		}
	}
}

// ReelectLeader starts a new term in the process of the present leader, which has no proposal in flight.
func (c *Cluster) ReelectLeader() {
	leader := c.meta.leader
	leader.service.BecomeFollower()
	c.meta.term++
	leader.term = c.meta.term
	leader.service.BecomeLeader(leader.term, c.random.Uint64())
}

// SetLeaderEventLoop makes runEvent run every later event of the present leader. runEvent must call the leader's Flush.
func (c *Cluster) SetLeaderEventLoop(runEvent func(event func())) { c.meta.leader.runEvent = runEvent }

// SkipTerms raises the term of the next leader by termCount, as failed elections do.
func (c *Cluster) SkipTerms(termCount uint64) { c.meta.term += termCount }

// SkipBallots raises the ballot base by at least ballotCount, as thousands of elections do, and leaves a new leader.
func (c *Cluster) SkipBallots(ballotCount model.Ballot) {
	c.DeposeLeader(0)
	c.HoldCommits(true)
	c.ElectLeader()
	c.RunUntil(operatorTimeout, func() bool { return c.CountProposals() > 0 })
	var first metastate.Command
	c.checkError(first.Decode(c.meta.leader.proposals[0]))
	first.Start.HeardBallot = c.GetState().Lineage.Last.BallotBase + ballotCount
	c.meta.leader.proposals[0] = first.Encode()
	c.CommitProposal()
	c.ElectLeader() // The first leader ends before it applies the changed entry.
	c.HoldCommits(false)
}

// SetMemberFile replaces the cluster file that later leaders start with.
func (c *Cluster) SetMemberFile(file *config.Cluster) { c.meta.file = file }

// SetMemberContact tells the present leader what consensus knows of the named member.
func (c *Cluster) SetMemberContact(name string, contact meta.MemberContact) {
	c.meta.leader.service.SetMemberContact(name, contact)
}

// PauseLeader freezes the leader for duration.
func (c *Cluster) PauseLeader(duration time.Duration) {
	if leader := c.meta.leader; leader != nil {
		c.countFault("metadata leader pause", leader.term)
		leader.paused = true
		c.After(duration, leader.resume)
	}
}

// AfterNextCommit runs action once the next entry is committed, before the leader applies it. It is for scripts only.
func (c *Cluster) AfterNextCommit(action func()) {
	c.meta.onCommit = func() {
		c.meta.onCommit = nil
		c.After(0, action)
	}
}

// HoldCommits stops or resumes the commit of the leader's proposals. Held proposals die with their leader.
func (c *Cluster) HoldCommits(held bool) {
	c.meta.commitsHeld = held
	if !held && c.meta.leader != nil {
		c.commitProposals(len(c.meta.leader.proposals))
	}
}

// CommitProposal commits the oldest proposal that HoldCommits has stopped.
func (c *Cluster) CommitProposal() { c.commitProposals(1) }

// CountProposals returns the number of the leader's proposals that have not been committed.
func (c *Cluster) CountProposals() int { return len(c.meta.leader.proposals) }

// GetProposedRecord returns the record that partition has once all of the leader's proposals commit.
func (c *Cluster) GetProposedRecord(partition model.PartitionID) *model.Record {
	follower, leader := c.newArchive(), c.meta.leader
	for index, command := range leader.proposals {
		c.checkError(follower.Apply(model.Revision{Term: leader.term, Index: c.meta.getNextRevision().Index + uint64(index)}, command))
	}
	return follower.GetState().Partitions[partition].Record
}

// GetLogLength returns the number of committed metadata entries.
func (c *Cluster) GetLogLength() int { return len(c.meta.log) }

// RollBack crashes the leader and restores every member to the first length entries, and to their last term.
func (c *Cluster) RollBack(length int) {
	c.DeposeLeader(0)
	c.countFault("metadata rollback", length)
	c.meta.log, c.meta.term = c.meta.log[:length:length], 0
	c.meta.archive = c.newArchive()
	c.meta.term, c.checker.isRolledBack = c.GetState().Applied.Term-c.GetState().TermOffset, true
	c.confirmations.tip = c.confirmations.entries[c.GetState().Applied]
}

// IsHalted reports whether the metadata service has stored that a disk contradicts its log.
func (c *Cluster) IsHalted() bool { return c.GetState().Rollback != "" }

// IsDisputed reports whether the service has stored that it cannot pass a higher epoch, and its leader still cannot.
func (c *Cluster) IsDisputed() bool {
	return !c.IsHalted() && len(c.GetState().Disputes) > 0 && c.GetLeader() != nil && c.GetLeader().GetDisputeAlarm() != ""
}

// findRebuildKind reports whether the last committed entry is the first of a rebuild's epoch, and of which kind.
func (c *Cluster) findRebuildKind() (kind model.LeadershipKind, isRebuild bool) {
	lineage := &c.GetState().Lineage
	last := lineage.Last
	isRebuild = last.Kind == model.LeadershipProvenRebuild || last.Kind == model.LeadershipForcedRebuild
	return last.Kind, isRebuild && last.FirstIndex == last.LastIndex && (len(lineage.Earlier) == 0 || lineage.Earlier[len(lineage.Earlier)-1].Epoch != last.Epoch)
}

func (g *metaGroup) getNextRevision() model.Revision {
	var last model.Revision
	if len(g.log) > 0 {
		last = g.log[len(g.log)-1].revision
	}
	return model.Revision{Term: g.leader.term, Index: last.Index + 1 + (g.leader.term-last.Term)*g.electionEntryCount}
}

func (c *Cluster) commitProposals(count int) {
	leader := c.meta.leader
	for _, command := range leader.proposals[:count] {
		entry := logEntry{c.meta.getNextRevision(), command}
		c.meta.log = append(c.meta.log, entry)
		c.checkError(c.meta.archive.Apply(entry.revision, entry.command))
		c.meta.archive.Flush()
		c.checkCommandFormat(command)
		c.followRegistrations()
		c.addCommittedEntry()
		if c.meta.onCommit != nil {
			c.meta.onCommit()
		}
		c.checkRecords()
		if c.monitor != nil {
			c.monitor.observeCommit()
		}
		leader.unapplied = append(leader.unapplied, entry)
		leader.runAfter(c.drawLatency(commitLatency/10), func() {
			next := leader.unapplied[0]
			leader.unapplied = leader.unapplied[1:]
			c.checkError(leader.service.Apply(next.revision, next.command))
		})
	}
	leader.proposals = leader.proposals[count:]
}

func (l *metaLeader) RunParallel(count int, work func(int)) {
	for index := range count {
		work(count - 1 - index)
	}
}

func (l *metaLeader) Go(work, done func()) {
	l.runAfter(l.cluster.drawLatency(commitLatency), func() {
		work()
		done()
	})
}

func (l *metaLeader) Propose(_ uint64, encode func() []byte) {
	command := encode()
	c := l.cluster
	l.proposals = append(l.proposals, command)
	c.After(c.drawLatency(commitLatency), func() {
		if c.meta.leader == l && !c.meta.commitsHeld {
			c.commitProposals(min(1, len(l.proposals)))
		}
	})
}

func (l *metaLeader) ConfirmLeadership(_ uint64, done func(bool)) {
	if l.cluster.meta.leader == l {
		l.runAfter(l.cluster.drawLatency(2*networkLatency), func() { done(true) })
	}
}

func (l *metaLeader) SendNode(connection uint64, message wire.Message) {
	if connection == 0 {
		return
	}
	run := l.conns[connection-1]
	if c := l.cluster; run.ended && run.machine.run != nil && !c.isBlocked(Meta, run.address) && !c.isBlocked(run.address, Meta) {
		l.runAfter(c.drawLatency(2*networkLatency), func() { l.handleDisconnect(run) }) // The machine resets the connection.
		return
	}
	l.cluster.send(l.getLink(run.process, false, func() { run.runAfter(0, run.reconnect) }), message, func(received wire.Message) {
		if run.leader == l && l.cluster.now >= run.machine.metaCutEnd {
			if assignment, isAssignment := received.(*wire.Assignment); isAssignment {
				l.cluster.observeAssignment(run, assignment)
			}
			run.node.HandleMetaMessage(received)
		}
	})
}

func (l *metaLeader) PublishRoutes(reply *wire.RoutingReply) {
	reply = l.routeEncoder.PackUpdate(reply, l.service.GetCopies)
	if onPublish := l.cluster.meta.onPublish; onPublish != nil {
		onPublish(reply)
	}
	l.cluster.checkError(l.routeDecoder.Unpack(reply))
	for _, route := range reply.Routes {
		if l.cluster.meta.leader == l {
			l.cluster.clients.routes[route.Partition] = route
		}
	}
}

func (l *metaLeader) getConnection(run *nodeRun) meta.Connection {
	if l.connIDs[run] == 0 {
		l.conns = append(l.conns, run)
		l.connIDs[run] = uint64(len(l.conns))
	}
	return meta.Connection{ID: l.connIDs[run], Name: l.cluster.Config.Nodes[run.machine.ID].Name}
}

func (l *metaLeader) handleNodeMessage(run *nodeRun, message wire.Message) {
	if run.leader != nil { // A connection delivers nothing after its reset.
		l.service.GetLeader().HandleNodeMessage(l.getConnection(run), message)
	}
}

func (l *metaLeader) handleDisconnect(run *nodeRun) {
	l.service.GetLeader().HandleDisconnect(l.getConnection(run))
}

// GetConnection returns the present leader's connection from the running node.
func (c *Cluster) GetConnection(node *Node) meta.Connection {
	return c.meta.leader.getConnection(node.run)
}
