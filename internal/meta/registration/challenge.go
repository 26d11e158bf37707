package registration

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// challenge is a request to register that waits, because the registered run may be alive.
type challenge struct {
	connection uint64
	// nonce is sent to the registered run. Only a run that outlives the request can echo it; a late heartbeat of a dead one cannot.
	nonce    uint64
	isEchoed bool
	// deferred replaces the other fields while the leader has not heard from the registered run.
	deferred func()
}

// GetNonce returns what the registered run of node must echo to outlive a challenge, or 0.
func (r *Registrar) GetNonce(node model.NodeID) uint64 { return r.challenges[node].nonce }

// isChallenge reports whether request would end a run that may be alive. The disk of that run itself waits only for
// the end of its connection, or until a new leader would have heard from it, so a restart costs little time.
func (r *Registrar) isChallenge(request *wire.Register) bool {
	session, stored := r.nodes.GetSession(request.Address.Node), r.State.GetNode(request.Address.Node)
	if request.LastRun == stored.Address.Run {
		return session.IsConnected() || session.IsPresumed() && !request.FollowsStop && r.Now()-r.StartedAt < leadership.SettleTimeout
	}
	_, takesEffect := stored.GetGeneration(request)
	return takesEffect && session.MayBeAlive()
}

// handleChallenge refuses request once the registered run has answered a message that followed the first attempt.
func (r *Registrar) handleChallenge(connection leadership.Connection, request *wire.Register) {
	session := r.nodes.GetSession(request.Address.Node)
	if !session.IsLive() {
		r.challenges[session.GetNode()] = challenge{deferred: func() { r.HandleRegister(connection, *request) }}
		return
	}
	if r.challenges[session.GetNode()].connection != connection.ID {
		r.challenges[session.GetNode()] = challenge{connection: connection.ID, nonce: r.operations.NewReplyID()}
	}
	if !r.challenges[session.GetNode()].isEchoed {
		r.outbox.ScheduleProbe(session.GetNode()) // A machine that has rebooted answers by resetting the connection.
		return
	}
	registered := r.State.GetNode(session.GetNode()).Address
	r.raiseRefusalAlarm(connection.Name, "a second process tried to register as this node while it was running, and was refused; "+
		"stop the duplicate, which may run on a copy of the data directory")
	r.Driver.SendNode(connection.ID, &wire.Registered{
		Run: request.Address.Run, Current: registered.Run,
		Refusal: fmt.Sprintf("another process of %s is running at %s, and keeps that identity", connection.Name, registered.Address),
	})
}

// RegisterRestartedNodes repeats the requests that waited for SettleTimeout, and reports whether they are all answered.
// Until then the leader would take their nodes' earlier runs to be alive.
func (r *Registrar) RegisterRestartedNodes() (isDone bool) {
	isDone = true
	for _, session := range r.nodes.ListSessions() {
		if repeat := r.challenges[session.GetNode()].deferred; repeat != nil && session.IsPresumed() {
			r.challenges[session.GetNode()] = challenge{}
			repeat()
		}
		isDone = isDone && (!session.IsPresumed() || session.GetRegisteringConnection() == 0)
	}
	return isDone
}
