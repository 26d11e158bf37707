package history

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	testParcel  = "parcel:{1}"
	testCounter = "depot:{1}:scans"
)

func newEventID(sequence int) ValueID { return ValueID{Writer: 1, Sequence: uint64(sequence)} }

// newScan returns the acknowledged scan with the decree sequence, after which the parcel has length events.
func newScan(sequence, length int) Operation {
	return Operation{
		Key: testParcel, Kind: Scan, Outcome: OK, Value: newEventID(sequence), Receipt: Receipt{Ballot: 1, Decree: model.Decree(sequence)},
		Parcel: &ParcelReply{Count: int64(length), Length: length},
	}
}

func newIncrement(sequence, count int) Operation {
	increment := newScan(sequence, 0)
	increment.Key, increment.Kind, increment.Parcel.Count = testCounter, Increment, int64(count)
	return increment
}

func newParcelRead(sequences ...int) Operation {
	reply := &ParcelReply{Count: int64(len(sequences))}
	for _, sequence := range sequences {
		reply.Events, reply.Status = append(reply.Events, newEventID(sequence)), newEventID(sequence)
	}
	return Operation{Key: testParcel, Kind: GetParcel, Outcome: OK, Parcel: reply}
}

func newCounterRead(count int64) Operation {
	return Operation{Key: testCounter, Kind: GetCounter, Outcome: OK, Parcel: &ParcelReply{Count: count}}
}

func changeReply(operation Operation, change func(*ParcelReply)) Operation {
	change(operation.Parcel)
	return operation
}

func changeOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome, operation.Parcel, operation.Receipt = outcome, nil, Receipt{}
	return operation
}

func markDuplicate(reply *ParcelReply) { reply.IsDuplicate = true }

func TestParcelCheckFindsEachViolation(t *testing.T) {
	lostTail := api.Loss{BestCopy: api.Point{Ballot: 1, Decree: 1}, FirstDecree: 2, LastDecree: 5}
	lostBlock := api.Loss{BestCopy: api.Point{Ballot: 1, Decree: 5}, KeyRanges: []api.KeyRange{{Start: api.Text(testParcel + EventsSuffix), End: api.Text("q")}}}
	damagedRead := Operation{Key: testParcel, Kind: GetParcel, Outcome: Failed, Parcel: &ParcelReply{IsDamaged: true}}
	resent := newScan(9, 2)
	resent.Value = newEventID(2)
	for name, test := range map[string]struct {
		operations []Operation
		loss       api.Loss
		replayed   model.Decree
		expected   string
	}{
		"valid":           {operations: []Operation{newScan(1, 1), newParcelRead(1), changeReply(newScan(1, 1), markDuplicate), newScan(2, 2), newParcelRead(1, 2)}},
		"unknown applied": {operations: []Operation{changeOutcome(newScan(1, 0), Unknown), changeOutcome(newScan(2, 0), NoReply), newParcelRead(2)}},
		"lost event":      {operations: []Operation{newScan(1, 1), newScan(2, 2), newParcelRead(1)}, expected: LostWrite},
		"hole":            {operations: []Operation{changeOutcome(newScan(1, 0), Unknown), newScan(2, 2), newParcelRead(2)}, expected: MisplacedEvent},
		"stale read":      {operations: []Operation{newScan(1, 1), newParcelRead(), newParcelRead(1)}, expected: NotLinearizable},
		"vanished event":  {operations: []Operation{changeOutcome(newScan(1, 0), Unknown), newParcelRead(1), newParcelRead()}, expected: NotLinearizable},
		"repeated event":  {operations: []Operation{newScan(1, 1), changeOutcome(newScan(1, 0), Unknown), newParcelRead(1, 1)}, expected: DuplicateEvent},
		"swapped events":  {operations: []Operation{newScan(1, 2), newScan(2, 1), newParcelRead(2, 1)}, expected: MisplacedEvent},
		"reordered unknown events": {
			operations: []Operation{changeOutcome(newScan(1, 0), NoReply), changeOutcome(newScan(2, 0), NoReply), newParcelRead(1, 2), newParcelRead(2, 1)},
			expected:   MisplacedEvent,
		},
		"old status": {
			operations: []Operation{newScan(1, 1), newScan(2, 2), changeReply(newParcelRead(1, 2), func(r *ParcelReply) { r.Status = newEventID(1) })},
			expected:   HalfTransaction,
		},
		"count without event": {operations: []Operation{newScan(1, 1), changeReply(newParcelRead(1), func(r *ParcelReply) { r.Count++ })}, expected: HalfTransaction},
		"phantom event":       {operations: []Operation{newScan(1, 1), newParcelRead(1, 7)}, expected: PhantomValue},
		"refused event":       {operations: []Operation{changeOutcome(newScan(1, 0), Failed), newParcelRead(1)}, expected: RefusedWriteApplied},

		"reported loss":           {operations: []Operation{newScan(1, 1), newScan(2, 2), newParcelRead(1, 2), newScan(6, 2), newParcelRead(1, 6)}, loss: lostTail},
		"loss outside the report": {operations: []Operation{newScan(1, 1), newScan(2, 2), newParcelRead()}, loss: lostTail, expected: LostWrite},
		"half of a reported loss": {
			operations: []Operation{newScan(1, 1), newScan(2, 2), changeReply(newParcelRead(1), func(r *ParcelReply) { r.Status = newEventID(2) })},
			loss:       lostTail, expected: HalfTransaction,
		},
		"lost resend":      {operations: []Operation{newScan(1, 1), newScan(2, 2), resent, newParcelRead(1)}, loss: lostTail, expected: LostWrite},
		"dropped replay":   {operations: []Operation{newScan(1, 1), newScan(2, 2), newParcelRead(1)}, loss: lostTail, replayed: 2, expected: LostWrite},
		"repeated replay":  {operations: []Operation{newScan(1, 1), newScan(2, 2), resent, newParcelRead(1, 2, 2)}, loss: lostTail, replayed: 2, expected: DuplicateEvent},
		"reported block":   {operations: []Operation{newScan(1, 1), damagedRead}, loss: lostBlock},
		"unreported block": {operations: []Operation{newScan(1, 1), damagedRead}, expected: NoFinalRead},

		"valid counter": {
			operations: []Operation{newIncrement(1, 1), changeOutcome(newIncrement(2, 0), Unknown), changeReply(newIncrement(1, 1), markDuplicate), newCounterRead(2)},
		},
		"lost increment":       {operations: []Operation{newIncrement(1, 1), newIncrement(2, 2), newCounterRead(1)}, expected: LostWrite},
		"repeated increment":   {operations: []Operation{newIncrement(1, 1), changeOutcome(newIncrement(1, 0), Unknown), newCounterRead(2)}, expected: CounterOutOfBounds},
		"ignored increment":    {operations: []Operation{newIncrement(1, 1), newIncrement(2, 1), newCounterRead(2)}, expected: CounterOutOfBounds},
		"stale counter":        {operations: []Operation{newIncrement(1, 1), newCounterRead(0), newCounterRead(1)}, expected: CounterOutOfBounds},
		"falling counter":      {operations: []Operation{changeOutcome(newIncrement(1, 0), Unknown), newCounterRead(1), newCounterRead(0)}, expected: NotLinearizable},
		"reported increment":   {operations: []Operation{newIncrement(1, 1), newIncrement(2, 2), newIncrement(6, 2), newCounterRead(2)}, loss: lostTail},
		"unreplayed increment": {operations: []Operation{newIncrement(1, 1), newIncrement(2, 2), newCounterRead(1)}, loss: lostTail, replayed: 2, expected: LostWrite},
	} {
		t.Run(name, func(t *testing.T) {
			var recorded bytes.Buffer
			keyMap := model.KeyMap{PartitionCount: 1}
			writer, err := NewWriter(&recorded, "cluster", keyMap)
			require.NoError(t, err)
			buffer := writer.NewBuffer()
			for index, operation := range test.operations {
				operation.Call, operation.Return, operation.Final = int64(10*index), int64(10*index+5), index == len(test.operations)-1
				buffer.AddCall(uint64(index+1), &operation)
				buffer.AddReturn(uint64(index+1), &operation)
			}
			require.NoError(t, buffer.Flush())
			file, err := ReadFile(&recorded)
			require.NoError(t, err)
			options := Options{KeyMap: keyMap, Losses: []Loss{{Report: test.loss}}, RequiresFinalReads: true}
			if test.replayed != 0 {
				options.ReplayedDecrees = map[string]map[model.Decree]bool{test.operations[0].Key: {test.replayed: true}}
			}
			result, kind := Check(file.Operations, options), ""
			for _, finding := range append(result.Violations, result.Inconclusive...) {
				kind = finding.Kind
			}
			require.Equal(t, test.expected, kind, result.GetError())
		})
	}
}
