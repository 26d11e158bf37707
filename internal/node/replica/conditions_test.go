package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestValuesThatAWriteReadsCountAsPendingBytes(t *testing.T) {
	r := newPrimary(t)
	r.startRequest(wire.OperationSet)
	r.host.isOverloaded = true
	for operation, options := range map[wire.Operation]*wire.Options{wire.OperationSet: {ReturnsValue: true}, wire.OperationExpire: {}} {
		request := r.newRequest(operation)
		request.Options = options
		r.sendRequest(request)
		require.True(t, r.host.responses[len(r.host.responses)-1].Overloaded)
	}
	require.Len(t, r.host.responses, 2)
	require.Equal(t, model.Decree(1), r.GetLastDecree())
}

// The size of the log bounds a node's memory, and the messages that bring a follower up to date.
func TestPreviousValueCountsInTheSizeOfTheLog(t *testing.T) {
	r := newPrimary(t)
	request := r.newRequest(wire.OperationSet)
	request.Value = make([]byte, model.MaxValueSize)
	r.sendRequest(request)
	request = r.newRequest(wire.OperationSet)
	request.Options = &wire.Options{ReturnsValue: true}
	r.sendRequest(request)
	require.Len(t, r.log.entries[1].Previous, model.MaxValueSize)
	require.Greater(t, r.log.getSize(1, 2), int64(model.MaxValueSize))
}

func TestWriteIsNotAppliedIfThePreviousValueExceedsTheReturnedSizeLimit(t *testing.T) {
	r := newPrimary(t)
	for _, limit := range []int{0, 99, 100} {
		request := r.newRequest(wire.OperationSet)
		request.Value, request.Options = make([]byte, 100), &wire.Options{ReturnsValue: true, ReturnedSizeLimit: limit}
		lastDecree := r.GetLastDecree()
		r.sendRequest(request)
		require.Equal(t, limit != 99, r.GetLastDecree() > lastDecree, "limit %d", limit)
	}
}
