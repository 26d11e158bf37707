package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// RecoverAll applies every proven recovery. It returns once nothing is in progress, and either nothing is
// dead or unconfirmed, or wait has passed. After wait it also returns, with InProgress above 0, once no partition has
// advanced for StallTimeout. Partitions that serve reads delay it by at most ReadOnlyTimeout.
// It outlasts an outage of the metadata service until wait has passed.
//
// The result merges all answers, and is valid even with an error. progress, which may be nil, receives it
// after each answer.
func (c *Client) RecoverAll(ctx context.Context, wait time.Duration, progress func(*api.Recovery)) (*api.Recovery, error) {
	return c.followRecovery(ctx, nil, &api.Recovery{}, wait, progress)
}

// RecoverPartition is RecoverAll for one partition.
func (c *Client) RecoverPartition(
	ctx context.Context, partition model.PartitionID, wait time.Duration, progress func(*api.Recovery),
) (*api.Recovery, error) {
	return c.followRecovery(ctx, &partition, &api.Recovery{}, wait, progress)
}

// ApproveAfterArchiveRead repeats Approve until timeout while the leader awaits a read of the archive, and calls onRetry before
// each repetition. The leader accepts only an answer of the last second, so a pause between requests can miss each one.
func (c *Client) ApproveAfterArchiveRead(
	ctx context.Context, partition model.PartitionID, token, operator string, timeout time.Duration, onRetry func(),
) (*api.Recovery, error) {
	deadline := time.Now().Add(timeout)
	for {
		answer, err := c.Approve(ctx, partition, token, operator)
		if !isRefusal(err) || !strings.Contains(err.Error(), api.ArchiveReadOverdueMessage) || !time.Now().Before(deadline) {
			return answer, err
		}
		onRetry()
	}
}

// FollowApproval continues from the answer of Approve as RecoverPartition does.
func (c *Client) FollowApproval(
	ctx context.Context, partition model.PartitionID, answer *api.Recovery, wait time.Duration, progress func(*api.Recovery),
) (*api.Recovery, error) {
	return c.followRecovery(ctx, &partition, answer, wait, progress)
}

func (c *Client) followRecovery(
	ctx context.Context, partition *model.PartitionID, total *api.Recovery, wait time.Duration, progress func(*api.Recovery),
) (*api.Recovery, error) {
	waitDeadline := time.Now().Add(wait)
	lastAdvance := waitDeadline
	var completeSince time.Time
	// Only a new extreme counts as an advance, so partitions that alternate between states cannot extend the loop.
	mostRecovered, fewestInProgress := 0, math.MaxInt
	for {
		answer, err := c.Recover(ctx, partition)
		hasWaited := !time.Now().Before(waitDeadline)
		if errors.Is(err, ErrNoLeader) && !hasWaited {
			continue
		} else if err != nil {
			return total, err
		}
		total = mergeRecoveries(total, answer)
		if progress != nil {
			progress(total)
		}
		if total.InProgress == 0 && (len(total.Unrecovered) == 0 && total.Unconfirmed == "" || hasWaited) {
			return total, nil
		}
		if !total.IsComplete() {
			completeSince = time.Time{}
		} else if completeSince.IsZero() {
			completeSince = time.Now()
		} else if time.Since(completeSince) > c.ReadOnlyTimeout {
			return total, nil
		}
		if hasWaited && (len(total.Recovered) > mostRecovered || total.InProgress < fewestInProgress) {
			mostRecovered, fewestInProgress = max(mostRecovered, len(total.Recovered)), min(fewestInProgress, total.InProgress)
			lastAdvance = time.Now()
		}
		if time.Since(lastAdvance) > c.StallTimeout && time.Since(lastAdvance) > c.StallTimeout+c.getIsolationTimeout(ctx) {
			return total, nil
		}
		if err := sleep.ForDuration(ctx, pollInterval); err != nil {
			return total, err
		}
	}
}

// getIsolationTimeout returns the stored setting, or 0 if the leader does not tell it.
func (c *Client) getIsolationTimeout(ctx context.Context) (timeout time.Duration) {
	if settings, err := c.GetSettings(ctx); err == nil {
		timeout, _ = time.ParseDuration(settings.Values["isolation_timeout"])
	}
	return timeout
}

// mergeRecoveries returns the state of answer, with the earlier recoveries of partitions that still serve.
func mergeRecoveries(earlier, answer *api.Recovery) *api.Recovery {
	recovered := map[model.PartitionID]api.Recovered{}
	for _, partition := range slices.Concat(earlier.Recovered, answer.Recovered) {
		recovered[partition.ID] = partition
	}
	for _, id := range answer.Unrecovered {
		delete(recovered, id)
	}
	merged := *answer
	merged.HasNewReport = earlier.HasNewReport
	merged.Recovered = slices.SortedFunc(maps.Values(recovered), func(a, b api.Recovered) int { return cmp.Compare(a.ID, b.ID) })
	return &merged
}
