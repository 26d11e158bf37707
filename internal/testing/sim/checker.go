package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// LossSample compares one approved report with the acknowledged writes that the approval really lost.
type LossSample struct {
	Source string
	// ReportedCount is the length of the report's decree range.
	ReportedCount int
	LostCount     int
}

// decision is a stored seal.
type decision struct {
	fence model.Ballot
	point model.Decree
	// pointBallot is the ballot of the entry at point. The history has no entry of a higher one below fence.
	pointBallot model.Ballot
	// loss and sample are nil for a proven seal.
	loss     *metastate.StoredLoss
	sample   *LossSample
	storedAt time.Duration
	// report is that of loss, as `salvor history` shows it.
	report *api.Loss
	entry  *committedEntry
	// isAbandoned is set while the partition's record does not follow the decision, which a rebuild of the metadata has lost.
	isAbandoned bool
}

// partitionTruth is what the checker has observed of one partition.
type partitionTruth struct {
	epoch     model.Epoch
	decisions []decision
	// lineage and omittedBallots are those of the last change of the record.
	lineage        model.Lineage
	omittedBallots model.BallotRanges
	// acknowledged holds the acknowledged writes that no approval has given up.
	acknowledged []*Call
	// highestAcknowledged is the highest decree in acknowledged.
	highestAcknowledged model.Decree
	// committed maps each decree that a serving replica has committed to its digest.
	committed map[model.Decree]model.Digest
	// highestCommitted is the highest decree that any replica has ever committed.
	highestCommitted model.Decree
	// committedByNode holds the committed point of each copy that has not left the record since, as last observed.
	committedByNode map[model.NodeID]model.Decree
	// tables holds each file that a checkpoint has had, and observedManifests the last checkpoint of each node.
	tables            map[model.FileID]model.TableFile
	observedManifests map[model.NodeID]*model.Manifest
	// hasDamagedTable ends the rise of committedByNode, which therefore describes copies without a lost block.
	hasDamagedTable bool
	// reports holds every approved report, also one that a rebuild of the metadata has erased.
	reports []api.Loss
	// diskProofs holds those of every record so far.
	diskProofs []model.DiskProof
	// approvedRanges holds the keys of the approved blocks.
	approvedRanges []model.KeyRange
	safeKeys       safeKeyChecker
}

// checker holds the state of the safety checks. It shares no logic with the code under test.
type checker struct {
	partitions   []partitionTruth
	samples      []*LossSample
	approvedKeys approvedKeyChecker
	// approvedTokens lists the tokens that an operator has submitted.
	approvedTokens []string
	err            error
	// receipts holds every acknowledged write.
	receipts map[observedEntry]*Call
	// isRolledBack is set from a rollback until the rebuild. Meanwhile the records say nothing about the replicas.
	isRolledBack bool
	// isOutsideModel disables the checks, which hold only inside the fault model.
	isOutsideModel bool
	// knowsTableDamage is set if recordTableDamage learns of all damage to the tables of running nodes.
	knowsTableDamage bool
}

// Err returns the first violation of safety, or nil.
func (c *Cluster) Err() error { return c.checker.err }

// GetLossSamples returns one sample for each approved loss of decrees.
func (c *Cluster) GetLossSamples() []*LossSample { return c.checker.samples }

// LeaveFaultModel ends the continuous safety checks, for a script that injects a fault outside the fault model.
func (c *Cluster) LeaveFaultModel() { c.checker.isOutsideModel = true }

func (c *Cluster) failf(format string, arguments ...any) {
	if !c.checker.isOutsideModel {
		c.checkError(fmt.Errorf(format, arguments...))
	}
}

func (c *Cluster) checkError(err error) {
	if err != nil && c.checker.err == nil {
		c.checker.err = fmt.Errorf("at %v: %w", c.now, err)
	}
}

// isLostBy reports whether stored excludes the acknowledged write. Only an approval that reported the write may do that (P1).
func (c *Cluster) isLostBy(partition model.PartitionID, stored decision, write *Call) bool {
	receipt := write.Response
	isDamaged := stored.loss != nil && model.ContainsDecree(stored.loss.Entries, receipt.Decree)
	if stored.isAbandoned {
		return false
	}
	if stored.report != nil && c.checker.partitions[partition].isForeignBallot(receipt.Ballot) {
		if stored.sample.LostCount++; !stored.report.HasReceipt(receipt.Ballot, receipt.Decree) {
			c.failf("P1: partition %d lost decree %d of the foreign ballot %d outside the report %+v", partition, receipt.Decree, receipt.Ballot, stored.report)
		}
		return true
	}
	if receipt.Ballot >= stored.fence || receipt.Decree <= stored.point && receipt.Ballot <= stored.pointBallot && !isDamaged {
		return false
	}
	if stored.loss == nil {
		c.failf("P1: partition %d was sealed at decree %d without approval, and decree %d of ballot %d is acknowledged",
			partition, stored.point, receipt.Decree, receipt.Ballot)
		return true
	}
	stored.sample.LostCount++
	if receipt.Decree < stored.loss.First || receipt.Decree > stored.loss.Last || !stored.report.HasReceipt(receipt.Ballot, receipt.Decree) {
		c.failf("P1: partition %d lost acknowledged decree %d outside the reported range %d to %d",
			partition, receipt.Decree, stored.loss.First, stored.loss.Last)
	}
	c.checkLossDetails(stored.loss, write)
	c.checkLostWrite(stored.loss.Token, write)
	return true
}

// isForeignBallot reports whether a rebuild of the metadata has lost the partition's records with ballot.
func (t *partitionTruth) isForeignBallot(ballot model.Ballot) bool {
	return !t.lineage.IsEmpty() && !t.lineage.ContainsBallot(ballot) || t.omittedBallots.Contains(ballot)
}

// markAbandonedDecisions follows a change of record. The clients' history shows whether an abandoned decision has taken effect.
func (c *Cluster) markAbandonedDecisions(record *model.Record) {
	truth := &c.checker.partitions[record.Partition]
	truth.lineage, truth.omittedBallots = c.GetState().Lineage, record.OmittedBallots
	for index := range truth.decisions {
		stored := &truth.decisions[index]
		isAbandoned := !c.GetState().Contains(stored.entry.revision) || truth.isForeignBallot(stored.fence)
		if isAbandoned && !stored.isAbandoned {
			// An assembler has committed the seal, which may include unacknowledged entries.
			settled := max(truth.highestAcknowledged, record.LastSeal().Position.Decree)
			maps.DeleteFunc(truth.committed, func(decree model.Decree, _ model.Digest) bool { return decree > settled })
		}
		stored.isAbandoned = isAbandoned
	}
	if record.IsSuspended() {
		c.checker.approvedKeys.absences = nil // Only unheard disks may know the approval that made a key absent.
	}
}

// checkLossDetails requires that the time window of loss has the lost write, and its key list too if that is complete.
func (c *Cluster) checkLossDetails(loss *metastate.StoredLoss, write *Call) {
	from, to := time.Duration(loss.FromTime-wallClockOrigin), time.Duration(loss.ToTime-wallClockOrigin)
	to += max(0, c.now-to) * model.MaxClockDriftPercent / 100 // Unlike Linux's, a simulated monotonic clock drifts from its own wall clock.
	if c.wallClocks.worst == history.ClocksCorrect && (write.answeredAt < from || write.sentAt > to) {
		c.failf("P1: partition %d lost decree %d, which was written from %v to %v, outside the reported window %v to %v",
			write.Partition, write.Response.Decree, write.sentAt, write.answeredAt, from, to)
	}
	if loss.HasAllKeys && !slices.ContainsFunc(loss.Keys, func(key []byte) bool { return string(key) == write.Key }) {
		c.failf("P1: partition %d lost decree %d of key %q, which the complete key list %q lacks",
			write.Partition, write.Response.Decree, write.Key, loss.Keys)
	}
}

// checkReceipt requires that no receipt repeats, even on another branch of the metadata log.
func (c *Cluster) checkReceipt(call *Call) {
	receipt := observedEntry{call.Partition, call.Response.Ballot, call.Response.Decree}
	if earlier := c.checker.receipts[receipt]; earlier != nil && receipt.decree != 0 {
		c.failf("the writes of %q and %q have the same receipt %+v", earlier.Key, call.Key, receipt)
	}
	c.checker.receipts[receipt] = call
}

func (c *Cluster) checkAcknowledgement(call *Call) {
	c.checkReceipt(call)
	truth := &c.checker.partitions[call.Partition]
	if !slices.ContainsFunc(truth.decisions, func(stored decision) bool { return c.isLostBy(call.Partition, stored, call) }) {
		truth.acknowledged = append(truth.acknowledged, call)
		truth.highestAcknowledged = max(truth.highestAcknowledged, call.Response.Decree)
	}
}

// checkRecords examines the changes of the entry that has just been committed.
func (c *Cluster) checkRecords() {
	kind, isRebuild := c.findRebuildKind()
	if isRebuild {
		c.checker.isRolledBack = false
		c.Coverage[fmt.Sprint("metadata rebuild, proven ", kind == model.LeadershipProvenRebuild)]++
	}
	for index, partition := range c.GetState().Partitions {
		record, truth := partition.Record, &c.checker.partitions[index]
		isNew := record.Epoch != truth.epoch && record.Revision == c.GetState().Applied
		if truth.epoch = record.Epoch; !isNew && !isRebuild {
			continue
		}
		c.markAbandonedDecisions(record)
		truth.diskProofs = append(truth.diskProofs, record.DiskProofs...)
		c.tracef("record p%d epoch %d ballot %d sealed=%v at %d, write set %v, copies %v, holders %d", index, record.Epoch, record.Ballot,
			record.Sealed, record.LastSeal().Position.Decree, record.WriteSet, describeCopies(record), len(record.LeaseHolders))
		if !record.Sealed && len(record.WriteSet) < 2 {
			c.failf("I1: partition %d is open with the write set %v", index, record.WriteSet)
		}
		if slices.ContainsFunc(record.Contradictions, func(found model.Contradiction) bool { return !c.isRefutedByMarks(found) }) {
			c.failf("partition %d was stopped inside the fault model: %+v", index, record.Contradictions)
		} else if len(record.Contradictions) > 0 {
			c.Coverage[MarkStopCoverage] = 1
		}
		for _, event := range partition.GetEvents() {
			if event.Epoch == record.Epoch && !isRebuild {
				c.checkEvent(record, &event)
			}
		}
		if slices.ContainsFunc(record.Seals, func(seal model.Seal) bool { return seal.Pruned != model.PrunedNone }) {
			c.Coverage["record with pruned seals"]++
		}
	}
}

func describeCopies(record *model.Record) (descriptions []string) {
	for _, holder := range record.Copies {
		descriptions = append(descriptions, fmt.Sprintf("n%d:%c", holder.Node, "-PBLARX"[holder.Role]))
	}
	return descriptions
}

func (c *Cluster) checkEvent(record *model.Record, event *metastate.Event) {
	c.tracef("  %s %+v", event.Reason, event.Evidence)
	if count := len(event.Evidence); count > 0 && event.Evidence[count-1].Node == model.ArchiveNode {
		c.Coverage[event.Kind.String()+" with the archive"]++
	}
	truth := &c.checker.partitions[record.Partition]
	stored := decision{fence: event.Ballot, point: event.Point.Decree, pointBallot: event.Point.Ballot, loss: event.Loss, storedAt: c.now, entry: c.confirmations.tip}
	switch event.Kind {
	case metastate.EventSeal:
		c.Coverage["rule "+event.Rule]++
		truth.safeKeys.approved = nil
		if !record.Sealed {
			c.Coverage["record that seals and opens"]++
		}
	case metastate.EventApproval:
		c.Coverage["approval "+event.Loss.Source]++
		truth.safeKeys.approved = truth.safeKeys.shownByToken[event.Loss.Token]
		approvals := report.NewReporter(c.meta.archive).GetHistory(record.Partition).Approvals
		stored.report = approvals[len(approvals)-1].Loss
		truth.reports = append(truth.reports, *stored.report)
		for _, block := range event.Loss.Blocks {
			truth.approvedRanges = append(truth.approvedRanges, block.Keys)
		}
		if len(event.Loss.Entries) > 0 {
			c.Coverage["approval of single entries"]++
		}
		if event.Loss.First == 0 {
			return
		}
		stored.sample = &LossSample{Source: event.Loss.Source, ReportedCount: int(event.Loss.Last + 1 - event.Loss.First)}
		c.checker.samples = append(c.checker.samples, stored.sample)
		c.Coverage["approved range that ends by "+event.Loss.Source]++
	default:
		c.Coverage["event "+event.Kind.String()]++
		return
	}
	truth.decisions = append(truth.decisions, stored)
	truth.acknowledged = slices.DeleteFunc(truth.acknowledged, func(write *Call) bool { return c.isLostBy(record.Partition, stored, write) })
	if stored.loss != nil {
		truth.committed, truth.highestAcknowledged = nil, 0
		for _, write := range truth.acknowledged {
			truth.highestAcknowledged = max(truth.highestAcknowledged, write.Response.Decree)
		}
	}
}

// checkReplicas compares every running replica with the committed record.
func (c *Cluster) checkReplicas() {
	defer c.checkApprovedKeys()
	if c.checker.isRolledBack {
		return
	}
	for index, partition := range c.GetState().Partitions {
		record, truth := partition.Record, &c.checker.partitions[index]
		server := record.FindServer()
		for _, node := range c.listMachines() {
			r := node.GetReplica(record.Partition)
			if truth.observeCopy(record, node.ID, r); r == nil {
				continue
			}
			truth.highestCommitted = max(truth.highestCommitted, r.GetProgress().Committed)
			role, grant := r.GetRole(), record.FindCopy(node.ID)
			isServer, isGranted := role == model.RolePrimary || role == model.RoleReader, grant != nil && grant.Run == node.run.id
			if isServer && server != nil && server.Run != 0 && server.Run != node.run.id && node.run.node.HasLease() {
				c.failf("P3: n%d serves partition %d under a lease, and the record names n%d", node.ID, index, server.Node)
			}
			isMember := isGranted && (grant.Role == model.RolePrimary || grant.Role == model.RoleBackup)
			if isMember && !record.Sealed && r.GetPrepared() < truth.highestAcknowledged {
				c.failf("I2: n%d is in the write set of partition %d with decree %d prepared, and %d is acknowledged",
					node.ID, index, r.GetPrepared(), truth.highestAcknowledged)
			}
			if role == model.RolePrimary && r.GetRecord().Ballot == record.Ballot && r.GetLastDecree() > record.DecreeLimit {
				c.failf("I4: partition %d has decree %d above its limit %d", index, r.GetLastDecree(), record.DecreeLimit)
			}
			if role != model.RoleNone && role != model.RoleRetired && r.GetRecord().Ballot == record.Ballot {
				c.checkCommitted(truth, node, record.Partition, r.GetCommitted())
			}
		}
	}
}

func (c *Cluster) checkCommitted(truth *partitionTruth, node *Node, partition model.PartitionID, committed model.Position) {
	if digest, known := truth.committed[committed.Decree]; known && digest != committed.Digest {
		c.failf("P6: n%d has committed another history than its peers at decree %d of partition %d", node.ID, committed.Decree, partition)
	} else if !known {
		if truth.committed == nil {
			truth.committed = make(map[model.Decree]model.Digest)
		}
		truth.committed[committed.Decree] = committed.Digest
		if r := node.GetReplica(partition); r.GetRecord().Sealed {
			c.addObservedEntries(partition, r.GetCommittedEntries()) // A seal can include entries that their primary never sent.
		}
	}
}
