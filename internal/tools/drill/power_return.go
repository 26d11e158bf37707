package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// powerReturnStep follows an outage of every process, and ends when every partition is healthy and the backlog is empty.
//
// Each process starts at a random time within Spread, except that LateShare of the nodes start at LateAfter, and GoneShare never.
// At DecideAfter the gone nodes are decommissioned, and from then on every loss report is approved.
type powerReturnStep struct {
	Spread      time.Duration `yaml:"spread"`
	LateShare   float64       `yaml:"late_share,omitempty"`
	LateAfter   time.Duration `yaml:"late_after"`
	GoneShare   float64       `yaml:"gone_share,omitempty"`
	DecideAfter time.Duration `yaml:"decide_after"`
	// ResendFactor is the rate of the backlog, as a multiple of the load's write rate.
	ResendFactor int `yaml:"resend_factor"`
}

func (s *powerReturnStep) validate() error {
	return cmp.Or(checkAtLeast("spread", s.Spread, time.Millisecond), checkAtLeast("late_after", s.LateAfter, 3*s.Spread),
		checkAtLeast("decide_after", s.DecideAfter, s.LateAfter), checkAtLeast("resend_factor", s.ResendFactor, 1),
		checkShare("late_share", s.LateShare), checkShare("gone_share", s.GoneShare), checkShare("late_share + gone_share", s.LateShare+s.GoneShare))
}

// plannedStart is one process's start, at delay after the return of the power.
type plannedStart struct {
	name  string
	delay time.Duration
}

// planStarts returns the starts in order. They depend only on seed and on the names of the processes.
func (s *powerReturnStep) planStarts(cluster *config.Cluster, seed uint64) (starts []plannedStart) {
	random := rand.New(rand.NewPCG(seed, 1))
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(s.Spread))) }
	countNodes := func(share float64) int { return int(math.Ceil(share * float64(len(cluster.Nodes)))) }
	for _, member := range cluster.Metas {
		starts = append(starts, plannedStart{member.Name, drawDelay()})
	}
	for rank, index := range random.Perm(len(cluster.Nodes))[countNodes(s.GoneShare):] {
		start := plannedStart{cluster.Nodes[index].Name, s.LateAfter}
		if rank >= countNodes(s.LateShare) {
			start.delay = drawDelay()
		}
		starts = append(starts, start)
	}
	slices.SortStableFunc(starts, func(a, b plannedStart) int { return cmp.Compare(a.delay, b.delay) })
	return starts
}

func (d *drill) runPowerReturn(ctx context.Context, s *powerReturnStep) error {
	if d.outage == nil || len(d.stopped) < d.countProcesses() {
		return errors.New("expected an earlier outage step that has stopped all processes")
	}
	m := &measurement{partitions: slices.Clone(d.outage.partitions), powerReturn: s}
	for index := range m.partitions {
		m.partitions[index].State = stateDead
	}
	d.startProbes(ctx, m)
	resendContext, stopResends := context.WithCancel(ctx)
	var resends errgroup.Group
	writeRate := float64(d.scenario.Load.Rate) * (1 - d.scenario.Load.ReadShare)
	resends.Go(func() error { return d.outage.backlog.Resend(resendContext, float64(s.ResendFactor)*writeRate) })
	err := d.followPowerReturn(ctx, s)
	stopResends()
	if err := cmp.Or(err, resends.Wait()); err != nil {
		return err
	}
	// A lost block that no client has read needs an approval too.
	d.session.StartPhase("scrub")
	if _, err := d.runTask(ctx, d.admin.Scrub); err != nil {
		return err
	}
	return d.approveReports(ctx, nil)
}

// followPowerReturn starts the processes, and acts as the operator.
func (d *drill) followPowerReturn(ctx context.Context, s *powerReturnStep) error {
	sleepUntil := func(delay time.Duration) error {
		return sleep.ForDuration(ctx, time.Until(d.measurement.beginTime.Add(delay)))
	}
	d.session.StartPhase("boot")
	for _, start := range s.planStarts(d.cluster.Config, d.options.Seed) {
		if start.delay == s.LateAfter && time.Since(d.measurement.beginTime) < s.LateAfter {
			d.session.StartPhase("without late nodes")
			d.printProgress("still stopped: %v", d.stopped)
			if err := sleepUntil(s.LateAfter); err != nil {
				return err
			}
			d.session.StartPhase("late nodes")
		}
		if err := cmp.Or(sleepUntil(start.delay), d.applyFault(ctx, newStartStep(start.name))); err != nil {
			return err
		}
	}
	if err := sleepUntil(s.DecideAfter); err != nil {
		return err
	}
	d.session.StartPhase("rebuild")
	if len(d.stopped) > 0 {
		if err := d.runSteps(ctx, []step{{Decommission: d.stopped}}); err != nil {
			return err
		}
	}
	// The copying of a lone survivor can reveal a lost block, which needs a further approval.
	return d.waitUntil(ctx, approvalInterval, func(ctx context.Context) error {
		if err := d.approveReports(ctx, nil); err != nil {
			return err
		}
		if count := d.outage.backlog.CountRemaining(); count > 0 {
			return fmt.Errorf("%d writes of the backlog have no acknowledgement", count)
		}
		select {
		case <-d.measurement.healthObserved:
			return describeUnwritable(d.measurement.prober.probes)
		default:
			return errors.New("not every partition is healthy")
		}
	})
}
