package triage

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
)

const (
	// keysPerLostBlock is typical for values of 256 bytes.
	keysPerLostBlock = 30
	// minTraffic is the lead of an idle partition's decree limit.
	minTraffic = 64
)

// Exposure estimates the data that approvals would lose.
type Exposure struct {
	// OnlyCopyCount counts the partitions that would restart empty.
	OnlyCopyCount int   `json:"only_copies"`
	WriteCount    int64 `json:"saves_writes"`
}

// Compare orders by WriteCount, which includes every write of a partition that would restart empty.
func (e Exposure) Compare(other Exposure) int {
	return cmp.Or(cmp.Compare(e.WriteCount, other.WriteCount), cmp.Compare(e.OnlyCopyCount, other.OnlyCopyCount))
}

func (e *Exposure) addMultiple(other Exposure, factor int) {
	e.OnlyCopyCount += factor * other.OnlyCopyCount
	e.WriteCount += int64(factor) * other.WriteCount
}

func estimateExposure(partition *api.PartitionDiagnosis) (exposure Exposure) {
	loss := partition.Loss
	if loss == nil {
		return Exposure{WriteCount: keysPerLostBlock * int64(len(partition.PendingBlocks))}
	}
	impact := ClassifyLoss(loss, partition.Survivors)
	if impact == ImpactRestartsEmpty {
		exposure.OnlyCopyCount = 1
	}
	if impact < ImpactLikelyNone {
		count, isKnown := CountLikelyWrites(loss)
		if !isKnown {
			count = minTraffic
		}
		exposure.WriteCount = count + keysPerLostBlock*int64(len(loss.KeyRanges))
	}
	return exposure
}

// listDonors returns the nodes of WaitingFor, or else the former copies, that may hold data which an approval would lose.
// A mark holder has none.
func listDonors(partition *api.PartitionDiagnosis) []string {
	if partition.Loss == nil && len(partition.PendingBlocks) > 0 {
		return slices.Clone(partition.WaitingFor)
	} else if partition.Loss == nil || ClassifyLoss(partition.Loss, partition.Survivors) >= ImpactLikelyNone {
		return nil
	}
	hasWitness := slices.ContainsFunc(partition.Survivors, func(survivor api.Survivor) bool { return survivor.Witness })
	if !hasWitness && len(partition.WaitingFor) == 0 {
		return slices.Clone(partition.FormerCopies)
	}
	return slices.DeleteFunc(slices.Clone(partition.WaitingFor), func(name string) bool {
		return hasWitness && slices.ContainsFunc(partition.MarkProofs, func(nodes []string) bool { return slices.Contains(nodes, name) })
	})
}

// estimateTraffic returns the lead of the decree limit, which follows the partition's recent write rate. loss may be nil.
func estimateTraffic(loss *api.Loss) int64 {
	if loss != nil && loss.LastDecreeSource == recovery.SourceRemoteMark {
		return max(minTraffic, int64(loss.DecreeLimit)-int64(loss.LastDecree))
	}
	if loss == nil || loss.LastDecreeSource != recovery.SourceDecreeLimit || loss.LastDecree >= loss.FirstDecree+minRebuiltDecreeCount {
		return minTraffic
	}
	return max(minTraffic, int64(loss.LastDecree)-int64(loss.LikelyLastDecree))
}
