package node

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/marks"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startMarks makes remote marks the barrier of the commit pipeline.
func (n *Node) startMarks() {
	env := marks.Environment{Host: markHost{n}, Replicas: &n.env, Pipeline: n.pipeline}
	n.marks, n.heldMarks = marks.NewSender(env, TickInterval), marks.NewStore(env)
	n.pipeline.SetBarrier(n.marks)
}

// markHost implements marks.Host.
type markHost struct{ *Node }

func (h markHost) ScheduleReport() { h.lease.reportDue = true }

func (h markHost) ListReplicas(scope model.MarkScope) []*replica.Replica {
	if scope == model.MarkScopeAll {
		return h.replicas
	}
	return h.releaseQueue
}

// addKeyToMarks follows the record of an entry that the node has assigned. Without an archive, the loss of every copy is that of every key.
func (n *Node) addKeyToMarks(header *model.EntryHeader) {
	if definition := n.GetDefinition(); definition != nil && definition.Settings.Archive != "" {
		n.marks.AddKeys(header.Partition, &header.Entry)
	}
}

func (n *Node) handleMarkSurvey(survey *wire.MarkSurvey) {
	if survey.Run == n.identity.current.Run {
		n.driver.SendMeta(n.heldMarks.AnswerSurvey(survey))
	}
}

func (n *Node) handleMarkExchange(from model.NodeID, exchange *wire.MarkExchange) {
	if exchange.Mark.Grant != 0 && exchange.HolderRun == n.identity.current.Run {
		n.heldMarks.HoldMark(from, exchange.Mark, &exchange.Content)
	}
	n.marks.HandleStored(exchange.Stored)
}

func (h markHost) SendPing(peer model.NodeID, ping *wire.HolderPing) { h.driver.SendLive(peer, ping) }

func (n *Node) handleHolderPing(from model.NodeID, ping *wire.HolderPing) {
	if ping.IsEcho {
		n.marks.HandleEcho(*ping)
	} else if ping.HolderRun == n.identity.current.Run {
		n.heldMarks.EchoPing(from, *ping)
	}
}

func (n *Node) tickMarks() {
	now := n.driver.Now()
	n.marks.Tick(now-cmp.Or(n.health.timedAt, now), n.options.Settings.Lease, n.env.StallTimeout)
	n.marks.PingHolders(n.lease.renewedAt)
}

// HasLostHolders reports whether the metadata leader may count on the run to confirm no further read.
func (n *Node) HasLostHolders() bool {
	return !n.HasLease() && n.marks.HasLostHolders(n.lease.renewedAt)
}

// takeMarkReport returns the marks' part of the next heartbeat.
func (n *Node) takeMarkReport() wire.MarkReport {
	report := wire.MarkReport{IsEnabled: !n.options.TrustFsync, Suspects: n.marks.ListSuspects(), Answers: n.heldMarks.TakeAnswers()}
	report.WitnessedSeals, n.lease.witnessedSeals = n.lease.witnessedSeals, nil
	return report
}

// witnessSeals reports the seals in record that r has missed as a member, and beyond which it has no entry. It precedes the
// clipping of r's log by record.
func (n *Node) witnessSeals(r *replica.Replica, record *model.Record) {
	self := model.Member{Node: n.env.Node, Generation: n.identity.current.Generation}
	for _, proof := range record.DiskProofs {
		isUnclipped := r.GetRecord() != nil && r.GetRecord().Ballot == proof.Ballot
		if !isUnclipped || !slices.ContainsFunc(proof.AbsentMembers, func(absent model.AbsentMember) bool { return absent.Member == self }) {
			continue
		}
		if r.GetLastDecree() < proof.Decrees.First && r.GetEvidence(record.Epoch, self).Tail != model.TailUnbounded {
			n.lease.witnessedSeals = append(n.lease.witnessedSeals, wire.WitnessedSeal{Partition: record.Partition, Ballot: proof.Ballot})
			n.lease.reportDue = true
		}
	}
}
