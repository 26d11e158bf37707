package promises

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newValidRecord has one partition, in which decree 3 is lost with an approval.
func newValidRecord() *record {
	start := time.Unix(1000, 0)
	r := &record{Start: start, PartitionCount: 1}
	for index, op := range []operation{
		{Command: "PUT", Value: "a", Receipt: &receipt{0, 1, 1}},
		{Command: "PUT", Value: "b", Receipt: &receipt{0, 1, 2}},
		{Command: "GET", Value: "b"},
		{Command: "PUT", Value: "c", Receipt: &receipt{0, 1, 3}},
		{Command: "GET", Value: "c"},
		{Command: "PUT", Value: "d", Outcome: refused, Error: "UNAVAILABLE partition 0"},
		{Command: "GET", Value: "b"},
		{Command: "PUT", Value: "e", Receipt: &receipt{0, 2, 101}},
		{Command: "SET", Value: "f", Outcome: unknown, Error: "UNKNOWN timeout"},
		{Command: "GET", Value: "e"},
		{Command: "GET", Value: "f"},
		{Command: "DEL"},
		{Command: "GET"},
	} {
		op.Key, op.Node, op.Pipeline = "key", "n0", int64(index)
		op.Call, op.Return = time.Duration(10*index+1), time.Duration(10*index+5)
		if op.Outcome == "" {
			op.Outcome = succeeded
		}
		r.Operations = append(r.Operations, op)
	}
	r.Approvals = []approval{{Call: 57, Return: 59, Loss: lossReport{
		BestCopy: position{1, 2}, FirstDecree: 3, LastDecree: 100, FromTime: start.Add(15), ToTime: start.Add(57),
	}}}
	r.Seals = []seal{{Epoch: 1, Time: 28, Point: position{1, 2}}, {Epoch: 1, Time: 28, Point: position{1, 2}}}
	r.Windows = []refusalWindow{{From: 50, To: 57}}
	r.SingleFaults = []nodeFault{{"n0", 80, 90}}
	r.LoggedWrites = []loggedWrite{{receipt{0, 2, 101}, "n0", "key", "e"}, {receipt{0, 2, 101}, "n1", "key", "e"}}
	return r
}

func TestCheckerAcceptsValidRecord(t *testing.T) {
	require.Empty(t, checkRecord(newValidRecord()))
}

func TestCheckerAcceptsLateWriteWithoutReply(t *testing.T) {
	for _, index := range []int{8, 11} { // A SET and a DEL.
		r := newValidRecord()
		op := &r.Operations[index]
		op.Call, op.Return, op.Outcome, op.Error = 66, 69, unknown, connectionError
		require.Empty(t, checkRecord(r), op.Command)
	}
}

func TestCheckerRejectsDoctoredRecords(t *testing.T) {
	for _, test := range []struct {
		name, expectedKind string
		modify             func(r *record, operations []operation)
	}{
		{"loss without an approval", "not_linearizable", func(r *record, _ []operation) { r.Approvals = nil }},
		{"loss below the range", "not_linearizable", func(_ *record, o []operation) { o[6].Value = "a" }},
		{"stale read before the approval", "not_linearizable", func(_ *record, o []operation) { o[4].Value = "b" }},
		{"absent key", "not_linearizable", func(_ *record, o []operation) { o[2].Value = "" }},
		{"deleted value returns", "not_linearizable", func(_ *record, o []operation) { o[12].Value = "f" }},
		{"lost value returns", "discarded_write_served", func(_ *record, o []operation) { o[6].Value = "c" }},
		{"refused write is read", "refused_write_applied", func(_ *record, o []operation) { o[6].Value = "d" }},
		{"unwritten value", "phantom_value", func(_ *record, o []operation) { o[2].Value = "z" }},
		{"read before the write", "phantom_value", func(_ *record, o []operation) { o[2].Value = "e" }},
		{"undocumented prefix", "unexpected_reply", func(_ *record, o []operation) { o[5].Error = "MOVED 1" }},
		{"receipt of another partition", "wrong_partition", func(_ *record, o []operation) { o[0].Receipt.Partition = 1 }},
		{"one decree twice", "duplicate_receipt", func(_ *record, o []operation) { o[1].Receipt.Decree = 1 }},
		{"former primary acknowledges", "ballot_regression", func(_ *record, o []operation) { o[0].Receipt.Ballot = 2 }},
		{"decrees against real time", "receipt_order", func(_ *record, o []operation) { o[0].Receipt.Decree = 4 }},
		{"reads against decrees", "decree_order", func(_ *record, o []operation) { o[0].Return, o[2].Value = 15, "a" }},
		{"decree inside the lost range", "decree_reused_after_approval", func(_ *record, o []operation) { o[7].Receipt.Decree = 4 }},
		{"range too short", "write_outside_loss_range", func(r *record, _ []operation) { r.Approvals[0].Loss.FirstDecree = 4 }},
		{"time window too short", "write_outside_loss_time", func(r *record, _ []operation) { r.Approvals[0].Loss.ToTime = r.Start }},
		{"rerun decides differently", "seal_changed", func(r *record, _ []operation) { r.Seals[1].Point.Decree = 3 }},
		{"seal too low", "seal_below_acknowledged_write", func(r *record, _ []operation) { r.Seals[0].Time = 40 }},
		{"dead partition serves", "served_without_proof", func(r *record, _ []operation) { r.Windows[0].From = 40 }},
		{"key of an approved block returns", "approved_key_returned", func(r *record, _ []operation) {
			r.AbsentKeys = map[string]time.Duration{"key": 59}
		}},
		{"unknown write overwrites a later write", "unknown_write_applied_late", func(_ *record, o []operation) {
			o[8].Call, o[8].Return = 66, 69
		}},
		{"unknown write overwrites a later write that was read", "unknown_write_applied_late", func(_ *record, o []operation) {
			o[8].Call, o[8].Return, o[7].Outcome, o[7].Receipt = 66, 69, unknown, nil
		}},
		{"unknown write overwrites the rest of its pipeline", "unknown_write_applied_late", func(_ *record, o []operation) {
			o[8].Pipeline, o[8].Call, o[7].Index, o[7].Return = o[7].Pipeline, o[7].Call, 1, o[8].Return
		}},
		{"unknown deletion overwrites a later write", "not_linearizable", func(_ *record, o []operation) {
			o[11].Call, o[11].Return, o[11].Outcome, o[11].Error = 66, 69, unknown, "UNKNOWN timeout"
		}},
		{"UNKNOWN through a healthy node", "unknown_with_one_faulty_node", func(r *record, _ []operation) { r.SingleFaults[0].Node = "n1" }},
		{"paused node runs an abandoned write", "buffered_write_applied", func(r *record, o []operation) {
			r.Pauses, o[8].Error = []nodeFault{{"n0", 80, 90}}, connectionError
		}},
		{"retry gets a second decree", "write_logged_twice", func(r *record, _ []operation) { r.LoggedWrites[1].Decree = 102 }},
		{"retry returns another receipt", "receipt_differs_from_log", func(_ *record, o []operation) { o[7].Receipt.Ballot = 3 }},
		{"refused write is in the history", "refused_write_logged", func(r *record, _ []operation) { r.LoggedWrites[0].Value = "d" }},
		{"read overtakes its pipeline", "pipeline_order", func(_ *record, o []operation) {
			o[2].Pipeline, o[2].Index, o[2].Call, o[2].Value = o[1].Pipeline, 1, o[1].Call, "a"
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newValidRecord()
			test.modify(r, r.Operations)
			violations := checkRecord(r)
			require.True(t, slices.ContainsFunc(violations, func(v violation) bool { return v.Kind == test.expectedKind }),
				"expected %s in %v", test.expectedKind, violations)
		})
	}
}

func TestZonesAgreeWithPorcupine(t *testing.T) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for range 5000 {
		var operations []operation
		writes := []operation{{}}
		for index := range 7 {
			op := operation{Command: "PUT", Value: strconv.Itoa(index), Outcome: succeeded, Call: time.Duration(random.IntN(30))}
			op.Return = op.Call + time.Duration(random.IntN(15))
			if source := writes[random.IntN(len(writes))]; random.IntN(2) == 0 && source.Call <= op.Return {
				op.Command, op.Value = "GET", source.Value
			} else {
				writes = append(writes, op)
				if random.IntN(4) == 0 {
					op.Outcome = unknown
				}
			}
			operations = append(operations, op)
		}
		violationCount := len(checkZones(operations))
		require.Len(t, checkWithPorcupine(operations), violationCount, "%+v", operations)
		verdictCounts[violationCount]++
	}
	require.Greater(t, min(verdictCounts[0], verdictCounts[1]), 500)
}

// TestCheckerBoundsBlockLoss approves the loss of the block of a key, and then the loss of the key's next write.
func TestCheckerBoundsBlockLoss(t *testing.T) {
	for _, test := range []struct {
		name    string
		isValid bool
		modify  func(approvals []approval, operations []operation)
	}{
		{"absent after each approval", true, func([]approval, []operation) {}},
		{"absent before the approval", false, func(a []approval, _ []operation) { a[0].Call, a[0].Return = 17, 19 }},
		{"key below the range", false, func(a []approval, _ []operation) { a[0].Loss.KeyRanges[0].Start = "l" }},
		{"key above the range", false, func(a []approval, _ []operation) { a[0].Loss.KeyRanges[0].End = "j" }},
		{"absent between the write and its loss", false, func(_ []approval, o []operation) { o[3].Value = "" }},
		{"write outside the second loss", false, func(a []approval, _ []operation) { a[1].Loss.FirstDecree = 3 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			operations := []operation{
				{Command: "PUT", Value: "a", Receipt: &receipt{0, 1, 1}},
				{Command: "GET"},
				{Command: "PUT", Value: "b", Receipt: &receipt{0, 1, 2}},
				{Command: "GET", Value: "b"},
				{Command: "GET"},
			}
			for index := range operations {
				op := &operations[index]
				op.Key, op.Pipeline, op.Outcome = "key", int64(index), succeeded
				op.Call, op.Return = time.Duration(10*index+1), time.Duration(10*index+5)
			}
			approvals := []approval{
				{Call: 7, Return: 9, Loss: lossReport{KeyRanges: []keyRange{{"a", "z"}}}},
				{Call: 37, Return: 39, Loss: lossReport{FirstDecree: 2, LastDecree: 100}},
			}
			test.modify(approvals, operations)
			violations := checkKey(operations, approvals)
			require.Equal(t, test.isValid, len(violations) == 0, "%+v", violations)
		})
	}
}
