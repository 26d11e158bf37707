package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const retryInterval = 200 * time.Millisecond

// Fill writes each key of the workload once, and retries failures for retryTimeout.
func (s *Session) Fill(ctx context.Context, retryTimeout time.Duration) error {
	keys := make([]string, s.workload.KeyCount)
	for index := range keys {
		keys[index] = s.FormatKey(index)
		s.markWritten(index)
	}
	return s.WriteKeys(ctx, keys, retryTimeout)
}

// WriteKeys writes each of keys once, and retries failures for retryTimeout.
func (s *Session) WriteKeys(ctx context.Context, keys []string, retryTimeout time.Duration) error {
	failed, err := s.applyToKeys(ctx, history.Operation{Kind: history.Put}, keys, retryTimeout)
	if err == nil && len(failed) > 0 {
		err = fmt.Errorf("%d of %d keys could not be written within %v; key %s: %w",
			len(failed), len(keys), retryTimeout, api.Text(failed[0].Key), failed[0].err)
	}
	return err
}

// ReadBack makes the final read of each key, and retries failures for retryTimeout. It returns the number
// of keys that stayed unreadable, by error prefix.
func (s *Session) ReadBack(ctx context.Context, keys []string, retryTimeout time.Duration) (map[string]int, error) {
	failed, err := s.applyToKeys(ctx, history.Operation{Kind: history.Get, Final: true}, keys, retryTimeout)
	return countByPrefix(failed), err
}

// TryReads reads each key once, and returns the number of failures by error prefix.
func (s *Session) TryReads(ctx context.Context, keys []string) (map[string]int, error) {
	failed, err := s.applyToKeys(ctx, history.Operation{Kind: history.Get}, keys, 0)
	return countByPrefix(failed), err
}

func countByPrefix(failed []call) map[string]int {
	counts := map[string]int{}
	for _, current := range failed {
		counts[classifyError(current.err).prefix]++
	}
	return counts
}

// applyToKeys sends template to each key at least once, and returns the calls whose last attempt failed.
func (s *Session) applyToKeys(ctx context.Context, template history.Operation, keys []string, retryTimeout time.Duration) ([]call, error) {
	sender := s.newSender(0, nil)
	failed, err := sender.sendToKeys(ctx, template, keys)
	isTransient := func(current call) bool { return !errors.Is(current.err, client.ErrDamaged) }
	for deadline := time.Now().Add(retryTimeout); err == nil && slices.ContainsFunc(failed, isTransient) && time.Now().Before(deadline); {
		if err := sleep.ForDuration(ctx, retryInterval); err != nil {
			return nil, err
		}
		keys = nil
		for _, current := range failed {
			keys = append(keys, current.Key)
		}
		failed, err = sender.sendToKeys(ctx, template, keys)
	}
	return failed, err
}

// sendToKeys keeps one batch in flight, and returns the calls that failed.
func (s *sender) sendToKeys(ctx context.Context, template history.Operation, keys []string) (failed []call, err error) {
	for batch := range slices.Chunk(keys, maxBatchSize) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		calls := make([]call, len(batch))
		for index, key := range batch {
			calls[index].Operation = template
			if calls[index].Key = key; !template.Kind.IsWrite() {
				calls[index].Kind = history.GetReadKind(key)
			}
		}
		if err := s.sendBatch(calls); err != nil {
			return nil, err
		}
		if err := s.waitForResults(); err != nil {
			return nil, err
		}
		failed = append(failed, slices.DeleteFunc(calls, func(current call) bool { return current.err == nil })...)
	}
	return failed, nil
}
