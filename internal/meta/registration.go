package meta

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// checkRollback halts the leader if its log lacks a revision that a node has seen. A deposed leader also
// lacks some, but cannot commit the finding.
func (l *Leader) checkRollback(node proto.NodeID, seen proto.Revision) {
	if !l.halted && !l.state.contains(seen) {
		l.halted = true
		l.command = Command{
			Rollback: fmt.Sprintf("node %s has seen entry %d of term %d, which the metadata log lacks",
				l.GetNodeName(node), seen.Index, seen.Term),
		}
		l.logger.Error("the metadata service was rolled back, or this leader is deposed", "evidence", l.command.Rollback)
	}
}

func (l *Leader) handleRegister(session *session, request *proto.Register) {
	name := l.GetNodeName(session.node)
	if name != "" && name != request.Address.Name || request.Address.Node != session.node || request.Address.Run == 0 {
		l.driver.SendNode(session.node, &proto.Registered{
			Run:     request.Address.Run,
			Refusal: fmt.Sprintf("node %d of the cluster is %s, not %s", session.node, name, request.Address.Name),
		})
		return
	}
	l.checkRollback(session.node, request.Newest)
	switch {
	case l.halted || session.registering != 0:
	case request.Address.Run == l.getRun(session.node):
		l.answerRegistration(request)
	default:
		session.registering = request.Address.Run
		l.command.Registrations = append(l.command.Registrations, *request)
	}
}

// finishRegistration follows an applied registration.
func (l *Leader) finishRegistration(request *proto.Register) {
	session := l.getSession(request.Address.Node)
	session.registering = 0
	if l.state.GetNode(session.node).Index == l.state.Applied.Index {
		l.retiredBytesCopied += session.stats.BytesCopied
		session.formerRenewedAt, session.stats, session.report = session.renewedAt, proto.NodeStats{}, nil
		session.applied, session.sent, session.requestedRenewal, session.renewal, session.fences = 0, 0, 0, 0, nil
		session.isCurrent, session.changed, session.startup, session.registeredAt = false, nil, request.Startup, l.now
		l.markDead(session)
		session.left, session.renewalReceived, session.unreceivedCount = false, 0, 0
	}
	l.answerRegistration(request)
}

func (l *Leader) answerRegistration(request *proto.Register) {
	node := l.state.GetNode(request.Address.Node)
	reply := &proto.Registered{Run: request.Address.Run, Generation: node.Generation, Current: node.Address.Run}
	l.driver.SendNode(request.Address.Node, reply)
	if reply.Current == reply.Run && !request.Stored {
		l.markHeard(l.getSession(request.Address.Node))
	}
}
