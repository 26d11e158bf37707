// Package triage condenses the metadata leader's answers for an operator: partitions by cause, the order in
// which to power on nodes and racks, and an incident's timeline.
package triage

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Summary is a diagnosis of the whole cluster, condensed.
type Summary struct {
	// Causes is ordered by severity.
	Causes []CauseCount `json:"causes"`
	// ProvenCount counts the listed partitions that risk no loss, and BlockedCount the others.
	ProvenCount  int `json:"proven"`
	BlockedCount int `json:"blocked"`
	// SupersededCount counts those with MayHaveContinued, which need no node of a plan. The two counts above omit them.
	SupersededCount int `json:"may_be_superseded,omitempty"`
	// NeedsRecover is set if the proven partitions wait for `salvor recover`.
	NeedsRecover bool `json:"needs_recover"`
	// Nodes and Racks are alternative plans. Both assume that every node that is down lost power.
	Nodes []Step `json:"power_on_nodes"`
	Racks []Step `json:"power_on_racks"`
	// KeptDisks names each node that is down, or runs with another disk, and may hold data that an approval would lose.
	KeptDisks []string `json:"keep_disks"`
	// Starting names each awaited node that is starting.
	Starting []string `json:"starting,omitempty"`
	// AutomaticCount counts the reports with RecoversAutomatically. The next two counts omit them.
	AutomaticCount int `json:"recover_automatically,omitempty"`
	// LikelyLosslessCount counts the reports of ImpactLikelyNone and ImpactAlreadyLost.
	LikelyLosslessCount int `json:"likely_lossless"`
	// ArchivedCount counts the reports of which marks show the unverified archive to have every acknowledged write.
	ArchivedCount int `json:"lossless_if_archive_is_intact"`
	// UnprovableCount counts the blocked partitions that remain after either plan, and UnprovableExample is one.
	UnprovableCount   int                `json:"unprovable"`
	UnprovableExample *model.PartitionID `json:"unprovable_example"`
	// Unresponsive names the live nodes that sent no evidence in time.
	Unresponsive []string `json:"unresponsive"`
	// Unverified sums the loss reports whose tables are not verified.
	Unverified VerificationProgress `json:"unverified"`
	// Waits is that of the status.
	Waits []api.PendingWait `json:"waits"`
	// ArchiveError is the condition of one node that cannot read the archive, or empty.
	ArchiveError string `json:"archive_error,omitempty"`
	// CopyObstacle is a condition that can keep a proven partition from copying its data, or empty.
	CopyObstacle string `json:"copy_obstacle,omitempty"`
	// Provisional is that of the diagnosis.
	Provisional bool `json:"provisional"`
	// LacksQuorum is also set for the diagnosis of a leader that can commit nothing.
	LacksQuorum bool `json:"-"`
}

// CauseCount counts the partitions of one cause.
type CauseCount struct {
	Cause
	Count   int               `json:"count"`
	Example model.PartitionID `json:"example"`
}

func (s *Summary) hasCause(cause Cause) bool {
	return slices.ContainsFunc(s.Causes, func(counted CauseCount) bool { return counted.Cause == cause })
}

// NeedsRestore reports whether the partitions wait for `salvor restore`.
func (s *Summary) NeedsRestore() bool { return s.hasCause(causeAwaitsRestore) }

// NeedsResume reports whether a partition waits for `salvor rebuild resume`.
func (s *Summary) NeedsResume() bool { return s.hasCause(causeAwaitsResume) }

// NeedsRepair reports whether a local error keeps a proven partition dead.
func (s *Summary) NeedsRepair() bool { return s.hasCause(causeLocalError) }

// MayNeedRebuild reports whether a repeated `salvor meta rebuild` may prove a partition.
func (s *Summary) MayNeedRebuild() bool { return s.hasCause(causeSuspended) }

// Summarize condenses diagnosis. nodes supplies the racks, and the live nodes, which no plan names.
func Summarize(diagnosis *api.Diagnosis, nodes []api.NodeStatus, isRecoveryManual bool) *Summary {
	racks, isAlive := map[string]string{}, map[string]bool{}
	for _, node := range nodes {
		racks[node.Name], isAlive[node.Name] = node.Rack, node.Alive
	}
	summary := &Summary{Unresponsive: diagnosis.Unresponsive, Provisional: diagnosis.Provisional, LacksQuorum: diagnosis.LacksQuorum()}
	if index := slices.IndexFunc(diagnosis.Conditions, func(c api.Condition) bool { return c.Kind == api.ConditionArchiveUnreadable }); index >= 0 {
		summary.ArchiveError = diagnosis.Conditions[index].String()
	}
	if index := slices.IndexFunc(diagnosis.Conditions, func(c api.Condition) bool {
		return c.Kind == api.ConditionDisksFull || c.Kind == api.ConditionRebuildHindered
	}); index >= 0 {
		summary.CopyObstacle = diagnosis.Conditions[index].String()
	}
	for _, cause := range causesBySeverity {
		summary.Causes = append(summary.Causes, CauseCount{Cause: cause})
	}
	var requirements []requirement
	for index := range diagnosis.Partitions {
		partition := &diagnosis.Partitions[index]
		summary.Unverified.AddReport(partition.Loss)
		cause, requiredCount := classifyPartition(partition, isRecoveryManual)
		if len(partition.MayHaveContinued) > 0 && requiredCount == 0 {
			cause = causeSuperseded
		} else if summary.LacksQuorum && requiredCount == 0 {
			cause = causeAwaitsQuorum
		} else if requiredCount == 0 && IsBlockedByLocalErrors(diagnosis, partition.Survivors) {
			cause = causeLocalError
		}
		summary.Starting = append(summary.Starting, partition.Starting...)
		counted := &summary.Causes[slices.Index(causesBySeverity, cause)]
		counted.Count++
		if counted.Count == 1 {
			counted.Example = partition.ID
		}
		if cause == causeSuperseded {
			summary.SupersededCount++
			summary.KeptDisks = append(summary.KeptDisks, partition.MayHaveContinued...)
			continue
		} else if requiredCount == 0 {
			summary.ProvenCount++
			continue
		}
		summary.BlockedCount++
		if cause != causeApproved && len(partition.WaitingFor)-len(partition.ReplacedDisks) < requiredCount && len(partition.MarkProofs) == 0 {
			summary.UnprovableCount++
			if summary.UnprovableCount == 1 {
				summary.UnprovableExample = &partition.ID
			}
		}
		down := slices.DeleteFunc(slices.Clone(partition.WaitingFor), func(name string) bool { return isAlive[name] })
		if cause != causeLostBlock && cause != causeApproved { // A live node that has not supplied a block does not replace one that is down.
			requiredCount -= len(partition.WaitingFor) - len(down)
		}
		donors := listDonors(partition)
		summary.KeptDisks = append(summary.KeptDisks, donors...)
		if partition.RecoversAutomatically {
			summary.AutomaticCount++
		} else if partition.Loss != nil && ClassifyLoss(partition.Loss, partition.Survivors) >= ImpactLikelyNone {
			summary.LikelyLosslessCount++
		} else if isCoveredByArchive(partition) {
			summary.ArchivedCount++
		}
		requirements = append(requirements, requirement{
			nodes: down, requiredCount: requiredCount, alternatives: partition.MarkProofs, traffic: estimateTraffic(partition.Loss),
			exposure: estimateExposure(partition), donors: slices.DeleteFunc(donors, func(name string) bool { return isAlive[name] }),
		})
	}
	slices.SortFunc(summary.Starting, CompareNames)
	summary.Starting = slices.Compact(summary.Starting)
	slices.SortFunc(summary.KeptDisks, CompareNames)
	summary.KeptDisks = append([]string{}, slices.Compact(summary.KeptDisks)...)
	summary.Causes = slices.DeleteFunc(summary.Causes, func(counted CauseCount) bool { return counted.Count == 0 })
	summary.NeedsRecover = isRecoveryManual && summary.ProvenCount > 0
	summary.Nodes = planPowerOn(requirements, func(node string) string { return node })
	summary.Racks = planPowerOn(requirements, func(node string) string { return racks[node] })
	return summary
}
