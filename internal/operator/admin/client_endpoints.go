package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// quarantineReadTimeout bounds the wait for one answer of a node that sends heartbeats, but whose disk may hang.
const quarantineReadTimeout = 10 * time.Minute

// GetStatus returns the cluster's summary.
func (c *Client) GetStatus(ctx context.Context) (*api.Status, error) {
	return callLeader[api.Status](ctx, c, api.PathStatus, api.Request{})
}

// GetPartitions lists all partitions.
func (c *Client) GetPartitions(ctx context.Context) (*api.PartitionList, error) {
	return callLeader[api.PartitionList](ctx, c, api.PathPartitions, api.Request{})
}

// Diagnose evaluates one partition, or with a nil partition all that are dead or damaged. It changes nothing.
func (c *Client) Diagnose(ctx context.Context, partition *model.PartitionID) (*api.Diagnosis, error) {
	return callLeader[api.Diagnosis](ctx, c, api.PathDiagnose, api.Request{Partition: partition})
}

// Recover permits the proven recovery of one partition, or with a nil partition of all. It makes one
// request; RecoverAll and RecoverPartition follow a recovery to its end.
func (c *Client) Recover(ctx context.Context, partition *model.PartitionID) (*api.Recovery, error) {
	return callLeader[api.Recovery](ctx, c, api.PathRecover, api.Request{Partition: partition})
}

// Approve accepts the loss report that token identifies, in the name of operator.
func (c *Client) Approve(ctx context.Context, partition model.PartitionID, token, operator string) (*api.Recovery, error) {
	return callLeader[api.Recovery](ctx, c, api.PathApprove, api.Request{Partition: &partition, Token: token, Operator: operator})
}

// GetHistory returns a partition's durable history.
func (c *Client) GetHistory(ctx context.Context, partition model.PartitionID) (*api.History, error) {
	return callLeader[api.History](ctx, c, api.PathHistory, api.Request{Partition: &partition})
}

// PollCheckpoint starts the checkpoint taskID if it is new, and returns its state.
func (c *Client) PollCheckpoint(ctx context.Context, taskID uint64) (*api.TaskState, error) {
	return callLeader[api.TaskState](ctx, c, api.PathCheckpoint, api.Request{TaskID: taskID})
}

// PollScrub starts the scrub taskID if it is new, and returns its state.
func (c *Client) PollScrub(ctx context.Context, taskID uint64) (*api.TaskState, error) {
	return callLeader[api.TaskState](ctx, c, api.PathScrub, api.Request{TaskID: taskID})
}

// ListQuarantine lists what recoveries discarded from partition, or from all if that is nil. It waits for a live node
// for up to quarantineReadTimeout.
func (c *Client) ListQuarantine(ctx context.Context, partition *model.PartitionID) (*api.QuarantineList, error) {
	request := api.Request{TaskID: rand.Uint64() | 1, Partition: partition}
	list, err := callLeader[api.QuarantineList](ctx, c, api.PathQuarantineList, request)
	for deadline := time.Now().Add(quarantineReadTimeout); err == nil && len(list.Pending) > 0 && time.Now().Before(deadline); {
		request.Nodes = list.Pending
		rest, err := callLeader[api.QuarantineList](ctx, c, api.PathQuarantineList, request)
		if err != nil {
			return nil, err
		}
		list.Unreachable = slices.DeleteFunc(list.Unreachable, func(name string) bool { return slices.Contains(request.Nodes, name) })
		list = &api.QuarantineList{
			Items: append(list.Items, rest.Items...), Unreachable: append(list.Unreachable, rest.Unreachable...), Pending: rest.Pending,
			Decommissioned: append(list.Decommissioned, rest.Decommissioned...), Errors: append(list.Errors, rest.Errors...),
		}
		list.SortItems()
	}
	return list, err
}

// GetQuarantinePage returns one page of a quarantine item. A nil cursor starts at the first write. It waits like ListQuarantine.
func (c *Client) GetQuarantinePage(ctx context.Context, node, name string, cursor []byte) (*api.QuarantinePage, error) {
	request := api.Request{TaskID: rand.Uint64() | 1, Node: node, Name: name, Cursor: cursor, MaxVersion: model.MaxClusterVersion}
	for deadline := time.Now().Add(quarantineReadTimeout); time.Now().Before(deadline); {
		if page, err := callLeader[api.QuarantinePage](ctx, c, api.PathQuarantineExport, request); err != nil || !page.IsPending {
			return page, err
		}
	}
	return nil, &RefusalError{http.StatusConflict, fmt.Sprintf("node %s did not answer within %s", node, quarantineReadTimeout)}
}

// PurgeQuarantine deletes items, which are on one node.
func (c *Client) PurgeQuarantine(ctx context.Context, items []api.QuarantineItem) error {
	request := api.Request{TaskID: rand.Uint64() | 1, MaxVersion: model.MaxClusterVersion}
	for _, item := range items {
		request.Node, request.Names = item.Node, append(request.Names, item.Name)
	}
	for {
		// The leader waits for the node, so the loop needs no pause.
		if state, err := callLeader[api.TaskState](ctx, c, api.PathQuarantinePurge, request); err != nil || state.Done {
			return err
		}
	}
}

// Decommission declares nodes permanently lost, and returns once that is recorded.
func (c *Client) Decommission(ctx context.Context, nodes []string) error {
	_, err := callLeader[struct{}](ctx, c, api.PathDecommission, api.Request{Nodes: nodes})
	return err
}

// Recommission undoes Decommission.
func (c *Client) Recommission(ctx context.Context, nodes []string) error {
	_, err := callLeader[struct{}](ctx, c, api.PathRecommission, api.Request{Nodes: nodes})
	return err
}

// GetTimings returns the times of the stages of the last recoveries.
func (c *Client) GetTimings(ctx context.Context) (*api.Timings, error) {
	return callLeader[api.Timings](ctx, c, api.PathTimings, api.Request{})
}

// CheckStop tells whether every partition would stay writable without nodes.
func (c *Client) CheckStop(ctx context.Context, nodes []string) (*api.StopCheck, error) {
	return callLeader[api.StopCheck](ctx, c, api.PathCheckStop, api.Request{Nodes: nodes})
}

// Drain polls until node is safe to stop and holds no role, or ctx ends. It calls progress with each state.
func (c *Client) Drain(ctx context.Context, node string, progress func(*api.DrainState)) (*api.DrainState, error) {
	// A request may start the drain, so the one in flight at the deadline is awaited.
	requestContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			_ = sleep.ForDuration(requestContext, c.ElectionTimeout) // An error means that Drain has returned.
		}
		cancel(context.Cause(ctx))
	})()
	for {
		state, err := callLeader[api.DrainState](requestContext, c, api.PathDrain, api.Request{Node: node})
		if err != nil || state.Done {
			return state, err
		}
		progress(state)
		if err := sleep.ForDuration(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// CancelDrain ends the drain of node, which then takes roles again.
func (c *Client) CancelDrain(ctx context.Context, node string) error {
	_, err := callLeader[struct{}](ctx, c, api.PathCancelDrain, api.Request{Node: node})
	return err
}
