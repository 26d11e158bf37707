package router

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// loseResponses makes node apply its requests and answer none.
func loseResponses(cluster *routertest.Cluster, node *routertest.Node) {
	node.Intercept(func(request *wire.Request) *wire.Response {
		cluster.ApplyRequest(request)
		return nil
	})
}

// captureRequests makes node answer every request with a copy of response, or with nothing if that is nil.
func captureRequests(node *routertest.Node, response *wire.Response) <-chan wire.Request {
	requests := make(chan wire.Request, 1<<10)
	node.Intercept(func(request *wire.Request) *wire.Response {
		requests <- *request
		if response == nil {
			return nil
		}
		return new(*response)
	})
	return requests
}

func TestDeadlineHasPassedOnTheSlowestNodeClockAtExpiry(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		drawDuration := func(name string) time.Duration { return time.Duration(rapid.Int64Range(0, 20e9).Draw(t, name)) }
		offset := drawDuration("offset")
		readNodeClock := func(now time.Duration) time.Duration { return offset + now - now*model.MaxClockDriftPercent/100 }
		var bound ClockBound
		var now time.Duration
		for range 3 {
			reading := readNodeClock(now)
			now += drawDuration("delay")
			bound.AddReading(reading, now)
		}
		now += drawDuration("age")
		attempts, request := Attempts{}, wire.Request{}
		limit := now + drawDuration("timeout")
		attempts.StartAttempt(&request, 1, &bound, now, limit)
		require.LessOrEqual(t, attempts.GetExpiry(), min(limit, now+model.MaxAttemptDuration))
		const roundingError = 4
		require.LessOrEqual(t, request.Deadline.Time, int64(readNodeClock(attempts.GetExpiry()))+roundingError)
	})
}

func TestIncident56UnknownFollowsTheDeadlineOnEveryPath(t *testing.T) {
	const timeout = 500 * time.Millisecond
	type environment struct {
		router *Router
		cancel context.CancelFunc
	}
	for name, path := range map[string]struct {
		requestTimeout, contextTimeout time.Duration
		response                       *wire.Response
		stop                           func(environment)
		expectedCause                  error
	}{
		"timeout":          {requestTimeout: timeout},
		"context deadline": {contextTimeout: timeout, expectedCause: context.DeadlineExceeded},
		"cancellation":     {stop: func(e environment) { e.cancel() }, expectedCause: context.Canceled},
		"close":            {stop: func(e environment) { e.router.Close() }, expectedCause: ErrClosed},
		"status unknown":   {requestTimeout: timeout, response: &wire.Response{Status: wire.StatusUnknown}},
		"undefined status": {requestTimeout: timeout, response: &wire.Response{Status: 200}},
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			cluster, router := startRouter(t)
			requests := captureRequests(cluster.Nodes[0], path.response)
			ctx, cancel := context.WithCancel(t.Context())
			if path.contextTimeout != 0 {
				ctx, cancel = context.WithTimeout(ctx, path.contextTimeout)
			}
			defer cancel()
			request := newSet(cluster.FindKey(0))
			request.Timeout = path.requestTimeout
			var endTime time.Duration
			outcome := make(chan error, 1)
			go func() {
				_, err := router.Execute(ctx, request)
				endTime = clock.Now()
				outcome <- err
			}()
			deadline := routertest.Receive(t, requests).Deadline.Time
			if path.stop != nil {
				path.stop(environment{router, cancel})
			}
			err := routertest.Receive(t, outcome)
			require.ErrorIs(t, err, ErrUnknown)
			if path.expectedCause != nil {
				require.ErrorIs(t, err, path.expectedCause)
			}
			for len(requests) > 0 {
				deadline = max(deadline, (<-requests).Deadline.Time)
			}
			require.Less(t, deadline, int64(endTime))
			requireNoPendingCalls(t, router)
		})
	}
}

func TestRefusalOfRetryEndsTheWriteOnlyWithProofOfAbsence(t *testing.T) {
	for name, test := range map[string]struct {
		state    wire.RouteState
		response wire.Response
		timeout  time.Duration
		expected error
	}{
		"unavailable route": {wire.RouteUnavailable, wire.Response{}, 2 * time.Second, ErrUnknown},
		"refusal":           {wire.RouteWritable, wire.Response{Status: wire.StatusTryAgain}, 2 * time.Second, ErrUnknown},
		"lone reader":       {wire.RouteReadOnly, wire.Response{Status: wire.StatusReadOnly}, 2 * time.Second, ErrUnknown},
		"undecidable":       {wire.RouteWritable, wire.Response{Status: wire.StatusTryAgain, Finding: model.FindingUndecidable}, 0, ErrUnknown},
		"absent, read-only": {wire.RouteReadOnly, wire.Response{Status: wire.StatusReadOnly, Finding: model.FindingAbsent}, 0, ErrReadOnly},
		"receipt":           {wire.RouteReadOnly, wire.Response{Decree: 1}, 0, nil},
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			cluster, router := startRouter(t)
			attempts, retries := captureRequests(cluster.Nodes[0], nil), captureRequests(cluster.Nodes[1], &test.response)
			request := newSet(cluster.FindKey(0))
			request.Timeout = test.timeout
			outcome := submitRequest(t, router, request)
			first := routertest.Receive(t, attempts)
			cluster.SetRoute(0, test.state, 1)
			require.ErrorIs(t, routertest.Receive(t, outcome), test.expected)
			if test.state != wire.RouteUnavailable {
				retry := routertest.Receive(t, retries)
				require.Equal(t, first.Write, retry.Write)
				require.Equal(t, &model.Retry{First: first.Deadline}, retry.Retry)
				require.Equal(t, test.state == wire.RouteReadOnly, retry.Deadline == model.Deadline{})
			}
		})
	}
}

func TestWriteInFlightOutlastsAnUnavailableRoute(t *testing.T) {
	sockettest.Run(t, testWriteInFlightOutlastsAnUnavailableRoute)
}

func testWriteInFlightOutlastsAnUnavailableRoute(t *testing.T) {
	cluster, router := startRouter(t)
	key := cluster.FindKey(0)
	loseResponses(cluster, cluster.Nodes[0])
	outcome := submitRequest(t, router, newSet(key))
	cluster.Nodes[0].WaitForRequests(1)
	cluster.Nodes[0].Stop()
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
	cluster.SetRoute(0, wire.RouteWritable, 1)
	require.NoError(t, routertest.Receive(t, outcome))
	require.Equal(t, 1, cluster.GetApplyCount(key))
}

func TestStoppedWriteIsNotAttemptedAgain(t *testing.T) {
	sockettest.Run(t, testStoppedWriteIsNotAttemptedAgain)
}

func testStoppedWriteIsNotAttemptedAgain(t *testing.T) {
	cluster, router := startRouter(t)
	key := cluster.FindKey(0)
	attempts := captureRequests(cluster.Nodes[0], nil)
	outcome := make(chan error, 1)
	call, err := router.Submit(newSet(key), func(_ *wire.Response, err error) { outcome <- err })
	require.NoError(t, err)
	routertest.Receive(t, attempts)
	router.mutex.Lock()
	call.attempts.expiry += time.Hour // The test must not depend on the speed of the route change.
	router.stopCall(call, context.Canceled, clock.Now())
	router.unlockAndNotify()
	cluster.SetRoute(0, wire.RouteWritable, 1)
	err = routertest.Receive(t, outcome)
	require.ErrorIs(t, err, ErrTryAgain)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, cluster.GetApplyCount(key))
}

func TestLagReachesBackToTheOldestPendingWriteOfThePartition(t *testing.T) {
	sockettest.Run(t, testLagReachesBackToTheOldestPendingWriteOfThePartition)
}

func testLagReachesBackToTheOldestPendingWriteOfThePartition(t *testing.T) {
	cluster, router := startRouter(t)
	key := cluster.FindKey(0)
	require.NoError(t, executeRequest(t, router, newSet(key)))
	requests := captureRequests(cluster.Nodes[0], nil)
	for expectedLag := range uint64(3) {
		submitRequest(t, router, newSet(key))
		request := routertest.Receive(t, requests)
		require.Equal(t, expectedLag, request.Lag)
		require.Equal(t, 2+expectedLag, request.Write.Sequence)
	}
}

func TestRouterAdoptsTheBallotOfThePrimary(t *testing.T) {
	sockettest.Run(t, testRouterAdoptsTheBallotOfThePrimary)
}

func testRouterAdoptsTheBallotOfThePrimary(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		if request.Deadline.Ballot != routertest.Ballot {
			return &wire.Response{Status: wire.StatusWrongNode, Ballot: routertest.Ballot}
		}
		return cluster.ApplyRequest(request)
	})
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(0))))
}

func TestRequestPastItsDeadlineIsRefused(t *testing.T) {
	sockettest.Run(t, testRequestPastItsDeadlineIsRefused)
}

func testRequestPastItsDeadlineIsRefused(t *testing.T) {
	cluster, router := startRouter(t)
	request := newSet(cluster.FindKey(0))
	request.Deadline = clock.Now()
	_, err := router.Submit(request, nil)
	require.ErrorIs(t, err, ErrTryAgain)
}

func TestWriteToSilentNodeIsNotSent(t *testing.T) {
	sockettest.Run(t, testWriteToSilentNodeIsNotSent)
}

func testWriteToSilentNodeIsNotSent(t *testing.T) {
	cluster := routertest.Start(t, 6)
	router := newRouter(t, cluster, testConfig)
	var isSilent atomic.Bool
	interceptWrites(router, "n0", func(conn net.Conn, data []byte) (int, error) {
		if isSilent.Load() {
			return len(data), nil
		}
		return conn.Write(data)
	})
	key := cluster.FindKey(0)
	require.NoError(t, executeRequest(t, router, newSet(key)))
	isSilent.Store(true)
	read := newGet(key)
	read.Timeout = 2 * stallTimeout
	require.ErrorIs(t, executeRequest(t, router, read), ErrTryAgain)
	outcome := submitRequest(t, router, newSet(key))
	routertest.WaitUntil(t, func() bool {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		return !router.routes[0].link.flushing
	})
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	require.ErrorIs(t, routertest.Receive(t, outcome), ErrUnavailable)
}

func TestLateWriteLengthensTheDeadlinesOfItsNode(t *testing.T) {
	sockettest.Run(t, testLateWriteLengthensTheDeadlinesOfItsNode)
}

func testLateWriteLengthensTheDeadlinesOfItsNode(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		if time.Duration(request.Deadline.Time)-clock.Now() <= AttemptDuration {
			return &wire.Response{Status: wire.StatusTryAgain, Expired: true}
		}
		return cluster.ApplyRequest(request)
	})
	for range 2 {
		require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(0))))
	}
	require.EqualValues(t, 3, cluster.Nodes[0].RequestCount.Load())
}

func TestRefusalForADisputedTimeIsNotRetried(t *testing.T) {
	sockettest.Run(t, testRefusalForADisputedTimeIsNotRetried)
}

func testRefusalForADisputedTimeIsNotRetried(t *testing.T) {
	cluster, router := startRouter(t)
	requests := captureRequests(cluster.Nodes[0], &wire.Response{Status: wire.StatusTryAgain, Detail: wire.DisputedTimeDetail})
	outcome := submitRequest(t, router, newGet(cluster.FindKey(0)))
	routertest.Receive(t, requests)
	require.ErrorIs(t, routertest.Receive(t, outcome), ErrTryAgain)
	require.Empty(t, requests)
}
