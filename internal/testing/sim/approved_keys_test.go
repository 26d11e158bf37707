package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCheckerFindsAnApprovedKeyThatReturns(t *testing.T) {
	// checkCalls checks a set, a delete if hasDelete is set, a read of no value, and then a read of the set's value.
	checkCalls := func(hasDelete, hasLossOfDecrees bool) error {
		c := NewCluster(Options{})
		defer c.Close()
		truth := &c.checker.partitions[0]
		truth.approvedRanges, truth.highestCommitted = []model.KeyRange{{Start: []byte("a"), End: []byte("z")}}, 9
		if hasLossOfDecrees {
			truth.decisions = []decision{{point: 1, loss: &metastate.StoredLoss{}}}
		}
		addCall := func(operation wire.Operation, value uint64) {
			sentAt := time.Duration(2 * len(c.clients.calls))
			c.clients.calls = append(c.clients.calls, &Call{
				Operation: operation, Key: "key", Value: value, Answered: true, sentAt: sentAt, answeredAt: sentAt + 1,
				Response: wire.Response{Found: value != 0},
			})
		}
		addCall(wire.OperationSet, 1)
		if hasDelete {
			addCall(wire.OperationDelete, 0)
		}
		addCall(wire.OperationGet, 0)
		addCall(wire.OperationGet, 1)
		c.checkApprovedKeys()
		return c.Err()
	}
	require.ErrorContains(t, checkCalls(false, false), "approved key")
	require.ErrorContains(t, checkCalls(false, true), "approved key", "a loss of decrees undoes no approval")
	require.NoError(t, checkCalls(true, true), "a loss of decrees may undo a client's delete")
}
