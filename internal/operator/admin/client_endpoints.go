package admin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// quarantineReadTimeout bounds the wait for one answer of a node that sends heartbeats, but whose disk may hang.
const quarantineReadTimeout = 10 * time.Minute

// GetStatus returns the cluster's summary.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return callLeader[Status](ctx, c, PathStatus, Request{})
}

// GetPartitions lists all partitions.
func (c *Client) GetPartitions(ctx context.Context) (*PartitionList, error) {
	return callLeader[PartitionList](ctx, c, PathPartitions, Request{})
}

// Diagnose evaluates one partition, or with a nil partition all that are dead or damaged. It changes nothing.
func (c *Client) Diagnose(ctx context.Context, partition *model.PartitionID) (*Diagnosis, error) {
	diagnosis, err := callLeader[Diagnosis](ctx, c, PathDiagnose, Request{Partition: partition})
	if err == nil {
		diagnosis.completeEstimates()
	}
	return diagnosis, err
}

// Recover permits the proven recovery of one partition, or with a nil partition of all. It makes one
// request; RecoverAll and RecoverPartition follow a recovery to its end.
func (c *Client) Recover(ctx context.Context, partition *model.PartitionID) (*Recovery, error) {
	return callLeader[Recovery](ctx, c, PathRecover, Request{Partition: partition})
}

// Approve accepts the loss report that token identifies, in the name of operator.
func (c *Client) Approve(ctx context.Context, partition model.PartitionID, token, operator string) (*Recovery, error) {
	return callLeader[Recovery](ctx, c, PathApprove, Request{Partition: &partition, Token: token, Operator: operator})
}

// GetHistory returns a partition's durable history.
func (c *Client) GetHistory(ctx context.Context, partition model.PartitionID) (*History, error) {
	history, err := callLeader[History](ctx, c, PathHistory, Request{Partition: &partition})
	if err == nil {
		history.completeEstimates()
	}
	return history, err
}

// PollCheckpoint starts the checkpoint taskID if it is new, and returns its state.
func (c *Client) PollCheckpoint(ctx context.Context, taskID uint64) (*TaskState, error) {
	return callLeader[TaskState](ctx, c, PathCheckpoint, Request{TaskID: taskID})
}

// PollScrub starts the scrub taskID if it is new, and returns its state.
func (c *Client) PollScrub(ctx context.Context, taskID uint64) (*TaskState, error) {
	return callLeader[TaskState](ctx, c, PathScrub, Request{TaskID: taskID})
}

// ListQuarantine lists what recoveries discarded from partition, or from all if that is nil. It waits for a live node
// for up to quarantineReadTimeout.
func (c *Client) ListQuarantine(ctx context.Context, partition *model.PartitionID) (*QuarantineList, error) {
	request := Request{TaskID: rand.Uint64() | 1, Partition: partition}
	list, err := callLeader[QuarantineList](ctx, c, PathQuarantineList, request)
	for deadline := time.Now().Add(quarantineReadTimeout); err == nil && len(list.Pending) > 0 && time.Now().Before(deadline); {
		request.Nodes = list.Pending
		rest, err := callLeader[QuarantineList](ctx, c, PathQuarantineList, request)
		if err != nil {
			return nil, err
		}
		list.Unreachable = slices.DeleteFunc(list.Unreachable, func(name string) bool { return slices.Contains(request.Nodes, name) })
		list = &QuarantineList{
			Items: append(list.Items, rest.Items...), Unreachable: append(list.Unreachable, rest.Unreachable...), Pending: rest.Pending,
			Decommissioned: append(list.Decommissioned, rest.Decommissioned...), Errors: append(list.Errors, rest.Errors...),
		}
		list.SortItems()
	}
	return list, err
}

// GetQuarantinePage returns one page of a quarantine item. A nil cursor starts at the first write. It waits like ListQuarantine.
func (c *Client) GetQuarantinePage(ctx context.Context, node, name string, cursor []byte) (*QuarantinePage, error) {
	request := Request{TaskID: rand.Uint64() | 1, Node: node, Name: name, Cursor: cursor}
	for deadline := time.Now().Add(quarantineReadTimeout); time.Now().Before(deadline); {
		if page, err := callLeader[QuarantinePage](ctx, c, PathQuarantineExport, request); err != nil || !page.IsPending {
			return page, err
		}
	}
	return nil, &RefusalError{http.StatusConflict, fmt.Sprintf("node %s did not answer within %s", node, quarantineReadTimeout)}
}

// PurgeQuarantine deletes items, which are on one node.
func (c *Client) PurgeQuarantine(ctx context.Context, items []QuarantineItem) error {
	request := Request{TaskID: rand.Uint64() | 1}
	for _, item := range items {
		request.Node, request.Names = item.Node, append(request.Names, item.Name)
	}
	for {
		// The leader waits for the node, so the loop needs no pause.
		if state, err := callLeader[TaskState](ctx, c, PathQuarantinePurge, request); err != nil || state.Done {
			return err
		}
	}
}

// Decommission declares nodes permanently lost, and returns once that is recorded.
func (c *Client) Decommission(ctx context.Context, nodes []string) error {
	_, err := callLeader[struct{}](ctx, c, PathDecommission, Request{Nodes: nodes})
	return err
}

// Recommission undoes Decommission.
func (c *Client) Recommission(ctx context.Context, nodes []string) error {
	_, err := callLeader[struct{}](ctx, c, PathRecommission, Request{Nodes: nodes})
	return err
}

// GetTimings returns the times of the stages of the last recoveries.
func (c *Client) GetTimings(ctx context.Context) (*Timings, error) {
	return callLeader[Timings](ctx, c, PathTimings, Request{})
}

// CheckStop tells whether every partition would stay writable without nodes.
func (c *Client) CheckStop(ctx context.Context, nodes []string) (*StopCheck, error) {
	return callLeader[StopCheck](ctx, c, PathCheckStop, Request{Nodes: nodes})
}

// Drain polls until node is safe to stop and holds no role, or ctx ends. It calls progress with each state.
func (c *Client) Drain(ctx context.Context, node string, progress func(*DrainState)) (*DrainState, error) {
	for {
		state, err := callLeader[DrainState](ctx, c, PathDrain, Request{Node: node})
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
	_, err := callLeader[struct{}](ctx, c, PathCancelDrain, Request{Node: node})
	return err
}
