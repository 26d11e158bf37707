package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

const (
	// A prober writes to each partition about every writableProbeSeconds, and within faultProbeSeconds after the fault.
	writableProbeSeconds, unwritableProbeSeconds, faultProbeSeconds = 2.0, 0.1, 0.2
	probeTimeout                                                    = 2 * time.Second
	// A write that succeeds after minStallSeconds is a stall too.
	minStallSeconds = 1.0
)

func (a *agent) runLoader(ctx context.Context) {
	schedule, workload := a.plan.Schedule, load.DefaultWorkload()
	workload.ReadShare, workload.KeyCount, workload.Rate = 0, 5_000_000, writesPerNode*a.plan.NodeCount/a.plan.LoaderCount
	if schedule.Preload > 0 {
		preload := load.Workload{
			Rate: preloadWritesPerNode * a.plan.NodeCount / a.plan.LoaderCount, KeyCount: 100_000_000, ValueSize: preloadValueSize, Timeout: workload.Timeout,
		}
		a.sendLoad(ctx, "preload", preload, schedule.Preload, schedule.PreloadEnd)
	}
	a.sendLoad(ctx, "load", workload, schedule.Load, schedule.End)
}

func (a *agent) sendLoad(ctx context.Context, name string, workload load.Workload, start, end float64) {
	if !a.sleepUntil(ctx, start-1) {
		return
	}
	options := load.Options{Workload: workload, Seed: a.plan.Seed<<16 + uint64(a.Shard), Keyspace: fmt.Sprint(name, a.Shard)}
	session := must.Get(load.Open(ctx, a.plan.getClusterFile(), options))
	defer session.Close()
	a.sleepUntil(ctx, start)
	must.Get(session.Run(ctx, load.RunOptions{
		Duration: time.Until(a.getTime(end)), Interval: convertSeconds(a.plan.Schedule.LoadInterval),
		Progress: func(summary load.Summary) { a.addRecord(record{Load: &summary}) },
	}))
}

// stall is a period in which a partition acknowledged no probe. One with an Error is also recorded when it begins, with an End of 0.
type stall struct {
	Partition  int
	Start, End float64
	// Error is that of the first failed probe.
	Error string `json:",omitempty"`
}

func (a *agent) runProber(ctx context.Context) {
	if !a.sleepUntil(ctx, a.plan.Schedule.Load) {
		return
	}
	store := must.Get(client.Open(ctx, a.plan.getClusterFile()))
	defer store.Close()
	ctx, cancel := context.WithDeadline(ctx, a.getTime(a.plan.Schedule.End))
	defer cancel()
	var probers sync.WaitGroup
	for partition, key := range generated.ListPartitionKeys(store, "probe:") {
		if partition%a.plan.ProberCount == a.Shard {
			probers.Go(func() { a.probePartition(ctx, store, partition, key) })
		}
	}
	probers.Wait()
}

// probePartition records the first probe after the fault as a stall, whatever its duration.
func (a *agent) probePartition(ctx context.Context, store *client.Client, partition int, key []byte) {
	random := rand.New(rand.NewPCG(a.plan.Seed, uint64(partition)))
	faultProbeStart, hasPassedFault := a.plan.Schedule.Fault+faultProbeSeconds*(0.25+0.75*random.Float64()), false
	for next := a.plan.Schedule.Load + writableProbeSeconds*random.Float64(); a.sleepUntil(ctx, next); {
		current := stall{Partition: partition, Start: a.getElapsedSeconds()}
		for {
			result := store.Execute(ctx, client.Request{Operation: client.OperationSet, Key: key, Value: key, Timeout: probeTimeout})
			if result.Err == nil {
				break
			}
			if !a.sleepUntil(ctx, a.getElapsedSeconds()+unwritableProbeSeconds) {
				return
			}
			if current.Error == "" {
				current.Error = result.Err.Error()
				a.addRecord(record{Stall: &current})
			}
		}
		current.End = a.getElapsedSeconds()
		isFirstAfterFault := !hasPassedFault && (next == faultProbeStart || current.End >= faultProbeStart)
		if current.Error != "" || current.End-current.Start > minStallSeconds || isFirstAfterFault {
			a.addRecord(record{Stall: &current})
		}
		next, hasPassedFault = current.End+writableProbeSeconds*(0.5+random.Float64()), hasPassedFault || isFirstAfterFault
		if !hasPassedFault {
			next = min(next, faultProbeStart)
		}
	}
}
