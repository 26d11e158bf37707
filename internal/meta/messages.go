package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// HandleNodeMessage handles a message from a process of a node.
func (l *Leader) HandleNodeMessage(connection leadership.Connection, message wire.Message) {
	l.ReadClock()
	l.nodes.NoteMessage(connection)
	if l.HandleRebuildReply(connection, message) {
		return
	}
	session := l.nodes.FindSession(connection.Name)
	isRegistered := session != nil && session.GetConnection() == connection.ID
	switch message := message.(type) {
	case *wire.Register:
		l.registrar.HandleRegister(connection, *message)
	case *wire.Heartbeat:
		l.handleHeartbeat(connection, session, message)
	case *wire.HoldReply:
		l.commits.HandleHoldReply(connection.Name, message)
	case *wire.CommitReport:
		if isRegistered {
			l.partitions.HandleCommitReport(message)
		}
	case *wire.DeletionQuery:
		if isRegistered {
			l.executor.AnswerDeletionQuery(session, message)
		}
	case *wire.ExitReport:
		if isRegistered {
			session.SetExit(*message)
		}
	case *wire.FenceReply:
		l.registrar.EmptyOmittedEvidence(message.Evidence)
		if isRegistered && message.Survey != 0 {
			l.operations.CollectReply(message.Survey, session.GetNode(), message)
		} else if isRegistered {
			l.executor.HandleEvidence(session, message)
		}
	case *wire.MarkSurveyReply:
		if isRegistered {
			l.operations.CollectReply(message.ID, session.GetNode(), message)
		}
	case *wire.TaskReply:
		if message.Dump != nil {
			l.registrar.FinishDiskCheck(connection, message)
		} else if isRegistered {
			l.operations.CollectReply(message.ID, session.GetNode(), message)
		} else {
			l.HandleContents(connection, message)
		}
	}
}

// handleHeartbeat takes the session of connection's node, which is nil for an unknown name.
func (l *Leader) handleHeartbeat(connection leadership.Connection, session *liveness.Session, heartbeat *wire.Heartbeat) {
	if !l.registrar.AdmitHeartbeat(connection, session, heartbeat, func() { l.handleHeartbeat(connection, session, heartbeat) }) {
		return
	}
	l.NoteOwnIndex(l.State.GetNode(session.GetNode()).Index)
	l.nodes.NoteHeartbeat(session, connection.ID, heartbeat)
	l.outbox.NoteApplied(session, heartbeat.Resume)
	if heartbeat.Rebuild != nil {
		l.executor.ProposeLocation(session.GetNode(), heartbeat.Rebuild.Zone, heartbeat.Rebuild.Host)
		l.definitions.ProposeClusterClientPort(session.GetNode(), heartbeat.Rebuild.ClusterClientPort)
		l.scheduler.HandleReport(session.GetNode(), heartbeat.Rebuild)
	}
	if heartbeat.Leaving {
		l.nodes.MarkStopped(session)
		return
	}
	if heartbeat.Sequence != 0 {
		l.nodes.HandleRenewalRequest(session, heartbeat)
	}
	l.commits.HandleHolderReport(connection.Name, heartbeat)
	l.marks.HandleReport(l.Now(), session.GetNode(), heartbeat, l.IsSettled())
	l.clock.HandleTimeReport(session, heartbeat.Time, heartbeat.Renewed)
	l.executor.HandleContradictions(session, heartbeat.Contradictions)
	for _, change := range heartbeat.Changes {
		// A limit request names a record by its index, which a rebuild restarts.
		if int(change.Partition) < l.partitions.GetCount() && (change.Kind != wire.ChangeLimit || heartbeat.Applied.Epoch == l.State.Applied.Epoch) {
			l.executor.HandleChangeRequest(session, change, heartbeat.Sequence != 0 && !heartbeat.Resume)
		}
	}
	for _, donation := range heartbeat.Donations {
		if int(donation.Partition) < l.partitions.GetCount() {
			l.proposals.Next.Donations = append(l.proposals.Next.Donations, donation)
		}
	}
	l.partitions.QueueProgress(heartbeat.Progress)
}

// HandleDisconnect reports that connection has closed.
func (l *Leader) HandleDisconnect(connection Connection) { l.nodes.NoteDisconnect(connection) }

// HasLiveMajority reports whether more than half of the known nodes are live.
func (l *Leader) HasLiveMajority() bool {
	sessions, liveCount := l.nodes.ListSessions(), 0
	for _, session := range sessions {
		if session.IsLive() {
			liveCount++
		}
	}
	return 2*liveCount > len(sessions)
}

// NeedsMemberClocks reports whether the driver must call HandleMemberClock, several times a second.
func (l *Leader) NeedsMemberClocks() bool { return l.clock.NeedsMemberClocks() }

// NeedsMemberWitness is NeedsMemberClocks for the named member alone.
func (l *Leader) NeedsMemberWitness(name string) bool { return l.clock.NeedsMemberWitness(name) }

// HandleMemberClock records the named member's wall clock (Unix nanoseconds) and its result of ContinueTrustedTime, which follow requestedAt.
func (l *Leader) HandleMemberClock(name string, wallTime int64, trusted *model.TrustedTime, requestedAt time.Duration) {
	l.ReadClock()
	l.clock.HandleMemberClock(name, wallTime, trusted, requestedAt)
}

// ConfirmClockJump is `salvor clock confirm`.
func (l *Leader) ConfirmClockJump(present time.Time, done func(api.ClockJump, error)) {
	if jump, err := l.clock.ConfirmClockJump(present); jump.IsConfirmed {
		l.operations.WaitUntilStored(l.clock.IsConfirmationStored, func(err error) { done(jump, err) })
	} else {
		done(jump, err)
	}
}
