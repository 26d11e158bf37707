package meta

import (
	"fmt"
	"slices"
	"strings"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A rebuild at cluster version 2 cannot store what the heard disks knew. A disk that had version 3 before that rebuild shows that every heard
// disk has missed the upgrade, so any of them may be an image. Invariant: each partition has a loss report before that disk registers,
// because the registration replaces its definition.

const unheardUpgradeAlarm = "this node has an upgrade that the metadata rebuild did not hear, so any partition may lack acknowledged writes; "

// precedesVersion2Rebuild reports whether revision precedes a rebuild that heard no disk of cluster version 3.
func (l *Leader) precedesVersion2Rebuild(revision model.Revision) bool {
	termOffset := l.state.TermOffset
	if l.state.Definition.HasVersion(3) {
		termOffset = l.state.Definition.UpgradeTermOffset
	}
	return revision.Term != 0 && revision.Term <= termOffset
}

// reportUnheardUpgrade repeats an upgrade that dump, from session's node, has and that a rebuild did not hear. It then gives a loss report,
// which needs cluster version 3, to each partition. It reports whether nothing remains to be stored.
func (l *Leader) reportUnheardUpgrade(session *session, dump *wire.RecordDump) (isReported bool) {
	if !dump.Definition.HasVersion(3) || !l.precedesVersion2Rebuild(dump.Definition.Revision) {
		return true
	} else if !l.state.Definition.HasVersion(3) {
		if !l.needsUpgradeReport(session.node, dump) {
			return true
		}
		l.repeatUpgrade(session)
		return false
	}
	isReported = true
	for _, partition := range l.state.Partitions {
		if record := partition.Record; !l.withdrawEarlierProof(session.node, record, dump) {
			isReported = false
		} else if !hasReportThroughTerm(record, l.state.Definition.UpgradeTermOffset) {
			isReported = l.proposeWithdrawal(session.node, metastate.HeardCopy{Partition: record.Partition}) && isReported
		}
	}
	return isReported
}

// needsUpgradeReport reports whether the unheard upgrade in dump, from node, stops any partition. Cluster version 2 resumes no
// suspended record, so the witnesses of such a record need not be cleared.
func (l *Leader) needsUpgradeReport(node model.NodeID, dump *wire.RecordDump) bool {
	return slices.ContainsFunc(l.state.Partitions, func(partition metastate.Partition) bool {
		record := partition.Record
		return l.hasEarlierProof(record, dump) ||
			!metastate.IsSuspended(record) && l.withdrawProof(node, metastate.HeardCopy{Partition: record.Partition}) != nil
	})
}

// checkDeferredRegistrations refuses an approval while a running node waits for repeatUpgrade, because its copies are in no diagnosis.
func (l *Leader) checkDeferredRegistrations() error {
	for node, name := range l.cluster.NodeNames {
		isConnected := l.connections[name] != 0 && l.now < l.messageTimes[name]+l.cluster.Settings.Lease
		session := l.getSession(model.NodeID(node))
		if isConnected && l.now < session.refusalAlarmUntil && strings.HasPrefix(session.refusalAlarm, unheardUpgradeAlarm) {
			return fmt.Errorf("%s may hold the writes at risk; let it register, or stop it, before an approval: %s", name, session.refusalAlarm)
		}
	}
	return nil
}

// repeatUpgrade proposes the upgrade that the disk of session's node has, or raises an alarm while a process cannot run in that version.
func (l *Leader) repeatUpgrade(session *session) {
	if l.definition.newest.HasVersion(3) {
		return
	}
	name := l.GetNodeName(session.node)
	next, err := l.newUpgradedDefinition()
	if err == nil {
		l.logger.Warn("repeating an upgrade that the metadata rebuild did not hear", "node", name, "version", next.Version)
		l.proposeDefinition(next)
		return
	}
	text := unheardUpgradeAlarm + "the loss reports and the node's registration wait, because " + err.Error()
	if text != session.refusalAlarm || l.now >= session.refusalAlarmUntil-refusalAlarmPeriod/2 {
		l.raiseRefusalAlarm(name, text)
	}
}
