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
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	approvalOperator     = "drill"
	approvalInterval     = 200 * time.Millisecond
	maxParallelApprovals = 128
)

// approveLosses is approveReports, and waits for at least one report: the leader may not have noticed the fault yet.
func (d *drill) approveLosses(ctx context.Context, s *approveStep) error {
	firstIndex := len(d.approvals)
	err := d.approveReports(ctx, func(partitions []api.Partition, reportCount int) error {
		if index := slices.IndexFunc(partitions, isUnhealthy); s.UntilHealthy && index >= 0 {
			return fmt.Errorf("partition %d is %s", partitions[index].ID, partitions[index].State)
		} else if firstIndex+reportCount == 0 {
			return errors.New("no partition had a loss report")
		}
		return nil
	})
	for _, approval := range d.approvals[firstIndex:] {
		if s.NoEmptyRestart && triage.ClassifyLoss(approval.Loss, approval.Evidence) == triage.ImpactRestartsEmpty {
			return errors.Join(err, fmt.Errorf("the approval of partition %d has restarted it empty", approval.Partition))
		}
	}
	return err
}

func isUnhealthy(partition api.Partition) bool { return partition.State != wire.StateHealthy.String() }

// approveReports approves loss reports, each with its own token, until no partition is dead or damaged, and checkEnd, which may be
// nil, returns nil. checkEnd gets the partitions as they were before the last diagnosis, and the number of reports so far.
func (d *drill) approveReports(ctx context.Context, checkEnd func(partitions []api.Partition, reportCount int) error) error {
	reportsByToken := map[string]*api.Loss{}
	waitErr := d.waitUntil(ctx, approvalInterval, func(ctx context.Context) error {
		partitions, err := d.waitUntilSettled(ctx)
		if err != nil {
			return err
		}
		diagnosis, err := d.admin.Diagnose(ctx, nil)
		if err != nil || len(diagnosis.Partitions) == 0 && checkEnd == nil {
			return err
		} else if len(diagnosis.Partitions) == 0 {
			return checkEnd(partitions, len(reportsByToken))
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

// waitForApprovedDeletions waits until no copy has a lost block of d.approvals. A scrub counts such a block as unrepairable.
func (d *drill) waitForApprovedDeletions(ctx context.Context) error {
	return d.waitUntil(ctx, approvalInterval, func(ctx context.Context) error {
		for _, approval := range d.approvals {
			if len(approval.Loss.KeyRanges) == 0 {
				continue
			}
			if recovery, err := d.admin.Recover(ctx, &approval.Partition); err != nil {
				return err
			} else if recovery.ApprovalPending {
				return fmt.Errorf("partition %d has not deleted the keys of its approved blocks", approval.Partition)
			}
		}
		return nil
	})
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
