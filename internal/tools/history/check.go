package history

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Options configures Check.
type Options struct {
	// Losses lists the reports whose losses are tolerated. It requires KeyMap.
	Losses []Loss
	KeyMap model.KeyMap
	// ReplayCounts has, by key, the number of lost writes that a replay has applied. Only that brings a lost write back.
	ReplayCounts map[string]int
	// ReplayedDecrees has, by key, the lost transactions that a replay has put back. The final reads must have them.
	ReplayedDecrees map[string]map[model.Decree]bool
	// Timeout makes the keys whose check has not begun by then inconclusive. With 0 there is no timeout,
	// and the result depends only on the arguments.
	Timeout time.Duration
	// RequiresFinalReads makes each unverified key inconclusive.
	RequiresFinalReads bool
	// Clocks and ExpiryTolerance bound the time of an expiry. The default tolerance is one second.
	Clocks          Clocks
	ExpiryTolerance time.Duration
	// Lineage is the cluster's present one. Without it, an open report tolerates no loss outside its decrees.
	Lineage *api.Lineage
}

// Check tests operations for lost acknowledged writes, values without an applied put, duplicate receipts,
// per-key linearizability and the order of writes that ended UNKNOWN. It does not modify operations.
func Check(operations []Operation, options Options) *Result {
	deadline := time.Now().Add(options.Timeout)
	result := &Result{OperationCount: len(operations), Violations: []Finding{}, Inconclusive: []Finding{}, Resend: []Resend{}}
	operationsByKey, writers := map[string][]*Operation{}, map[uint64]bool{}
	for index := range operations {
		operation := &operations[index]
		if !operation.Kind.IsWrite() && operation.Outcome != OK && !operation.Final {
			continue
		}
		operationsByKey[operation.Key] = append(operationsByKey[operation.Key], operation)
		if operation.Kind == Put || operation.Kind == Scan {
			writers[operation.Value.Writer] = true
		}
		if operation.isAcknowledgedWrite() {
			result.AcknowledgedWriteCount++
		} else if operation.Kind.IsWrite() && operation.isUndetermined() {
			result.UnknownWriteCount++
		}
	}
	losses := indexLosses(operations, options.Losses, options.Lineage)
	keys := slices.Sorted(maps.Keys(operationsByKey))
	keyResults := make([]keyResult, len(keys))
	runOnWorkers(len(keys), func(index int) {
		check := keyCheck{key: keys[index], operations: operationsByKey[keys[index]], writers: writers, replayCount: options.ReplayCounts[keys[index]]}
		check.replayedDecrees = options.ReplayedDecrees[check.key]
		if options.Timeout != 0 && time.Now().After(deadline) {
			keyResults[index].finding = newFinding(CheckTimeout, check.operations[0])
			return
		}
		if len(losses) > 0 {
			check.losses = losses[options.KeyMap.FindPartition([]byte(check.key))]
		}
		last := check.operations[len(check.operations)-1] // checkKey may remove every operation.
		result := check.checkKey(keyModel{options.Clocks, cmp.Or(options.ExpiryTolerance, defaultExpiryTolerance)})
		if options.RequiresFinalReads && result.isUnverified && result.finding == nil {
			result.finding = newFinding(NoFinalRead, last)
		}
		keyResults[index] = result
	})
	for index := range keyResults {
		result.addKeyResult(&keyResults[index])
	}
	for _, finding := range findDuplicateReceipts(operations, losses) {
		result.addFinding(finding)
	}
	switch {
	case result.ViolationCount > 0:
		result.Verdict = VerdictFailed
	case result.InconclusiveKeyCount > 0:
		result.Verdict = VerdictInconclusive
	default:
		result.Verdict = VerdictPassed
	}
	return result
}

// runOnWorkers calls task once for each index below count. A task is too short for a goroutine of its own, which
// errgroup would start.
func runOnWorkers(count int, task func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				task(index)
			}
		})
	}
	group.Wait()
}

// findDuplicateReceipts ignores ballots: a partition commits one write per decree, under any primary. Only the
// decrees of a reported contradiction may have been used again, and only by a higher ballot.
func findDuplicateReceipts(operations []Operation, losses map[model.PartitionID]partitionLosses) []*Finding {
	writesByPartition := map[model.PartitionID][]*Operation{}
	for index := range operations {
		if write := &operations[index]; write.isAcknowledgedWrite() && write.hasReceipt() && !write.IsDuplicate() {
			writesByPartition[write.Receipt.Partition] = append(writesByPartition[write.Receipt.Partition], write)
		}
	}
	var findings []*Finding
	for _, partition := range slices.Sorted(maps.Keys(writesByPartition)) {
		writes := writesByPartition[partition]
		slices.SortFunc(writes, func(a, b *Operation) int {
			return cmp.Or(cmp.Compare(a.Receipt.Decree, b.Receipt.Decree), cmp.Compare(a.Receipt.Ballot, b.Receipt.Ballot))
		})
		for index, write := range writes[1:] {
			earlier := writes[index]
			if write.Receipt == earlier.Receipt || write.Receipt.Decree == earlier.Receipt.Decree && !losses[partition].isContradicted(earlier) {
				findings = append(findings, newFinding(DuplicateReceipt, earlier, write))
			}
		}
	}
	return findings
}
