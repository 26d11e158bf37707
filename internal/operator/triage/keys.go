package triage

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Match is the part of a loss report that covers a key. A higher one is more specific.
type Match uint8

// Matches.
const (
	MatchNone Match = iota
	// MatchUnverified: the partition's tables have not been read, so the key may be in a bad block.
	MatchUnverified
	// MatchPartition: any write of the key within the time window may be lost.
	MatchPartition
	// MatchKeyRange: the key needs a lost block, whenever it was written.
	MatchKeyRange
	// MatchKey: the report names the key.
	MatchKey
	// MatchReceipt: the approval loses exactly this write.
	MatchReceipt
)

// String returns the match's name in operator output.
func (m Match) String() string {
	return [...]string{"", "unverified", "partition", "key_range", "key", "receipt"}[m]
}

// MarshalText implements encoding.TextMarshaler.
func (m Match) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// KeyRisk answers a KeyQuery.
type KeyRisk struct {
	KeyQuery
	AtRisk bool  `json:"at_risk"`
	Match  Match `json:"match,omitzero"`
	// FromTime and ToTime span the time windows of the matching reports. A zero time is unknown.
	FromTime time.Time `json:"from_time,omitzero"`
	ToTime   time.Time `json:"to_time,omitzero"`
	// Approved is set once one of those reports has been approved. Until then the missing nodes can avert the loss.
	Approved bool `json:"approved,omitempty"`
	// PrecedesRestore is set if the restore of this cluster from an archive lacks the write, or may lack one of the key.
	PrecedesRestore bool `json:"precedes_restore,omitempty"`
	// IsVoid is set if a recovery without an approval has ended the history before the write.
	IsVoid bool `json:"void,omitempty"`
	// IsUnexamined is set if the diagnosis lacks the evidence of the partition's server.
	IsUnexamined bool `json:"-"`
}

// indexedLoss is a loss report with sorted Keys.
type indexedLoss struct {
	api.Loss
	isApproved bool
	// missing, if it is set, replaces the report's decrees, keys and key ranges.
	missing *api.MissingReports
	// restored, if it is set, does the same.
	restored *api.RestoredHistory
	// seal, if it is set, does the same.
	seal *api.ProvenSeal
	// isUnexamined is set if there is no report, and every key matches.
	isUnexamined bool
}

// LossIndex holds the pending and the approved loss reports of each partition.
type LossIndex map[model.PartitionID][]indexedLoss

// minRebuiltDecreeCount is below the width of each report of a record that `meta rebuild` has restored.
const minRebuiltDecreeCount = 1 << 39

// NewLossIndex indexes the reports of diagnosis and of approvals.
func NewLossIndex(diagnosis *api.Diagnosis, approvals []api.Approval) LossIndex {
	index := LossIndex{}
	for _, partition := range diagnosis.Partitions {
		if partition.Loss == nil {
			continue
		}
		loss := *partition.Loss
		if diagnosis.Provisional && loss.LastDecreeSource == recovery.SourceDecreeLimit {
			loss.LastDecree, loss.HasAllKeys = math.MaxUint64, false // A member that is down may have a higher limit.
		}
		if loss.LastDecreeSource == recovery.SourceDecreeLimit && loss.LastBallot == 0 && loss.LastDecree >= loss.FirstDecree+minRebuiltDecreeCount {
			loss.LastDecree = math.MaxUint64 // An earlier rebuild that no heard node has seen may have continued above the limit.
		}
		index[partition.ID] = append(index[partition.ID], indexedLoss{Loss: loss})
		if partition.MayOmitLosses {
			index[partition.ID] = append(index[partition.ID], indexedLoss{missing: &api.MissingReports{LastDecree: math.MaxUint64}})
		}
	}
	for _, partition := range diagnosis.Unverified {
		tables := &api.TableVerification{State: string(recovery.TablesVerifying)}
		index[partition] = append(index[partition], indexedLoss{Loss: api.Loss{Tables: tables}})
	}
	for _, approval := range approvals {
		loss := *approval.Loss
		if len(approval.EndedRanges) > 0 && isKnownIntact(diagnosis, approval.Partition) {
			loss.KeyRanges = omitBlocks(loss.KeyRanges, approval.EndedRanges)
		}
		index[approval.Partition] = append(index[approval.Partition], indexedLoss{Loss: loss, isApproved: true})
	}
	return index
}

// isKnownIntact reports whether partition serves, has been read, and has no lost block, which may be approved.
func isKnownIntact(diagnosis *api.Diagnosis, partition model.PartitionID) bool {
	return len(diagnosis.ListUnreadPartitions([]model.PartitionID{partition})) == 0 &&
		!slices.ContainsFunc(diagnosis.Partitions, func(listed api.PartitionDiagnosis) bool { return listed.ID == partition })
}

// omitBlocks returns the ranges whose blocks omitted lacks.
func omitBlocks(ranges, omitted []api.KeyRange) []api.KeyRange {
	type blockID struct {
		file  string
		index int64
	}
	isOmitted := map[blockID]bool{}
	for _, keys := range omitted {
		isOmitted[blockID{keys.File, keys.Block}] = true
	}
	return slices.DeleteFunc(slices.Clone(ranges), func(keys api.KeyRange) bool { return isOmitted[blockID{keys.File, keys.Block}] })
}

// AddMissingReports puts every write at risk that the reports may have covered.
func (x LossIndex) AddMissingReports(missing api.MissingReports) {
	loss := indexedLoss{Loss: api.Loss{ToTime: missing.Before}, isApproved: true, missing: &missing}
	x[missing.Partition] = append(x[missing.Partition], loss)
}

// AddProvenSeals puts each write at risk whose receipt one of seals voids. Only a fault outside the fault model loses such a write.
func (x LossIndex) AddProvenSeals(seals []api.ProvenSeal) {
	for index := range seals {
		x[seals[index].Partition] = append(x[seals[index].Partition], indexedLoss{seal: &seals[index]})
	}
}

// AddRestoredHistory puts every write of the source cluster at risk that restored does not keep.
func (x LossIndex) AddRestoredHistory(restored api.RestoredHistory) {
	loss := indexedLoss{Loss: api.Loss{ToTime: restored.Time}, isApproved: true, restored: &restored}
	x[restored.Partition] = append(x[restored.Partition], loss)
}

// AddUnexaminedPartitions puts every key at risk in those of partitions that diagnosis may have omitted because their server
// was unresponsive, or has examined with incomplete evidence. partitions is newer than diagnosis, so the server may have
// ended or been replaced since.
func (x LossIndex) AddUnexaminedPartitions(diagnosis *api.Diagnosis, partitions []api.Partition) {
	isUnresponsive := func(survivor api.Survivor) bool { return slices.Contains(diagnosis.Unresponsive, survivor.Node) }
	isDiagnosed := map[model.PartitionID]bool{}
	for index := range diagnosis.Partitions {
		diagnosed := &diagnosis.Partitions[index]
		isDiagnosed[diagnosed.ID] = true
		if slices.ContainsFunc(diagnosed.Survivors, isUnresponsive) || len(diagnosed.MayHaveContinued) > 0 {
			x[diagnosed.ID] = append(x[diagnosed.ID], indexedLoss{isUnexamined: true})
		}
	}
	for _, partition := range partitions {
		hasUnresponsiveServer := partition.Primary != nil && slices.Contains(diagnosis.Unresponsive, *partition.Primary)
		if hasUnresponsiveServer || !isDiagnosed[partition.ID] && (partition.Damaged || partition.Primary == nil) {
			x[partition.ID] = append(x[partition.ID], indexedLoss{isUnexamined: true})
		}
	}
}

// AssessKey tells whether, and when, a write of the key may be lost.
func (x LossIndex) AssessKey(query KeyQuery) KeyRisk {
	risk, losses := KeyRisk{KeyQuery: query}, x[query.Partition]
	for index := range losses {
		loss := &losses[index]
		match, fromTime := loss.matchDecrees(&query), loss.FromTime
		isInLostBlock := loss.IsInLostBlock(query.Key)
		if isInLostBlock {
			match = max(match, MatchKeyRange)
		}
		if loss.HasUnverifiedTables() {
			match, fromTime = max(match, MatchUnverified), time.Time{}
		}
		if match == MatchNone {
			continue
		}
		if isInLostBlock || fromTime.Unix() <= 0 {
			fromTime = time.Time{}
		}
		if !risk.AtRisk || fromTime.Before(risk.FromTime) {
			risk.FromTime = fromTime
		}
		if loss.ToTime.After(risk.ToTime) {
			risk.ToTime = loss.ToTime
		}
		risk.IsVoid = risk.IsVoid || loss.seal != nil
		risk.IsUnexamined = risk.IsUnexamined || loss.isUnexamined
		risk.PrecedesRestore = risk.PrecedesRestore || loss.restored != nil
		risk.AtRisk, risk.Match, risk.Approved = true, max(risk.Match, match), risk.Approved || loss.isApproved
	}
	return risk
}

// matchDecrees tells how the decrees at risk cover query.
func (l *indexedLoss) matchDecrees(query *KeyQuery) Match {
	if l.isUnexamined {
		return MatchPartition
	}
	if l.seal != nil {
		if query.Receipt != nil && query.Receipt.Ballot < l.seal.Fence && query.Receipt.Decree > l.seal.Decree {
			return MatchReceipt
		}
		return MatchNone
	}
	if l.restored != nil {
		return matchRestoredHistory(l.restored, query.Receipt)
	}
	if l.missing != nil && (query.Receipt == nil || l.missing.HasBlocks || query.Receipt.Decree <= l.missing.LastDecree) {
		return MatchPartition
	}
	if query.Receipt != nil {
		if l.HasReceipt(query.Receipt.Ballot, query.Receipt.Decree) {
			return MatchReceipt
		}
		return MatchNone
	}
	switch _, isListed := slices.BinarySearchFunc(l.Keys, query.Key, func(a, b api.Text) int { return bytes.Compare(a, b) }); {
	case isListed:
		return MatchKey
	case l.HasAllKeys || l.LastDecree == 0:
		return MatchNone
	default:
		return MatchPartition
	}
}

// matchRestoredHistory tells whether the restore lacks the write with receipt, which may be nil.
func matchRestoredHistory(history *api.RestoredHistory, receipt *api.Point) Match {
	if receipt == nil {
		return MatchPartition
	}
	if history.IsOwnBallot(receipt.Ballot) {
		return MatchNone
	}
	index := slices.IndexFunc(history.Seals, func(seal api.RestoredSeal) bool { return seal.Fence > receipt.Ballot })
	if index < 0 || receipt.Ballot >= history.FirstBallot {
		return MatchReceipt
	}
	switch seal := history.Seals[index]; {
	case receipt.Decree > seal.Decree || receipt.Ballot > seal.Ballot || model.ContainsDecree(history.LostDecrees, receipt.Decree):
		return MatchReceipt
	case seal.HasPrunedApprovals && receipt.Ballot < seal.Ballot || receipt.Decree <= history.UncertainThrough:
		return MatchPartition
	case len(history.SourceBallots) > 0 && !history.SourceBallots.Contains(receipt.Ballot) && receipt.Ballot != seal.Ballot:
		return MatchPartition // The ballots of another branch or restore lie between those of the history.
	default:
		return MatchNone
	}
}
