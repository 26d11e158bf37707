package history

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLostBlockExcusesNoLaterWrite(t *testing.T) {
	report := api.Loss{BestCopy: api.Point{Ballot: 1, Decree: 10}, KeyRanges: []api.KeyRange{{Start: api.Text("parcel:0")}}}
	before, other, after := setDecree(newPut(1, 0, 1), 9), setKey(setDecree(newPut(3, 10, 11), 11), "other"), newPut(2, 20, 21)
	for name, test := range map[string]struct {
		expected   string
		operations []Operation
	}{
		"earlier write lost":           {VerdictPassed, []Operation{before, other, newGet(1, 12, 13), newFinalGet(0, 50)}},
		"later write kept":             {VerdictPassed, []Operation{before, other, newGet(0, 12, 13), after, newFinalGet(2, 50)}},
		"first later write lost":       {VerdictFailed, []Operation{before, setDecree(after, 11), newFinalGet(0, 50)}},
		"write without a receipt lost": {VerdictFailed, []Operation{before, other, after, newFinalGet(0, 50)}},
		"later write absent in a read": {VerdictFailed, []Operation{before, other, after, newGet(0, 30, 31)}},
	} {
		require.Equal(t, test.expected, Check(test.operations, Options{KeyMap: model.KeyMap{PartitionCount: 1}, Losses: []Loss{{Report: report}}}).Verdict, name)
	}
}

func TestLongHistoriesWithManyUnknownWritesAreDecided(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := simulateRegister(random, 5000, 1, 4<<(seed%8))
		for index := range operations {
			switch operation := &operations[index]; {
			case operation.Kind != Get && index/500%2 == 1 && random.IntN(4) > 0:
				operation.Outcome = Unknown
			case operation.Kind == Put && operation.Outcome == OK && seed%3 > 0:
				operation.Receipt = Receipt{Ballot: 1, Decree: model.Decree(index + 1)}
			}
		}
		assert.NoError(t, Check(operations, Options{}).GetError(), "seed %d", seed)
	}
}
