package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const pollInterval = 50 * time.Millisecond

// IsRepeatableBootstrapFailure reports whether message, the error of a bootstrap, means only that processes are slow or still start.
func IsRepeatableBootstrapFailure(message string) bool {
	return strings.Contains(message, ErrNoLeader.Error()) || strings.Contains(message, api.ErrBootstrapIncomplete.Error()) ||
		strings.Contains(message, api.BootstrapPendingPrefix)
}

// WaitUntilHealthy polls the status, through any outage of the metadata service, until every partition is
// healthy or ctx ends.
func (c *Client) WaitUntilHealthy(ctx context.Context) error {
	return c.WaitForStatus(ctx, func(status *api.Status) bool { return status.Partitions.Healthy == c.cluster.Partitions })
}

// WaitForStatus polls the status, through any outage of the metadata service, until isExpected accepts it
// or ctx ends. The error then describes the last answer.
func (c *Client) WaitForStatus(ctx context.Context, isExpected func(*api.Status) bool) error {
	lastAnswer := ErrNoLeader.Error()
	for {
		switch status, err := c.GetStatus(ctx); {
		case err == nil && isExpected(status):
			return nil
		case err == nil:
			lastAnswer = status.AppendFirstAlarm("partitions: " + status.Partitions.String())
		case errors.Is(err, ErrNoLeader):
			lastAnswer = err.Error()
		case ctx.Err() == nil:
			return err
		}
		if err := sleep.ForDuration(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w; %s", err, lastAnswer)
		}
	}
}

// Checkpoint flushes every partition to tables, and polls until they are installed or ctx ends. It returns
// the last state even with an error. The caller checks the state's Errors. progress may be nil.
func (c *Client) Checkpoint(ctx context.Context, progress func(*api.TaskState)) (*api.TaskState, error) {
	return runTask(ctx, c.PollCheckpoint, progress)
}

// Scrub verifies and repairs every block, and polls until that is done or ctx ends. It returns the last
// state even with an error. The caller checks the state's Errors. progress may be nil.
func (c *Client) Scrub(ctx context.Context, progress func(*api.TaskState)) (*api.TaskState, error) {
	return runTask(ctx, c.PollScrub, progress)
}

func runTask(
	ctx context.Context, pollTask func(context.Context, uint64) (*api.TaskState, error), progress func(*api.TaskState),
) (*api.TaskState, error) {
	taskID, lastState := rand.Uint64()|1, &api.TaskState{}
	// Each poll reaches every node, so the interval grows.
	for interval := pollInterval; ; interval = min(interval*3/2, time.Second) {
		state, err := pollTask(ctx, taskID)
		if err != nil {
			return lastState, explainUnfinishedTask(lastState, err)
		}
		lastState = state
		if progress != nil {
			progress(state)
		}
		if state.Done {
			return state, nil
		}
		if err := sleep.ForDuration(ctx, interval); err != nil {
			return state, explainUnfinishedTask(state, err)
		}
	}
}

// explainUnfinishedTask adds to err what the task last waited for.
func explainUnfinishedTask(state *api.TaskState, err error) error {
	switch len(state.WaitingFor) {
	case 0:
		return err
	case 1:
		return fmt.Errorf("%w; still waiting for %s", err, state.WaitingFor[0])
	default:
		return fmt.Errorf("%w; still waiting for %s and %d more", err, state.WaitingFor[0], len(state.WaitingFor)-1)
	}
}
