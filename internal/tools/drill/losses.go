package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const (
	approvalOperator     = "drill"
	approvalInterval     = 200 * time.Millisecond
	maxParallelApprovals = 128
)

// approveLosses is approveReports, and requires a report.
func (d *drill) approveLosses(ctx context.Context) error {
	err := d.approveReports(ctx)
	if err == nil && len(d.approvals) == 0 {
		return errors.New("no partition had a loss report")
	}
	return err
}

// approveReports approves loss reports, each with its own token, until no partition is dead or damaged.
func (d *drill) approveReports(ctx context.Context) error {
	reportsByToken := map[string]*api.Loss{}
	waitErr := d.waitUntil(ctx, approvalInterval, func(ctx context.Context) error {
		if _, err := d.waitUntilSettled(ctx); err != nil {
			return err
		}
		diagnosis, err := d.admin.Diagnose(ctx, nil)
		if err != nil || len(diagnosis.Partitions) == 0 {
			return err
		}
		// A node that registers between the diagnosis and this check changes the tokens of its partitions.
		if err := d.checkStartedNodes(ctx); err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(maxParallelApprovals)
		for _, partition := range diagnosis.Partitions {
			if partition.Loss != nil && diagnosis.IsComplete() && !partition.Loss.IsVerifyingTables() {
				reportsByToken[partition.Loss.Token] = partition.Loss
				group.Go(func() error {
					_, err := d.admin.Approve(ctx, partition.ID, partition.Loss.Token, approvalOperator)
					return err
				})
			}
		}
		return cmp.Or(group.Wait(), fmt.Errorf("%d partitions are dead or damaged", len(diagnosis.Partitions)))
	})
	events, err := d.admin.ListEvents(ctx, time.Time{})
	if err != nil {
		return errors.Join(waitErr, err)
	}
	firstIndex := len(d.approvals)
	for _, approval := range events.Approvals {
		if shown, isOwn := reportsByToken[approval.Loss.Token]; isOwn {
			approval.Loss = shown // The promise concerns what the operator saw before the approval.
			d.approvals = append(d.approvals, approval)
		}
	}
	return errors.Join(waitErr, checkSafeKeys(d.approvals[firstIndex:]))
}

// checkStartedNodes requires that every running node has registered, unless a fault prevents that. An earlier approval would discard its copies.
func (d *drill) checkStartedNodes(ctx context.Context) error {
	status, err := d.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if !node.Alive && !slices.Contains(d.stopped, node.Name) && !slices.Contains(d.disconnected, node.Name) {
			return fmt.Errorf("%s is running, and has not registered", node.Name)
		}
	}
	return nil
}

// checkSafeKeys requires that, of the approvals of one step, none has a lost block whose keys an earlier one called safe. The
// check of the history then covers every key that was called safe, since it tolerates only the losses in the reports.
func checkSafeKeys(approvals []api.Approval) error {
	verifiedReports := map[model.PartitionID]*api.Loss{}
	for _, approval := range approvals {
		earlier := verifiedReports[approval.Partition]
		if earlier == nil {
			if !approval.Loss.HasUnverifiedTables() {
				verifiedReports[approval.Partition] = approval.Loss
			}
			continue
		}
		for _, keys := range approval.Loss.KeyRanges {
			if !earlier.IsInLostBlock(keys.Start) || !earlier.IsInLostBlock(keys.End) {
				return fmt.Errorf(`the keys "%s" to "%s" of partition %d were reported as safe, and were unreadable after the approval`,
					keys.Start, keys.End, approval.Partition)
			}
		}
	}
	return nil
}

// listApprovedLosses returns the losses that the check of the history tolerates.
func (d *drill) listApprovedLosses() (losses []history.Loss) {
	for _, approval := range d.approvals {
		losses = append(losses, history.Loss{Partition: approval.Partition, Report: *approval.Loss})
	}
	return losses
}
