package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func newValueID(sequence uint64) ValueID { return newGet(sequence, 0, 0).Value }

func extendOperation(operation Operation, arguments Arguments, reply Reply) Operation {
	operation.Extension = &Extension{arguments, reply}
	return operation
}

// scheduleOperations makes each operation start one second after the previous one, and take a millisecond.
func scheduleOperations(operations []Operation) []Operation {
	for index := range operations {
		operations[index].Call = int64(index) * int64(time.Second)
		operations[index].Return = operations[index].Call + int64(time.Millisecond)
	}
	return operations
}

func TestCheckFindsWrongResultsOfConditionsAndExpiries(t *testing.T) {
	put := func(value uint64, arguments Arguments, reply Reply) Operation {
		return extendOperation(newPut(value, 0, 0), arguments, reply)
	}
	get := func(value uint64) Operation { return newGet(value, 0, 0) }
	expire := func(ttl time.Duration, reply Reply) Operation {
		return extendOperation(Operation{Key: testKey, Kind: Expire, Outcome: OK}, Arguments{TTL: ttl}, reply)
	}
	getTTL := func(ttl time.Duration) Operation {
		return extendOperation(Operation{Key: testKey, Kind: GetTTL, Outcome: OK}, Arguments{}, Reply{TTL: ttl})
	}
	applied, failed, ifFirst := Reply{}, Reply{ConditionFailed: true}, Arguments{Condition: IfEqual, Expected: newValueID(1)}
	first, short, long := newPut(1, 0, 0), put(1, Arguments{TTL: time.Second}, applied), put(1, Arguments{TTL: time.Hour}, applied)
	ifAbsent, withPrevious := Arguments{Condition: IfAbsent}, Arguments{ReturnsPrevious: true}
	for name, test := range map[string]struct {
		start          []Operation
		legal, illegal Operation
	}{
		"two holders of a lock":               {[]Operation{first}, put(2, ifAbsent, failed), put(2, ifAbsent, applied)},
		"retry fails on its own write":        {nil, put(1, ifAbsent, applied), put(1, ifAbsent, failed)},
		"lost update":                         {[]Operation{first, put(2, ifFirst, applied)}, put(3, ifFirst, failed), put(3, ifFirst, applied)},
		"failed write is visible":             {[]Operation{first, put(2, ifAbsent, failed)}, get(1), get(2)},
		"unknown write ignores its condition": {[]Operation{first, setOutcome(put(2, ifAbsent, applied), Unknown)}, get(1), get(2)},
		"retry returns its own value": {
			[]Operation{first}, put(2, withPrevious, Reply{Previous: newValueID(1)}), put(2, withPrevious, Reply{Previous: newValueID(2)}),
		},
		"delete of another value": {
			[]Operation{first, newPut(2, 0, 0)}, extendOperation(newDelete(0, 0), ifFirst, failed), extendOperation(newDelete(0, 0), ifFirst, applied),
		},
		"expired key returns":      {[]Operation{short, get(0)}, get(0), get(1)},
		"expired key is persisted": {[]Operation{short, getTTL(MissingKey)}, expire(0, failed), expire(0, applied)},
		"persisted key expires":    {[]Operation{short, expire(0, applied)}, get(1), get(0)},
		"overwritten key expires":  {[]Operation{short, newPut(2, 0, 0)}, get(2), get(0)},
		"key expires early":        {[]Operation{long}, get(1), get(0)},
		"key expires late":         {[]Operation{short, get(1), get(1), get(1), get(1)}, get(0), get(1)},
		"expiry is not kept":       {[]Operation{long, put(2, Arguments{KeepsTTL: true}, applied)}, getTTL(time.Hour), getTTL(NoExpiry)},
		"expiry is not changed":    {[]Operation{long, expire(time.Minute, applied)}, getTTL(time.Minute), getTTL(time.Hour)},
	} {
		require.NoError(t, Check(scheduleOperations(append(slices.Clone(test.start), test.legal)), Options{}).GetError(), name)
		require.Equal(t, VerdictFailed, Check(scheduleOperations(append(test.start, test.illegal)), Options{}).Verdict, name)
	}
}

func TestWrongClocksExcuseOnlyTheTimeOfAnExpiry(t *testing.T) {
	put := extendOperation(newPut(1, 0, 0), Arguments{TTL: time.Hour}, Reply{})
	operations := scheduleOperations([]Operation{put, newGet(0, 0, 0), newGet(1, 0, 0)})
	require.Equal(t, VerdictFailed, Check(operations[:2], Options{Clocks: OneClockWrong}).Verdict)
	require.Equal(t, VerdictPassed, Check(operations[:2], Options{Clocks: ManyClocksWrong}).Verdict)
	require.Equal(t, VerdictFailed, Check(operations, Options{Clocks: ManyClocksWrong}).Verdict)
}

// generateLegalHistory runs random operations on the model, one each millisecond, and widens their intervals.
func generateLegalHistory(random *rand.Rand, count, concurrency int) []Operation {
	const step = int64(time.Millisecond)
	var state keyState
	var expiresAt int64
	operations := make([]Operation, count)
	for index := range operations {
		current, now := &operations[index], int64(index)*step
		if state.expiry != nil && now > expiresAt {
			state = keyState{}
		}
		width := int64(concurrency) * step
		*current = Operation{Key: testKey, Outcome: OK, Call: now - random.Int64N(width), Return: now + random.Int64N(width)}
		current.Kind, current.Extension = DrawExtendedOperation(random, newValueID(max(1, state.value.Sequence)), 10*time.Millisecond)
		answerOperation(current, state, uint64(index+1))
		if current.Kind.IsWrite() && random.IntN(16) == 0 {
			current.Outcome, current.Extension.Reply = Unknown, Reply{}
		}
		next, isLegal := keyModel{}.applyOperation(state, current)
		if !isLegal || current.Outcome == Unknown && random.IntN(2) == 0 {
			continue
		}
		if state = next; state.expiry == current {
			expiresAt = now + int64(current.Extension.TTL)
		}
		if current.isAcknowledgedWrite() && random.IntN(2) == 0 {
			*current = setDecree(*current, model.Decree(index+1))
		}
	}
	return operations
}

func answerOperation(operation *Operation, state keyState, sequence uint64) {
	switch extension := operation.Extension; {
	case operation.Kind == Get:
		operation.Value = state.value
	case operation.Kind == GetTTL && !state.exists():
		extension.Reply.TTL = MissingKey
	case operation.Kind == GetTTL && state.expiry == nil:
		extension.Reply.TTL = NoExpiry
	default:
		extension.Reply.ConditionFailed = !evaluateCondition(state, operation.Kind, &extension.Arguments)
		if extension.ReturnsPrevious {
			extension.Reply.Previous = state.value
		}
		if operation.Kind == Put {
			operation.Value = newValueID(sequence)
		}
	}
}

// hasLinearization tries every order of remaining. lastCall is the latest call of an applied write.
func hasLinearization(rules keyModel, state keyState, lastCall int64, remaining []*Operation) bool {
	limit := int64(math.MaxInt64)
	for _, operation := range remaining {
		limit = min(limit, operation.getDeadline())
	}
	if limit == math.MaxInt64 || rules.canExpire(state, limit) && hasLinearization(rules, keyState{}, lastCall, remaining) {
		return true
	}
	for index, operation := range remaining {
		next, isLegal := rules.applyOperation(state, operation)
		nextCall := lastCall
		if operation.isAcknowledgedWrite() || operation.isUndetermined() {
			nextCall = max(lastCall, operation.Call)
		}
		if isLegal && operation.Call <= limit && operation.getOrderBound() >= lastCall &&
			hasLinearization(rules, next, nextCall, slices.Delete(slices.Clone(remaining), index, index+1)) {
			return true
		}
	}
	return false
}

func TestCheckOfConditionsAgreesWithAnExhaustiveSearch(t *testing.T) {
	var illegalCount int
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateLegalHistory(random, 12, 2)
		require.NoError(t, Check(operations, Options{ExpiryTolerance: 1}).GetError(), "seed %d", seed)
		a, b := &operations[random.IntN(len(operations))], &operations[random.IntN(len(operations))]
		a.Call, a.Return, b.Call, b.Return = b.Call, b.Return, a.Call, a.Return
		var pointers []*Operation
		for index := range operations {
			operations[index].Receipt, pointers = Receipt{}, append(pointers, &operations[index])
		}
		expected := VerdictPassed
		if !hasLinearization(keyModel{tolerance: 1}, keyState{}, math.MinInt64, pointers) {
			expected, illegalCount = VerdictFailed, illegalCount+1
		}
		require.Equal(t, expected, Check(operations, Options{ExpiryTolerance: 1}).Verdict, "seed %d", seed)
	}
	require.Greater(t, illegalCount, 1000)
	t.Logf("%d histories are illegal", illegalCount)
}

func TestCheckOfConditionsEndsOnALongConcurrentHistory(t *testing.T) {
	require.NoError(t, Check(generateLegalHistory(rand.New(rand.NewPCG(1, 0)), 10_000, 24), Options{}).GetError())
}

func TestFileRoundTripsConditionsAndExpiries(t *testing.T) {
	operations := generateLegalHistory(rand.New(rand.NewPCG(1, 0)), 200, 2)
	text := encodeHistory(t, operations)
	require.Equal(t, operations, decodeHistory(t, text).Operations)
	_, err := ReadFile(strings.NewReader(text + `{"call":999,"op":"put","time":5,"arguments":{"if":"older"}}`))
	require.ErrorContains(t, err, `condition is "older"`)
}

func TestFileOfVersion2IsReadable(t *testing.T) {
	file, err := LoadFile("testdata/version2.jsonl")
	require.NoError(t, err)
	result := Check(file.Operations, Options{RequiresFinalReads: true})
	require.NoError(t, result.GetError())
	require.Positive(t, result.AcknowledgedWriteCount)
}
