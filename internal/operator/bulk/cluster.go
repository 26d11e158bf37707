package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const retryInterval = 200 * time.Millisecond

// Store executes requests, as a router.Router does.
type Store interface {
	Execute(ctx context.Context, request router.Request) (*wire.Response, error)
}

// Cluster is the source of an export, or the target of an import.
type Cluster struct {
	Store  Store
	ID     string
	KeyMap model.KeyMap
	// Limits are those of the client's credential, or nil.
	Limits *credentials.Limits
	// WorkerCount is the number of partitions that have a request at once.
	WorkerCount int
	// Wait is how long requests are repeated while none succeeds.
	Wait time.Duration
	// ReportRetry receives the error of each request that will be repeated. It may be called concurrently.
	ReportRetry func(error)

	// succeededAt is nil before the first request.
	succeededAt atomic.Pointer[time.Time]
}

// errNoProgress accompanies the last error of a request once none has succeeded for Cluster.Wait.
var errNoProgress = errors.New("no request has succeeded")

// executeRequest repeats request while it fails with one of transientErrors.
func (c *Cluster) executeRequest(ctx context.Context, request router.Request, transientErrors ...error) (*wire.Response, error) {
	startedAt := time.Now()
	for {
		response, err := c.Store.Execute(ctx, request)
		if err == nil {
			c.succeededAt.Store(new(time.Now()))
			return response, nil
		}
		if succeededAt := c.succeededAt.Load(); succeededAt != nil && succeededAt.After(startedAt) {
			startedAt = *succeededAt
		}
		isTransient := false
		for _, class := range transientErrors {
			isTransient = isTransient || errors.Is(err, class)
		}
		switch {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case !isTransient:
			return nil, err
		case time.Since(startedAt) >= c.Wait:
			return nil, fmt.Errorf("%w for %v: %w", errNoProgress, c.Wait, err)
		}
		c.ReportRetry(err)
		pauseBeforeRetry(ctx)
	}
}

func pauseBeforeRetry(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(retryInterval):
	}
}
