package triage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// ExplainRemedy returns the actions that may avoid the loss of partition, or "".
func ExplainRemedy(partition *api.PartitionDiagnosis) string {
	var down, unreliable, actions []string
	for _, name := range partition.WaitingFor {
		if slices.Contains(partition.Starting, name) {
			continue
		} else if !slices.Contains(partition.Running, name) {
			down = append(down, name)
		} else if !slices.Contains(partition.ReplacedDisks, name) {
			unreliable = append(unreliable, name)
		}
	}
	addAction := func(action string, names []string) {
		if len(names) > 0 {
			actions = append(actions, action+" "+strings.Join(names, " "))
		}
	}
	addAction("wait for the start of", partition.Starting)
	addAction("power on or repair", down)
	addAction("check the network and the disk of", unreliable)
	addAction("put back the former disk, if it still exists, of", partition.ReplacedDisks)
	return strings.Join(actions, ", or ")
}

// AdviseOnApproval tells whether waiting is better than approving the loss report of partition.
func AdviseOnApproval(partition *api.PartitionDiagnosis) string {
	donors := slices.DeleteFunc(listDonors(partition), func(name string) bool { return slices.Contains(partition.ReplacedDisks, name) })
	switch {
	case partition.RecoversAutomatically:
		return "wait: it recovers without an approval"
	case len(partition.Starting) > 0:
		return "wait for the start of " + strings.Join(partition.Starting, " and ")
	case partition.IsSuspended:
		return "start the nodes that the forced rebuild did not hear, and try `salvor meta rebuild` first"
	case isCoveredByArchive(partition):
		return "approve once `salvor archive verify` counts 0 damaged objects"
	case len(donors) > 0:
		return "wait for " + strings.Join(donors, " or ")
	case ClassifyLoss(partition.Loss, partition.Survivors) >= ImpactLikelyNone:
		return "approve if you cannot wait"
	case len(partition.ReplacedDisks) > 0:
		return "look for the former disk of " + strings.Join(partition.ReplacedDisks, " or ")
	case len(partition.Quarantined) > 0:
		return "export the quarantine of " + strings.Join(partition.Quarantined, " and ") + " first"
	default:
		return "approve unless a decommissioned disk or the archive can return"
	}
}

// isCoveredByArchive reports whether only damage to the archive can make the approval of partition lose a write.
func isCoveredByArchive(partition *api.PartitionDiagnosis) bool {
	loss := partition.Loss
	return loss != nil && loss.LastDecreeSource == recovery.SourceRemoteMark && loss.CountDecrees(loss.LastDecree) == 0 &&
		ClassifyLoss(loss, partition.Survivors) == ImpactUnverified && len(partition.Survivors) == 1 && partition.Survivors[0].Node == model.ArchiveName
}

// maxAdvisedDiskCount bounds the names in one line of advice.
const maxAdvisedDiskCount = 4

// AdviseOnWaiting tells which disks to keep and how many approvals likely cost nothing, or returns "".
func (s *Summary) AdviseOnWaiting() string {
	var sentences []string
	if count := len(s.KeptDisks); count > maxAdvisedDiskCount {
		sentences = append(sentences, fmt.Sprintf("Wait for %d nodes, and keep their disks.", count))
	} else if count > 0 {
		sentences = append(sentences, fmt.Sprintf("Wait for %s, and keep the disks.", strings.Join(s.KeptDisks, " ")))
	}
	if count := len(s.Starting); count > maxAdvisedDiskCount {
		sentences = append(sentences, fmt.Sprintf("Starting, and not in service yet: %d nodes.", count))
	} else if count > 0 {
		sentences = append(sentences, fmt.Sprintf("Starting, and not in service yet: %s.", strings.Join(s.Starting, " ")))
	}
	if s.AutomaticCount > 0 {
		sentences = append(sentences, fmt.Sprintf("Partitions that will recover without an approval: %d.", s.AutomaticCount))
	}
	if s.LikelyLosslessCount > 0 {
		sentences = append(sentences, fmt.Sprintf("Approvals that likely lose nothing: %d.", s.LikelyLosslessCount))
	}
	if s.ArchivedCount > 0 {
		sentences = append(sentences, fmt.Sprintf("Approvals that lose nothing if `salvor archive verify` counts 0 damaged objects: %d.", s.ArchivedCount))
	}
	return strings.Join(sentences, " ")
}
