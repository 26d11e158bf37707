// Package traffic measures the client requests that a node answers: their latencies, the slow ones, and on demand the busiest
// partitions and keys. It has no clock or goroutine, and belongs to the node's event loop.
package traffic

import (
	"log/slog"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// operationNames is indexed by wire.Operation. Index 0 stands for every operation without a name.
var operationNames = [...]string{
	0:                         "other",
	wire.OperationGet:         "get",
	wire.OperationExists:      "exists",
	wire.OperationSet:         "set",
	wire.OperationDelete:      "delete",
	wire.OperationScan:        "scan",
	wire.OperationExpire:      "expire",
	wire.OperationTimeToLive:  "ttl",
	wire.OperationTransaction: "transaction",
	wire.OperationQuery:       "query",
	wire.OperationExport:      "export",
}

func getOperationIndex(operation wire.Operation) int {
	if int(operation) >= len(operationNames) {
		return 0
	}
	return int(operation)
}

// Request is an answered request.
type Request struct {
	ArrivedAt time.Duration
	Key       []byte
	Partition model.PartitionID
	Operation wire.Operation
	Status    wire.Status
}

// Recorder has the measurements of one node.
type Recorder struct {
	SlowLog SlowLog
	// answered holds the requests since the last Flush, so that one reading of the clock times all of them.
	answered   []Request
	histograms [len(operationNames)]Histogram
	windows    []*Window
}

// NewRecorder returns a Recorder whose slow requests go to logger. statusNames is indexed by wire.Status.
func NewRecorder(logger *slog.Logger, statusNames []string) *Recorder {
	return &Recorder{SlowLog: newSlowLog(logger, statusNames)}
}

// AddRequest takes a request whose response is sent by the next Flush.
func (r *Recorder) AddRequest(request Request) { r.answered = append(r.answered, request) }

// Flush measures the requests since the last call.
func (r *Recorder) Flush(getTime func() time.Duration) {
	if len(r.answered) == 0 {
		return
	}
	now := getTime()
	for index := range r.answered {
		request := &r.answered[index]
		latency := now - request.ArrivedAt
		if request.Status == wire.StatusOK {
			r.histograms[getOperationIndex(request.Operation)].addLatency(latency)
		}
		if latency >= r.SlowLog.threshold {
			r.SlowLog.addRequest(request, now)
		}
		for _, window := range r.windows {
			window.addRequest(request)
		}
	}
	r.answered = slices.Delete(r.answered, 0, len(r.answered))
}

// ListHistograms returns the latencies of the successful requests, by the name of each operation that has any.
func (r *Recorder) ListHistograms() map[string]Histogram {
	histograms := make(map[string]Histogram)
	for index, histogram := range r.histograms {
		if histogram != (Histogram{}) {
			histograms[operationNames[index]] = histogram
		}
	}
	return histograms
}
