package drill

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

func (d *drill) runSteps(ctx context.Context, steps []step) error {
	for _, current := range steps {
		if err := ctx.Err(); err != nil {
			return err
		}
		d.printProgress("%s", current)
		if err := d.runStep(ctx, current); err != nil {
			return fmt.Errorf("step `%s`: %w", current, err)
		}
	}
	return nil
}

func (d *drill) runStep(ctx context.Context, s step) error {
	switch {
	case s.Phase != "":
		d.session.StartPhase(s.Phase)
		return nil
	case s.Sleep != 0:
		return sleep.ForDuration(ctx, s.Sleep)
	case s.Fill != nil:
		return d.session.Fill(ctx, d.scenario.Timeout)
	case s.Select != nil:
		return d.selectRacks(ctx, s.Select)
	case s.Overload != nil:
		d.startOverload(s.Overload)
		return nil
	case s.Roll != nil:
		return d.runSteps(ctx, planRoll(d.cluster.Config.ListRacks(), s.Roll))
	case s.Chaos != nil:
		return d.runSteps(ctx, planChaos(d.cluster.Config, d.random, s.Chaos.Rounds))
	case s.Archive != "":
		return d.runArchiveAction(ctx, s.Archive)
	case s.Outage != nil:
		return d.runOutage(ctx, s.Outage)
	case s.PowerReturn != nil:
		return d.runPowerReturn(ctx, s.PowerReturn)
	case s.Preload != nil:
		return d.preloadData(ctx, s.Preload)
	case s.Decommission != nil:
		return d.decommissionNodes(ctx, s.Decommission)
	case s.PauseRebuild != nil:
		return d.pauseRebuild(ctx)
	case s.Rebuild != nil:
		return d.measureRebuild(ctx, s.Rebuild)
	case s.Recover != nil:
		_, err := d.admin.RecoverAll(ctx, d.scenario.Timeout, nil)
		return err
	case s.ApproveLosses != nil:
		return d.approveLosses(ctx, s.ApproveLosses)
	case s.Checkpoint != nil:
		_, err := d.runTask(ctx, d.admin.Checkpoint)
		d.checkpointSequence = d.session.GetLastSequence()
		return err
	case s.Scrub != nil:
		return d.runScrub(ctx, s.Scrub)
	case s.Probe != nil:
		return d.beginMeasurement(ctx)
	case s.Watch != nil:
		return d.beginWatch(ctx, s.Watch)
	case s.Wait == waitWritable:
		return d.waitUntilWritable(ctx)
	case s.Wait == waitHealthy:
		return d.waitUntilHealthy(ctx)
	case s.Expect != nil:
		return d.checkExpectation(ctx, s.Expect)
	}
	return d.applyFault(ctx, s)
}

func (d *drill) runTask(
	ctx context.Context, task func(context.Context, func(*api.TaskState)) (*api.TaskState, error),
) (state *api.TaskState, err error) {
	err = d.runWithTimeout(ctx, func(ctx context.Context) error {
		state, err = task(ctx, nil)
		return err
	})
	if err == nil && len(state.Errors) > 0 {
		err = fmt.Errorf("%d nodes failed; the first: %s", len(state.Errors), state.Errors[0])
	}
	return state, err
}

func (d *drill) runScrub(ctx context.Context, scrub *scrubStep) error {
	if err := d.waitForApprovedDeletions(ctx); err != nil {
		return err
	}
	state, err := d.runTask(ctx, d.admin.Scrub)
	d.report.Scrubs = append(d.report.Scrubs, *state)
	switch {
	case err != nil:
		return err
	case state.BlocksUnrepairable > 0:
		return fmt.Errorf("%d blocks cannot be repaired", state.BlocksUnrepairable)
	case scrub.Clean && (state.BlocksRepaired > 0 || len(state.Unreachable) > 0):
		return fmt.Errorf("expected a clean scrub, but %d blocks were bad and %d nodes unreachable",
			state.BlocksRepaired, len(state.Unreachable))
	}
	return nil
}

// waitUntilHealthy first writes to every partition. Every member of a write set takes part in a write, so
// the status that follows cannot predate the detection of a failure.
func (d *drill) waitUntilHealthy(ctx context.Context) error {
	return d.runWithTimeout(ctx, func(ctx context.Context) error {
		prober := newProber(d.probeClient, d.cluster.Config.GetKeyMap(), listPartitionIDs(d.cluster.Config.Partitions))
		prober.probeUntilWritable(ctx)
		if err := describeUnwritable(prober.probes); err != nil {
			return fmt.Errorf("after %v: %w", d.scenario.Timeout, err)
		}
		if err := d.admin.WaitUntilHealthy(ctx); err != nil || d.measurement == nil {
			return err
		}
		// The end of the script cancels the measurement's own poll.
		select {
		case <-d.measurement.healthObserved:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (d *drill) checkExpectation(ctx context.Context, expected *expectStep) error {
	if expected.MaxTimeToWritable != 0 {
		if err := d.waitUntilWritable(ctx); err != nil {
			return err
		}
		if actual := d.measurement.findLastWriteTime().Sub(d.measurement.beginTime); actual > expected.MaxTimeToWritable {
			return fmt.Errorf("time to writable is %v, expected at most %v", actual.Round(time.Millisecond), expected.MaxTimeToWritable)
		}
	}
	minDead := max(expected.MinDead, int(math.Ceil(expected.MinDeadShare*float64(d.cluster.Config.Partitions))))
	if minDead == 0 {
		return nil
	}
	partitions, err := d.waitUntilSettled(ctx)
	dead := slices.DeleteFunc(partitions, func(partition api.Partition) bool { return partition.State != stateDead })
	if err == nil && len(dead) < minDead {
		err = fmt.Errorf("%d partitions are dead, expected at least %d", len(dead), minDead)
	}
	return err
}
