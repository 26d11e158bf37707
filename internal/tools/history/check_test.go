package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

const testKey = "parcel:1"

// newValue returns the absent value for sequence 0.
func newValue(sequence uint64) ValueID {
	return ValueID{Writer: min(1, sequence), Sequence: sequence}
}

func newPut(sequence uint64, call, end int64) Operation {
	return Operation{Key: testKey, Kind: Put, Outcome: OK, Value: newValue(sequence), Call: call, Return: end}
}

func newDelete(call, end int64) Operation {
	return Operation{Key: testKey, Kind: Delete, Outcome: OK, Call: call, Return: end}
}

func newGet(sequence uint64, call, end int64) Operation {
	return Operation{Key: testKey, Kind: Get, Outcome: OK, Value: newValue(sequence), Call: call, Return: end}
}

func newFinalGet(sequence uint64, call int64) Operation {
	read := newGet(sequence, call, call+1)
	read.Final = true
	return read
}

func setOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

func setDecree(operation Operation, decree model.Decree) Operation {
	operation.Receipt = Receipt{Ballot: 1, Decree: decree}
	return operation
}

func setKey(operation Operation, key string) Operation {
	operation.Key = key
	return operation
}

func setValue(operation Operation, value ValueID) Operation {
	operation.Value = value
	return operation
}

func TestCheckFindsEachViolation(t *testing.T) {
	for name, test := range map[string]struct {
		expectedKind string
		operations   []Operation
	}{
		"lost put":         {LostWrite, []Operation{newPut(1, 0, 1), newPut(2, 2, 3), newFinalGet(1, 4)}},
		"lost only put":    {LostWrite, []Operation{newPut(1, 0, 1), newFinalGet(0, 4)}},
		"lost delete":      {LostWrite, []Operation{newPut(1, 0, 1), newDelete(2, 3), newFinalGet(1, 4)}},
		"lost by receipts": {LostWrite, []Operation{setDecree(newPut(1, 0, 3), 1), setDecree(newPut(2, 0, 3), 2), newFinalGet(1, 4)}},
		"stale read":       {NotLinearizable, []Operation{newPut(1, 0, 1), newPut(2, 2, 3), newGet(1, 4, 5), newFinalGet(2, 6)}},
		"stale absence":    {NotLinearizable, []Operation{newPut(1, 0, 1), newGet(0, 2, 3), newFinalGet(1, 6)}},
		"read before put":  {NotLinearizable, []Operation{newGet(1, 0, 1), newPut(1, 2, 3)}},
		"unknown put visible and then not": {NotLinearizable, []Operation{
			newPut(1, 0, 1), setOutcome(newPut(2, 2, 3), Unknown), newGet(2, 4, 5), newGet(1, 6, 7)}},
		"unknown delete applied twice": {NotLinearizable, []Operation{
			setOutcome(newDelete(0, 1), Unknown), newPut(1, 2, 3), newGet(0, 4, 5), newPut(2, 6, 7), newGet(0, 8, 9)}},
		"unanswered put visible and then not": {NotLinearizable, []Operation{
			newPut(1, 0, 1), setOutcome(newPut(2, 2, 3), NoReply), newGet(2, 4, 5), newGet(1, 6, 7)}},
		"unanswered delete applied twice": {NotLinearizable, []Operation{
			setOutcome(newDelete(0, 1), NoReply), newPut(1, 2, 3), newGet(0, 4, 5), newPut(2, 6, 7), newGet(0, 8, 9)}},
		"unknown put over a later put": {LateWrite, []Operation{
			setOutcome(newPut(1, 0, 1), Unknown), newPut(2, 2, 3), newFinalGet(1, 6)}},
		"unknown put over a later delete": {LateWrite, []Operation{setOutcome(newPut(1, 0, 1), Unknown), newDelete(2, 3), newGet(1, 6, 7)}},
		"unknown put over a later put that was only read": {LateWrite, []Operation{
			setOutcome(newPut(1, 0, 1), Unknown), setOutcome(newPut(2, 2, 3), NoReply), newGet(2, 4, 5), newGet(1, 6, 7)}},
		"unknown delete over a later put": {LateWrite, []Operation{setOutcome(newDelete(0, 1), Unknown), newPut(1, 2, 3), newFinalGet(0, 4)}},
		"value never written":             {PhantomValue, []Operation{newPut(1, 0, 1), newGet(2, 2, 3)}},
		"value of another key":            {PhantomValue, []Operation{setKey(newPut(1, 0, 1), "other"), newGet(1, 2, 3)}},
		"corrupt value":                   {PhantomValue, []Operation{setValue(newGet(1, 2, 3), CorruptValue)}},
		"refused put visible":             {RefusedWriteApplied, []Operation{setOutcome(newPut(1, 0, 1), Failed), newGet(1, 2, 3)}},
		"duplicate receipt": {DuplicateReceipt, []Operation{
			setDecree(newPut(1, 0, 1), 7), setDecree(setKey(newPut(2, 2, 3), "other"), 7)}},
	} {
		t.Run(name, func(t *testing.T) {
			result := Check(test.operations, Options{})
			require.Equal(t, VerdictFailed, result.Verdict)
			require.Len(t, result.Violations, 1)
			require.Equal(t, test.expectedKind, result.Violations[0].Kind)
			require.ErrorContains(t, result.GetError(), test.expectedKind)
		})
	}
}

func TestOnlyAHigherBallotReusesAContradictedDecree(t *testing.T) {
	options := Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: []Loss{{Report: api.Loss{FirstDecree: 7, LastDecree: 7, LastBallot: 1}}}}
	for name, test := range map[string]struct {
		first, second Receipt
		expectedCount int
	}{
		"higher ballot":            {Receipt{Ballot: 2, Decree: 7}, Receipt{Ballot: 1, Decree: 7}, 0},
		"same ballot":              {Receipt{Ballot: 1, Decree: 7}, Receipt{Ballot: 1, Decree: 7}, 1},
		"two higher ballots":       {Receipt{Ballot: 2, Decree: 7}, Receipt{Ballot: 3, Decree: 7}, 1},
		"decree beyond the report": {Receipt{Ballot: 1, Decree: 8}, Receipt{Ballot: 2, Decree: 8}, 1},
	} {
		writes := []Operation{newPut(1, 0, 1), setKey(newPut(2, 0, 1), "other")}
		writes[0].Receipt, writes[1].Receipt = test.first, test.second
		require.Equal(t, test.expectedCount, Check(writes, options).ViolationCount, name)
	}
}

func TestCheckAcceptsLegalHistories(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"unanswered put never applied":        {newPut(1, 0, 1), setOutcome(newPut(2, 2, 3), NoReply), newFinalGet(1, 4)},
		"unanswered put applied late":         {setOutcome(newPut(1, 0, 1), NoReply), newPut(2, 2, 3), newGet(2, 4, 5), newFinalGet(1, 6)},
		"unanswered delete applied":           {setOutcome(newDelete(0, 1), NoReply), newPut(1, 2, 3), newFinalGet(0, 4)},
		"unknown put observed late":           {newPut(1, 0, 1), setOutcome(newPut(2, 2, 3), Unknown), newGet(1, 4, 5), newFinalGet(2, 6)},
		"unknown put over a concurrent put":   {setOutcome(newPut(1, 0, 3), Unknown), newPut(2, 2, 4), newGet(2, 5, 6), newFinalGet(1, 7)},
		"unknown put read during a later put": {setOutcome(newPut(1, 0, 1), Unknown), newPut(2, 2, 6), newGet(1, 4, 5), newFinalGet(2, 7)},
		"refused put":                         {newPut(1, 0, 1), setOutcome(newPut(2, 2, 3), Failed), newFinalGet(1, 4)},
		"failed get":                          {newPut(1, 0, 1), setOutcome(newGet(0, 2, 3), Failed), newFinalGet(1, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			result := Check(operations, Options{})
			require.NoError(t, result.GetError())
			require.Zero(t, result.UnverifiedKeyCount)
		})
	}
}

func TestCheckCountsKeysWithoutFinalRead(t *testing.T) {
	result := Check([]Operation{
		setKey(newPut(1, 0, 1), "never read"),
		newPut(2, 0, 1), newFinalGet(2, 2), newPut(3, 4, 5),
		setKey(newPut(4, 0, 1), "unavailable"), setKey(newFinalGet(4, 2), "unavailable"),
		setKey(setOutcome(newFinalGet(0, 4), Failed), "unavailable"),
	}, Options{})
	require.Equal(t, VerdictPassed, result.Verdict)
	require.Equal(t, 3, result.UnverifiedKeyCount)
}

func TestKeyWithOnlyRefusedOperationsIsReadAgain(t *testing.T) {
	operations := []Operation{setOutcome(newPut(1, 0, 1), Failed), setOutcome(newFinalGet(0, 2), Failed)}
	require.Equal(t, VerdictInconclusive, Check(operations, Options{RequiresFinalReads: true}).Verdict)
	require.Equal(t, []string{operations[0].Key}, ListWrittenKeys([]*File{{Operations: operations}}))
	require.Equal(t, VerdictPassed, Check(append(operations, newFinalGet(0, 4)), Options{RequiresFinalReads: true}).Verdict)
}

func TestTimeoutIsInconclusive(t *testing.T) {
	result := Check([]Operation{newPut(1, 0, 1), newFinalGet(1, 2)}, Options{Timeout: time.Nanosecond})
	require.Equal(t, VerdictInconclusive, result.Verdict)
	require.ErrorContains(t, result.GetError(), CheckTimeout)
}

func TestValueOfAnotherWriterIsInconclusive(t *testing.T) {
	result := Check([]Operation{setValue(newGet(1, 0, 1), ValueID{Writer: 2, Sequence: 1}), newPut(1, 2, 3)}, Options{})
	require.Equal(t, VerdictInconclusive, result.Verdict)
	require.ErrorContains(t, result.GetError(), MissingHistory)
}

// simulateRegister returns a linearizable history of one key: operation i takes effect at time i*gap, and
// its call and return are up to maxLatency away.
func simulateRegister(random *rand.Rand, operationCount int, gap, maxLatency int64) []Operation {
	var state ValueID
	operations := make([]Operation, operationCount)
	for index := range operations {
		now := int64(index) * gap
		operation := Operation{
			Key: testKey, Kind: []Kind{Get, Get, Get, Put, Put, Delete}[random.IntN(6)], Outcome: OK,
			Call: now - random.Int64N(1+random.Int64N(maxLatency)), Return: now + random.Int64N(1+random.Int64N(maxLatency)),
		}
		switch operation.Kind {
		case Get:
			operation.Value = state
		case Put:
			operation.Value = newValue(uint64(index + 1))
		}
		if operation.Kind != Get && random.IntN(8) == 0 {
			operation.Outcome = NoReply
		}
		if operation.Outcome == OK || random.IntN(2) == 0 {
			state = operation.Value
		}
		operations[index] = operation
	}
	return operations
}

func checkWithPlainPorcupine(operations []Operation) bool {
	var converted []porcupine.Operation
	for _, operation := range operations {
		converted = append(converted, porcupine.Operation{
			Input: operation.Kind, Output: operation.Value, Call: operation.Call, Return: operation.getDeadline(),
		})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return ValueID{} },
		Step: func(state, kind, value any) (bool, any) { return kind != Get || state == value, value },
	}, converted)
}

func TestReducedCheckAgreesWithPlainPorcupine(t *testing.T) {
	verdictCounts := map[bool]int{}
	propertytest.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 300 {
			operations := simulateRegister(random, 2+random.IntN(16), 1+random.Int64N(2), 1+random.Int64N(16))
			for range 1 + random.IntN(4) {
				if read, other := &operations[random.IntN(len(operations))], operations[random.IntN(len(operations))]; read.Kind == Get {
					read.Value = other.Value
				}
			}
			expected := checkWithPlainPorcupine(operations)
			verdictCounts[expected]++
			require.Equal(t, expected, Check(operations, Options{}).Verdict == VerdictPassed, "%+v", operations)
		}
	})
	require.Greater(t, verdictCounts[true], 1000)
	require.Greater(t, verdictCounts[false], 1000)
}

// checkOrderWithPorcupine decides by search. Its state holds the latest call of an applied write, and a write whose
// order bound is before that has no effect.
func checkOrderWithPorcupine(operations []Operation) bool {
	type state struct {
		value      ValueID
		latestCall int64
	}
	var converted []porcupine.Operation
	for _, operation := range operations {
		converted = append(converted, porcupine.Operation{Input: operation, Call: operation.Call, Return: operation.getDeadline()})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return state{latestCall: math.MinInt64} },
		Step: func(before, input, _ any) (bool, any) {
			current, operation := before.(state), input.(Operation)
			if operation.Kind == Get || operation.getOrderBound() < current.latestCall {
				return operation.Kind != Get || current.value == operation.Value, current
			}
			return true, state{operation.Value, max(current.latestCall, operation.Call)}
		},
	}, converted)
}

func TestIncident56CheckerFindsLateWritesAsASearchDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var foundCount, missedCount int
	for range 40_000 {
		operations := simulateRegister(random, 2+random.IntN(10), 1+random.Int64N(2), 1+random.Int64N(8))
		for index := range operations {
			if operation := &operations[index]; operation.Kind != Get && random.IntN(2) == 0 {
				operation.Outcome = Unknown
			}
		}
		if read, other := &operations[random.IntN(len(operations))], operations[random.IntN(len(operations))]; read.Kind == Get {
			read.Value = other.Value
		}
		isValid, result := checkOrderWithPorcupine(operations), Check(operations, Options{})
		switch {
		case isValid:
			require.NoError(t, result.GetError(), "%+v", operations)
		case result.Verdict == VerdictPassed:
			missedCount++
		case result.Violations[0].Kind == LateWrite:
			foundCount++
		}
	}
	t.Logf("%d late writes found, %d missed", foundCount, missedCount)
	require.Greater(t, foundCount, 200)
	require.Zero(t, missedCount)
}

func TestHotKeyWithHighConcurrencyIsDecided(t *testing.T) {
	operations := simulateRegister(rand.New(rand.NewPCG(1, 2)), 150_000, 1, 2000)
	for index := range operations {
		if operation := &operations[index]; operation.Outcome == NoReply && index%2 == 0 {
			operation.Outcome = Unknown
		}
	}
	require.NoError(t, Check(operations, Options{}).GetError())

	early := slices.IndexFunc(operations, func(operation Operation) bool { return operation.Kind == Put && operation.Outcome == OK })
	staleRead := newGet(operations[early].Value.Sequence, 100_000, 100_001)
	require.ErrorContains(t, Check(append(operations, staleRead), Options{}).GetError(), NotLinearizable)
}

func BenchmarkCheckHotKey(b *testing.B) {
	operations := simulateRegister(rand.New(rand.NewPCG(1, 2)), 1_000_000, 1, 2000)
	for b.Loop() {
		require.NoError(b, Check(operations, Options{}).GetError())
	}
}
