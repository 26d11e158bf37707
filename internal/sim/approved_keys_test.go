package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestCheckerFindsAnApprovedKeyThatReturns(t *testing.T) {
	// checkCalls checks a set, a delete if hasDelete is set, a read of no value, and then a read of the set's value.
	checkCalls := func(hasDelete, hasLossOfDecrees bool) error {
		c := NewCluster(Options{})
		defer c.Close()
		truth := &c.checker.partitions[0]
		truth.approvedRanges, truth.highestCommitted = []proto.KeyRange{{Start: []byte("a"), End: []byte("z")}}, 9
		if hasLossOfDecrees {
			truth.decisions = []decision{{point: 1, loss: &meta.StoredLoss{}}}
		}
		addCall := func(operation proto.Operation, value uint64) {
			sentAt := time.Duration(2 * len(c.clients.calls))
			c.clients.calls = append(c.clients.calls, &Call{
				Operation: operation, Key: "key", Value: value, Answered: true, sentAt: sentAt, answeredAt: sentAt + 1,
				Response: proto.Response{Found: value != 0},
			})
		}
		addCall(proto.OperationSet, 1)
		if hasDelete {
			addCall(proto.OperationDelete, 0)
		}
		addCall(proto.OperationGet, 0)
		addCall(proto.OperationGet, 1)
		c.checkApprovedKeys()
		return c.Err()
	}
	require.ErrorContains(t, checkCalls(false, false), "approved key")
	require.ErrorContains(t, checkCalls(false, true), "approved key", "a loss of decrees undoes no approval")
	require.NoError(t, checkCalls(true, true), "a loss of decrees may undo a client's delete")
}
