package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// maxTrailingInstallCount bounds the decrees without a receipt that follow a partition's last write: a flush and its merges.
const maxTrailingInstallCount = 4

// LossComparison sums the approved reports, and what the clients' receipts show that they lost.
type LossComparison struct {
	ReportCount int `json:"reports"`
	// ImpactCounts counts the reports by triage.Impact.
	ImpactCounts map[string]int `json:"impacts"`
	// CertainCount, LikelyCount and BoundCount are decrees of the reports. LostCount is acknowledged writes.
	CertainCount int64 `json:"certainly_lost"`
	LikelyCount  int64 `json:"likely_lost"`
	BoundCount   int64 `json:"at_most_lost"`
	LostCount    int64 `json:"lost_receipts"`
	// MaxLostSeconds is the longest time from a partition's first lost receipt to its last.
	MaxLostSeconds float64 `json:"max_lost_seconds"`
	// Mismatches has the first disagreement of each report with the receipts.
	Mismatches []string `json:"mismatches"`
}

// lossComparer compares reports with one history.
type lossComparer struct {
	LossComparison
	// origin is the wall time at which the history's clock was 0.
	origin           time.Time
	isolationTimeout time.Duration
	keyMap           model.KeyMap
}

// partitionWrites is what the clients know of one partition.
type partitionWrites struct {
	// acknowledged is in decree order.
	acknowledged []*history.Operation
	// unknownCount counts the writes that may have a decree and have no receipt.
	unknownCount int
	finalValues  map[history.ValueID]bool
}

func (c *lossComparer) compareReports(approvals []api.Approval, operations []history.Operation) {
	c.ImpactCounts = map[string]int{}
	partitions := groupWrites(operations, c.keyMap)
	for _, approval := range approvals {
		loss := approval.Loss
		c.ReportCount++
		c.ImpactCounts[triage.ClassifyLoss(loss, approval.Evidence).String()]++
		c.CertainCount += loss.CountDecrees(loss.CommittedThrough)
		c.LikelyCount += loss.CountDecrees(loss.LikelyLastDecree)
		c.BoundCount += loss.CountDecrees(loss.LastDecree)
		writes := &partitions[approval.Partition]
		if err := cmp.Or(c.compareReceipts(&approval, writes), c.checkExcess(&approval, writes)); err != nil {
			c.Mismatches = append(c.Mismatches, fmt.Sprintf("the report of partition %d, for decrees %d to %d, %v",
				approval.Partition, loss.FirstDecree, loss.LastDecree, err))
		}
	}
}

func groupWrites(operations []history.Operation, keyMap model.KeyMap) []partitionWrites {
	partitions := make([]partitionWrites, keyMap.PartitionCount)
	for index := range operations {
		operation := &operations[index]
		switch writes := &partitions[keyMap.FindPartition([]byte(operation.Key))]; {
		case operation.Final && operation.Value != history.ValueID{}:
			if writes.finalValues == nil {
				writes.finalValues = map[history.ValueID]bool{}
			}
			writes.finalValues[operation.Value] = true
		case !operation.Kind.IsWrite() || operation.Outcome == history.Failed || operation.IsDuplicate():
		case operation.Receipt.Decree != 0:
			writes.acknowledged = append(writes.acknowledged, operation)
		default:
			writes.unknownCount++
		}
	}
	for _, writes := range partitions {
		slices.SortFunc(writes.acknowledged, func(a, b *history.Operation) int { return cmp.Compare(a.Receipt.Decree, b.Receipt.Decree) })
	}
	return partitions
}

// compareReceipts requires that the key lookup names exactly the receipts that the stored seal has removed, and that
// each lies in the time window.
func (c *lossComparer) compareReceipts(approval *api.Approval, writes *partitionWrites) (err error) {
	index, loss := triage.NewLossIndex(&api.Diagnosis{}, []api.Approval{*approval}), approval.Loss
	var firstLost *history.Operation
	for _, write := range writes.acknowledged {
		receipt := api.Point{Ballot: write.Receipt.Ballot, Decree: write.Receipt.Decree}
		isLost := approval.RecoveryPoint != nil && receipt.Ballot < approval.Ballot && receipt.Decree > approval.RecoveryPoint.Decree ||
			model.ContainsDecree(loss.DamagedDecrees, receipt.Decree)
		risk := index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key), Partition: approval.Partition, Receipt: &receipt})
		switch isReported := risk.Match == triage.MatchReceipt; {
		case isLost && !isReported:
			err = cmp.Or(err, fmt.Errorf("omits the lost %s", write))
		case isReported && (!isLost || writes.finalValues[write.Value]):
			err = cmp.Or(err, fmt.Errorf("includes the surviving %s", write))
		case isLost && (c.origin.Add(time.Duration(write.Return)).Before(loss.FromTime) || c.origin.Add(time.Duration(write.Call)).After(loss.ToTime)):
			err = cmp.Or(err, fmt.Errorf("has a time window without the lost %s", write))
		}
		if isLost {
			firstLost = cmp.Or(firstLost, write)
			c.LostCount++
			c.MaxLostSeconds = max(c.MaxLostSeconds, time.Duration(write.Return-firstLost.Return).Seconds())
		}
	}
	return err
}

// checkExcess requires that the report ends within two isolation timeouts of traffic, or the least lead for that traffic,
// of the last decree that was used, and calls no unused decree committed.
func (c *lossComparer) checkExcess(approval *api.Approval, writes *partitionWrites) error {
	loss := approval.Loss
	earlier := slices.DeleteFunc(slices.Clone(writes.acknowledged), func(write *history.Operation) bool {
		return write.Receipt.Ballot >= approval.Ballot
	})
	lastUsed := loss.BestCopy.Decree
	if len(earlier) > 0 {
		lastUsed = max(lastUsed, earlier[len(earlier)-1].Receipt.Decree)
	}
	lastUsed += model.Decree(writes.unknownCount + maxTrailingInstallCount)
	usedCount, minLead := lastUsed-c.findDecreeBeforeWindow(earlier), model.Decree(model.MinDecreeLead)
	if usedCount >= model.MinRateDecreeCount {
		minLead = max(minLead, c.boundProjectedLead(earlier, lastUsed))
	}
	switch maxLast := lastUsed + max(minLead, usedCount); {
	case loss.CommittedThrough > lastUsed:
		return fmt.Errorf("calls decree %d committed, and the clients can have used %d", loss.CommittedThrough, lastUsed)
	case loss.LastDecree > maxLast:
		return fmt.Errorf("is too wide: the partition's traffic justifies decree %d", maxLast)
	}
	return nil
}

// boundProjectedLead returns the highest lead that a primary can have projected from the acknowledged writes and the further
// decrees through lastUsed. Half of the decrees of each of its measurements lie between two of these writes, or after the last.
func (c *lossComparer) boundProjectedLead(writes []*history.Operation, lastUsed model.Decree) model.Decree {
	const stride = model.MinRateDecreeCount / 2
	if len(writes) <= stride || lastUsed >= writes[len(writes)-1].Receipt.Decree+stride {
		return model.MaxProjectedDecreeLead
	}
	var peakRate float64
	for index := stride; index < len(writes); index++ {
		first, last := writes[index-stride], writes[index]
		minDuration := max(time.Duration(last.Call-first.Return), time.Millisecond)
		peakRate = max(peakRate, 2*float64(last.Receipt.Decree-first.Receipt.Decree)/minDuration.Seconds())
	}
	return model.Decree(min(model.MaxProjectedDecreeLead, peakRate*2*c.isolationTimeout.Seconds()))
}

// findDecreeBeforeWindow returns the last decree before the traffic that the decree limit follows, or 0. A new primary
// inherits its limit, so the window starts over at each earlier ballot in it.
func (c *lossComparer) findDecreeBeforeWindow(writes []*history.Operation) model.Decree {
	var end *history.Operation
	for _, write := range slices.Backward(writes) {
		switch {
		case end == nil || write.Receipt.Ballot != end.Receipt.Ballot:
			end = write
		case time.Duration(end.Call-write.Return) > 2*c.isolationTimeout+c.isolationTimeout/4: // A lower limit takes time to store.
			return write.Receipt.Decree
		}
	}
	return 0
}

// compareLosses adds the comparison of the approved reports with operations to the report.
func (d *drill) compareLosses(operations []history.Operation) {
	cluster := d.cluster.Config
	comparer := &lossComparer{
		origin:           getHistoryOrigin(),
		isolationTimeout: cluster.Settings.IsolationTimeout, keyMap: cluster.GetKeyMap(),
	}
	comparer.compareReports(d.approvals, operations)
	d.report.Check.Resend = nil // Nobody sends a drill's writes again.
	if d.report.Losses = &comparer.LossComparison; len(comparer.Mismatches) > 0 {
		d.report.addFailure(fmt.Errorf("%d loss reports disagree with the receipts; %s", len(comparer.Mismatches), comparer.Mismatches[0]))
	}
}
