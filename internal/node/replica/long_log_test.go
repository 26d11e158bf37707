package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// timerHost collects the callbacks of the next iteration of the event loop.
type timerHost struct {
	transfer.Host
	callbacks []func()
}

func (h *timerHost) RunAfter(_ time.Duration, callback func()) {
	h.callbacks = append(h.callbacks, callback)
}

func TestRequestsIndexALongLogInSeveralIterations(t *testing.T) {
	const entryCount, minIterationCount = 100_000, 3
	for _, name := range []string{"read", "delete", "retry", "refused retry"} {
		t.Run(name, func(t *testing.T) {
			r, timers := newPrimary(t), &timerHost{}
			r.env.Tables.Host, r.host.hasLease = timers, true
			var request *wire.Request
			for index := range entryCount {
				request = r.newRequest(wire.OperationSet)
				request.Key = fmt.Append(nil, index)
				r.assignDecree(model.Entry{Kind: model.EntrySet, Key: request.Key, Value: request.Value, Write: request.Write})
			}
			r.advanceCommitted(entryCount)
			expected := wire.Response{Ballot: testBallot, Decree: entryCount}
			switch name {
			case "read":
				request.Operation, expected = wire.OperationGet, wire.Response{Found: true, Value: request.Value}
			case "delete":
				request.Operation, request.Write.Sequence = wire.OperationDelete, entryCount+1
			default:
				request.Retry = &model.Retry{First: request.Deadline, LastBallot: testBallot}
			}
			if name == "refused retry" {
				r.RefuseNewWork(Caller{}, request, wire.Response{Status: wire.StatusTryAgain})
			} else {
				r.HandleRequest(Caller{}, request)
			}
			iterationCount := 0
			for ; len(timers.callbacks) > 0; iterationCount++ {
				require.Empty(t, r.host.responses)
				callback := timers.callbacks[0]
				timers.callbacks = timers.callbacks[1:]
				callback()
			}
			require.GreaterOrEqual(t, iterationCount, minIterationCount)
			if name == "delete" {
				require.True(t, r.log.entries[entryCount].Existed)
			} else {
				require.Equal(t, []wire.Response{expected}, r.host.responses)
			}
		})
	}
}
