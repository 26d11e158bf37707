package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/go-redis/v9/maintnotifications"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// respWorkerCount is the number of pipelines in flight. A reply that waits delays only its own pipeline.
	respWorkerCount   = 128
	respPipelineDepth = 256
	respQueueLength   = 1 << 17
	respInfoTimeout   = 2 * time.Second
	keyHashTimeout    = 30 * time.Second
)

// disableRedisLog silences a log line for each failed dial. The failures are counted as errors.
var disableRedisLog = sync.OnceFunc(logging.Disable)

// respStore sends pipelines through go-redis, and never repeats a command that it may have sent.
type respStore struct {
	nodes   []*redis.Client
	queue   chan respCall
	workers sync.WaitGroup
}

type respCall struct {
	commands [][]any
	deadline time.Time
	// done receives the last command, or the reason why none was sent.
	done func(last *redis.Cmd, err error)
}

func newRESPStore(addresses []string, tlsConfig *tls.Config, password string) *respStore {
	disableRedisLog()
	s := &respStore{queue: make(chan respCall, respQueueLength)}
	for _, address := range addresses {
		s.nodes = append(s.nodes, redis.NewClient(&redis.Options{
			Addr: address, TLSConfig: tlsConfig, Password: password, Protocol: 2, DisableIdentity: true, PoolSize: respWorkerCount,
			MaxRetries: -1, DialerRetries: 1, ReadTimeout: -1, WriteTimeout: -1, ContextTimeoutEnabled: true,
			MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
		}))
	}
	for range respWorkerCount {
		s.workers.Go(s.runWorker)
	}
	return s
}

// fetchKeyHash asks one node after another, and again while one has yet to learn the hash. A release that reports none has model.KeyHashCRC32.
func (s *respStore) fetchKeyHash(ctx context.Context) (_ model.KeyHash, err error) {
	for deadline, isPending := time.Now().Add(keyHashTimeout), true; isPending && time.Now().Before(deadline); {
		isPending = false
		for _, node := range s.nodes {
			nodeCtx, cancel := context.WithTimeout(ctx, respInfoTimeout)
			info := node.InfoMap(nodeCtx, "salvor")
			cancel()
			name := cmp.Or(info.Item("Salvor", "key_hash"), model.KeyHashCRC32.String())
			hash, parseErr := model.ParseKeyHash(name)
			if err = cmp.Or(info.Err(), parseErr); err == nil {
				return hash, nil
			}
			isPending = isPending || name == api.KeyHashUnknown
		}
		isPending = isPending && sleep.ForDuration(ctx, retryInterval) == nil
	}
	return 0, fmt.Errorf("no node reports the key hash, which a history records: %w", err)
}

// Submit requires a request with a Timeout.
func (s *respStore) Submit(request client.Request, done func(client.Result)) {
	arguments := encodeRequest(&request)
	request.Key, request.Value = nil, nil
	s.queueCall([][]any{arguments}, request.Timeout, func(last *redis.Cmd, err error) {
		if err != nil {
			done(client.Result{Err: err})
		} else {
			done(convertReply(&request, last))
		}
	})
}

func (s *respStore) queueCall(commands [][]any, timeout time.Duration, done func(*redis.Cmd, error)) {
	select {
	case s.queue <- respCall{commands, time.Now().Add(timeout), done}:
	default:
		done(nil, fmt.Errorf("%w: %d requests are queued", client.ErrTryAgain, respQueueLength))
	}
}

// Close waits for the submitted requests.
func (s *respStore) Close() error {
	close(s.queue)
	s.workers.Wait()
	var failures []error
	for _, node := range s.nodes {
		failures = append(failures, node.Close())
	}
	return errors.Join(failures...)
}

// runWorker stays with one node until a connection to it fails.
func (s *respStore) runWorker() {
	nodeIndex := rand.IntN(len(s.nodes))
	for first := range s.queue {
		calls := s.fillPipeline(first)
		for range s.nodes {
			var isConnected bool
			calls, isConnected = sendPipeline(s.nodes[nodeIndex], calls)
			if isConnected {
				break
			}
			nodeIndex = (nodeIndex + 1) % len(s.nodes)
		}
		for _, call := range calls {
			call.done(nil, fmt.Errorf("%w: no node accepts connections", client.ErrTryAgain))
		}
	}
}

func (s *respStore) fillPipeline(first respCall) []respCall {
	calls := []respCall{first}
	for len(calls) < respPipelineDepth {
		select {
		case call, isOpen := <-s.queue:
			if !isOpen {
				return calls
			}
			calls = append(calls, call)
		default:
			return calls
		}
	}
	return calls
}

// sendPipeline completes calls, or returns those that it did not send because the dial failed.
func sendPipeline(node *redis.Client, calls []respCall) (unsent []respCall, isConnected bool) {
	calls = slices.DeleteFunc(calls, func(call respCall) bool {
		hasExpired := time.Now().After(call.deadline)
		if hasExpired {
			call.done(nil, fmt.Errorf("%w: the request timed out in the queue", client.ErrTryAgain))
		}
		return hasExpired
	})
	if len(calls) == 0 {
		return nil, true
	}
	ctx, cancel := context.WithDeadline(context.Background(), calls[len(calls)-1].deadline)
	defer cancel()
	pipeline := node.Pipeline()
	commands := make([]*redis.Cmd, len(calls))
	for index, call := range calls {
		for _, arguments := range call.commands {
			commands[index] = pipeline.Do(ctx, arguments...)
		}
	}
	_, err := pipeline.Exec(ctx)
	if networkErr, ok := errors.AsType[*net.OpError](err); ok && networkErr.Op == "dial" {
		return calls, false
	}
	for index, call := range calls {
		call.done(commands[index], nil)
	}
	return nil, err == nil || errors.As(err, new(redis.Error))
}
