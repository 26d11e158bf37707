package registration

import (
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// AdmitHeartbeat reports whether heartbeat is from the registered run of session, which is nil for an unknown name. It refuses any
// other run. If the answer needs the disk's lineage, it later calls repeatMessage.
func (r *Registrar) AdmitHeartbeat(connection leadership.Connection, session *liveness.Session, heartbeat *wire.Heartbeat, repeatMessage func()) bool {
	refuse := func(reason string) { r.refuseRun(connection, heartbeat.Run, reason) }
	if !r.checkOrigin(connection, heartbeat.Run, heartbeat.Origin) {
		return false
	}
	disk := getDiskRevisions(heartbeat.Disk, heartbeat.Applied)
	switch {
	case !r.checkDisk(connection, disk, repeatMessage) || !r.HasSupportedDefinition():
		return false
	case session == nil || heartbeat.Run != r.GetRun(session.GetNode()):
		refuse("another run of the node has registered since")
		return false
	case heartbeat.Run == r.State.GetNode(session.GetNode()).ExpelledRun:
		refuse("the node was decommissioned while it was unreachable")
		return false
	case r.hasForeignRun(session.GetNode(), disk):
		refuse(foreignRunRefusal)
		return false
	case connection.ID < session.GetConnection():
		return false
	}
	if connection.ID != session.GetConnection() || heartbeat.Resume {
		r.outbox.ResetLineage(session.GetNode(), disk)
	}
	if pending := r.challenges[session.GetNode()]; heartbeat.Nonce != 0 && heartbeat.Nonce == pending.nonce {
		pending.isEchoed = true
		r.challenges[session.GetNode()] = pending
	}
	return true
}
