package traffic

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	recordsPerSecond, recordBurst = 1, 10
	// maxLoggedKeySize bounds the bytes of a key in a record.
	maxLoggedKeySize = 256
	// A group commit can explain a slow write if it takes 1/slowSyncDivisor of the threshold.
	slowSyncDivisor = 4
)

// SlowLog logs the requests whose latency reaches a threshold.
type SlowLog struct {
	logger      *slog.Logger
	statusNames []string
	threshold   time.Duration
	limiter     *rate.Limiter
	// omittedCount counts the slow requests since the last record.
	totalCount, omittedCount uint64
	// slowSyncs holds the last slow group commits. A write waits for two: the running one, and its own.
	slowSyncs [2]logSync
}

type logSync struct{ endedAt, duration time.Duration }

func newSlowLog(logger *slog.Logger, statusNames []string) SlowLog {
	return SlowLog{
		logger: logger, statusNames: statusNames, threshold: model.SlowThreshold(0).GetDuration(), limiter: rate.NewLimiter(recordsPerSecond, recordBurst),
	}
}

// SetThreshold applies the setting slow_request_threshold.
func (l *SlowLog) SetThreshold(threshold model.SlowThreshold) { l.threshold = threshold.GetDuration() }

// GetCount returns the number of slow requests, whether logged or not.
func (l *SlowLog) GetCount() uint64 { return l.totalCount }

// AddLogSync takes a group commit of the node's log that has ended at now.
func (l *SlowLog) AddLogSync(duration, now time.Duration) {
	if duration >= l.threshold/slowSyncDivisor {
		l.slowSyncs = [...]logSync{l.slowSyncs[1], {now, duration}}
	}
}

func (l *SlowLog) addRequest(request *Request, now time.Duration) {
	l.totalCount++
	if !l.limiter.AllowN(time.Unix(0, int64(now)), 1) {
		l.omittedCount++
		return
	}
	attributes := []any{
		"operation", operationNames[getOperationIndex(request.Operation)], "partition", request.Partition,
		"key", api.Text(request.Key[:min(len(request.Key), maxLoggedKeySize)]).String(), "status", l.statusNames[request.Status],
		"seconds", (now - request.ArrivedAt).Seconds(),
	}
	var overlap time.Duration
	for _, sync := range l.slowSyncs {
		overlap += max(0, min(sync.duration, sync.endedAt-request.ArrivedAt))
	}
	if overlap > 0 && request.Operation.IsWrite() {
		attributes = append(attributes, "log_sync_seconds", overlap.Seconds())
	}
	l.logger.Info("slow request", append(attributes, "omitted", l.omittedCount)...)
	l.omittedCount = 0
}
