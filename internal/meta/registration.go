package meta

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// refusalAlarmPeriod is how long the refusal of a second process or a foreign disk is reported.
const refusalAlarmPeriod = 10 * time.Minute

// challenge is a request to register that waits, because the registered run may be alive.
type challenge struct {
	connection uint64
	// nonce is sent to the registered run. Only a run that outlives the request can echo it; a late heartbeat of a dead one cannot.
	nonce    uint64
	isEchoed bool
	// deferred replaces the other fields while the leader has not heard from the registered run.
	deferred func()
}

// refuseRun tells run to end.
func (l *Leader) refuseRun(connection Connection, run model.RunID, reason string) {
	l.driver.SendNode(connection.ID, &wire.Registered{Run: run, Refusal: reason})
}

func (l *Leader) raiseRefusalAlarm(name, text string) {
	l.logger.Error("alarm", "node", name, "text", text)
	if session := l.findSession(name); session != nil {
		session.refusalAlarm, session.refusalAlarmUntil = text, l.now+refusalAlarmPeriod
	}
}

// checkOrigin refuses a run whose disk belongs to another bootstrap, and reports whether it did not. The revisions and
// generations of such a disk say nothing about this cluster. Until the partitions exist, it counts as a rollback instead.
func (l *Leader) checkOrigin(connection Connection, run model.RunID, origin uint64) bool {
	if origin == 0 || len(l.partitions) == 0 || origin == l.cluster.Origin {
		return true
	}
	const reason = "the node's data directory and the metadata belong to different bootstraps of this cluster ID; " +
		"check the mounts of the node and of the members"
	l.raiseRefusalAlarm(connection.Name, reason)
	l.refuseRun(connection, run, reason)
	return false
}

// handleRegister stores a registration, answers it, or leaves it to the node's next attempt.
func (l *Leader) handleRegister(connection Connection, request wire.Register) {
	refuse := func(reason string) { l.refuseRun(connection, request.Address.Run, reason) }
	if request.Address.Name != connection.Name {
		refuse(fmt.Sprintf("the connection belongs to %s, not %s", connection.Name, request.Address.Name))
		return
	}
	if !l.checkOrigin(connection, request.Address.Run, request.Origin) {
		return
	}
	disk := getDiskRevisions(request.Disk, request.Newest)
	isUsable := l.checkDisk(connection, disk, func() { l.handleRegister(connection, request) })
	l.requestContents(connection)
	if !isUsable || !l.hasSupportedDefinition() || request.Address.Run == 0 {
		return
	}
	l.markForeignDisk(&request, disk)
	node, isKnown := l.nodeIDs[connection.Name]
	request.Address.Node = node
	switch err := cmp.Or(request.Software.CheckVersion(l.definition.newest.Version), l.CheckPartitionCount(request.PartitionCount)); {
	case err != nil:
		refuse(err.Error())
	case !isKnown && len(l.definition.newest.NodeNames) >= config.MaxNodeCount:
		refuse(fmt.Sprintf("the cluster has reached its limit of %d nodes", config.MaxNodeCount))
	case !isKnown:
		l.addNode(request.Address)
	case l.getSession(node).registering != 0:
	case request.Address.Run == l.getRun(node) && !request.Stored && l.hasForeignRun(node, disk):
		refuse(foreignRunRefusal)
	case l.state.GetNode(node).IsStoreConfirmation(&request):
		l.proposeRegistration(connection, request)
	case request.Address.Run == l.getRun(node):
		l.answerRegistration(connection.ID, &request)
	case l.isChallenge(&request):
		l.handleChallenge(connection, &request)
	default:
		l.proposeRegistration(connection, request)
	}
}

func (l *Leader) proposeRegistration(connection Connection, request wire.Register) {
	session := l.getSession(request.Address.Node)
	session.registering, session.lineage = connection.ID, newLineageCursor(getDiskRevisions(request.Disk, request.Newest))
	request.Disk = nil
	l.command.Registrations = append(l.command.Registrations, request)
}

// isChallenge reports whether request would end a run that may be alive. The disk of that run itself waits only for
// the end of its connection, or until a new leader would have heard from it, so a restart costs little time.
func (l *Leader) isChallenge(request *wire.Register) bool {
	session, stored := l.getSession(request.Address.Node), l.state.GetNode(request.Address.Node)
	if request.LastRun == stored.Address.Run {
		return session.health.isConnected() || session.health == healthPresumed && !request.FollowsStop && l.now-l.startedAt < settleTimeout
	}
	_, takesEffect := stored.GetGeneration(request)
	return takesEffect && session.mayBeAlive()
}

// handleChallenge refuses request once the registered run has answered a message that followed the first attempt.
func (l *Leader) handleChallenge(connection Connection, request *wire.Register) {
	session := l.getSession(request.Address.Node)
	if !session.isLive() {
		session.challenge = challenge{deferred: func() { l.handleRegister(connection, *request) }}
		return
	}
	if session.challenge.connection != connection.ID {
		session.challenge = challenge{connection: connection.ID, nonce: l.newReplyID()}
	}
	if !session.challenge.isEchoed {
		session.probe = true // A machine that has rebooted answers by resetting the connection.
		l.scheduleAssignment(session)
		return
	}
	registered := l.state.GetNode(session.node).Address
	l.raiseRefusalAlarm(connection.Name, "a second process tried to register as this node while it was running, and was refused; "+
		"stop the duplicate, which may run on a copy of the data directory")
	l.driver.SendNode(connection.ID, &wire.Registered{
		Run: request.Address.Run, Current: registered.Run,
		Refusal: fmt.Sprintf("another process of %s is running at %s, and keeps that identity", connection.Name, registered.Address),
	})
}

// registerRestartedNodes repeats the requests that waited for settleTimeout, and reports whether they are all answered.
// Until then the leader would take their nodes' earlier runs to be alive.
func (l *Leader) registerRestartedNodes() (isDone bool) {
	isDone = true
	for _, session := range l.sessions {
		if repeat := session.challenge.deferred; repeat != nil && session.health == healthPresumed {
			session.challenge = challenge{}
			repeat()
		}
		isDone = isDone && (session.health != healthPresumed || session.registering == 0)
	}
	return isDone
}

// finishRegistration follows an applied registration.
func (l *Leader) finishRegistration(request *wire.Register) {
	session := l.getSession(request.Address.Node)
	connection := session.registering
	session.registering = 0
	if stored := l.state.GetNode(session.node); stored.Index == l.state.Applied.Index && stored.Address.Run == request.Address.Run {
		l.retiredBytesCopied += session.stats.BytesCopied
		session.formerRenewedAt, session.stats, session.report = session.renewedAt, wire.NodeStats{}, nil
		session.applied, session.sent, session.requestedRenewal, session.renewal, session.fences = 0, 0, 0, 0, nil
		session.isCurrent, session.changed, session.startup, session.registeredAt = false, nil, request.Startup, l.now
		if request.FollowsStop {
			session.stoppedRun = request.LastRun
		}
		l.updateHealth(session, eventRunReplaced)
		session.renewalReceived, session.unreceivedCount = 0, 0
		session.connection, session.challenge, session.refusalAlarmUntil = 0, challenge{}, 0
	}
	l.answerRegistration(connection, request)
}

func (l *Leader) answerRegistration(connection uint64, request *wire.Register) {
	node, session := l.state.GetNode(request.Address.Node), l.getSession(request.Address.Node)
	reply := &wire.Registered{Run: request.Address.Run, Generation: node.Generation, Current: node.Address.Run, IsUnstored: node.HasUnstoredRun()}
	reply.Epoch = l.state.Applied.Epoch
	if reply.Current == reply.Run && !request.Stored {
		reply.Definition, session.connection = l.state.Definition, max(session.connection, connection)
		l.markHeard(session)
		l.queryMarks(session) // The answers precede the node's evidence.
		reply.IsMassRecovery = l.isRecoveringMany()
	}
	l.driver.SendNode(connection, reply)
}
