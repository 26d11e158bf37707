package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// checkedRate is the operations per second of the recorded history. An hour of them fits the checker's memory.
const checkedRate = 1000

// statusSample is the part of an api.Status that the report uses.
type statusSample struct {
	Leader     string
	Partitions api.PartitionCounts
	Rebuild    api.RebuildStatus
	Conditions []string
	TableBytes int64
	// SentBytes and ReceivedBytes are the copied bytes of each node's run, by its index.
	SentBytes, ReceivedBytes []int64
}

func (a *agent) runOperator(ctx context.Context) {
	schedule := a.plan.Schedule
	operator := must.Get(admin.OpenClient(must.Get(config.Load(a.plan.getClusterFile())), ""))
	if !a.sleepUntil(ctx, schedule.ServerStart) {
		return
	}
	if schedule.Install > 0 {
		a.bootstrapCluster(ctx, operator, schedule.Install)
		generated.SeedPartitions(a.plan.getClusterFile())
		a.requireBefore(schedule.Install-1, "the first write of each partition")
	} else {
		a.bootstrapCluster(ctx, operator, schedule.Preload)
	}
	if !a.sleepUntil(ctx, schedule.Load) {
		return
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { a.sampleStatus(ctx, operator) })
	tasks.Go(func() { a.checkHistory(ctx) })
	for _, event := range []float64{schedule.Fault, schedule.Return, schedule.LateReturn} {
		tasks.Go(func() {
			if event > 0 && a.sleepUntil(ctx, event-1) {
				a.addRecord(record{Partitions: must.Get(operator.GetPartitions(ctx)).Partitions})
			}
		})
	}
	if a.sleepUntil(ctx, schedule.Replace) {
		if lostNames := a.plan.listNames(roleLost); len(lostNames) > 0 {
			must.Succeed(operator.Decommission(ctx, lostNames))
		} else {
			must.Get(operator.SetSettings(ctx, []string{"replace_after=5s"}))
		}
	}
	tasks.Wait()
}

func (a *agent) bootstrapCluster(ctx context.Context, operator *admin.Client, deadlineSeconds float64) {
	ctx, cancel := context.WithDeadline(ctx, a.getTime(deadlineSeconds))
	defer cancel()
	for _, err := operator.Bootstrap(ctx); err != nil; _, err = operator.Bootstrap(ctx) {
		if !a.sleepUntil(ctx, a.getElapsedSeconds()+0.5) {
			log.Fatalf("bootstrap: %v", err)
		}
	}
	must.Succeed(operator.WaitUntilHealthy(ctx))
}

func (a *agent) sampleStatus(ctx context.Context, operator *admin.Client) {
	schedule := a.plan.Schedule
	for next := schedule.Load; next < schedule.End && a.sleepUntil(ctx, next); next = max(next+schedule.LoadInterval/4, a.getElapsedSeconds()) {
		requestContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		status, err := operator.GetStatus(requestContext)
		cancel()
		if err != nil {
			log.Printf("status: %v", err)
			continue
		}
		sample := &statusSample{
			Leader: status.Leader, Partitions: status.Partitions, Rebuild: status.Rebuild,
			SentBytes: make([]int64, a.plan.NodeCount), ReceivedBytes: make([]int64, a.plan.NodeCount),
		}
		for _, node := range status.Nodes {
			index := a.plan.findMachine(node.Name)
			sample.SentBytes[index], sample.ReceivedBytes[index] = node.RebuildBytesSent, node.RebuildBytesReceived
			sample.TableBytes += node.TableBytes
		}
		for _, condition := range status.Conditions {
			sample.Conditions = append(sample.Conditions, string(condition.Kind))
		}
		slices.Sort(sample.Conditions)
		sample.Conditions = slices.Compact(sample.Conditions)
		a.addRecord(record{Status: sample})
	}
}

// checkHistory still makes the final reads and the check when ctx has ended.
func (a *agent) checkHistory(ctx context.Context) {
	historyPath := filepath.Join(a.directory, "history.jsonl")
	loadOutput, err := newCommand(ctx, "salvor", "load", "--cluster", a.plan.getClusterFile(), "--history", historyPath,
		"--rate", strconv.Itoa(checkedRate), "--keys", "200000", "--conditional-share", "0.1", "--seed", strconv.FormatUint(a.plan.Seed, 10),
		"--interval", "1h", "--duration", time.Until(a.getTime(a.plan.Schedule.End)).String()).CombinedOutput()
	if err != nil && !errors.Is(err, context.Canceled) {
		log.Printf("load: %v: %s", err, loadOutput)
	}
	output, err := newCommand(context.Background(), "salvor", "check", "--offline", historyPath).CombinedOutput()
	if err != nil {
		output = fmt.Appendf(nil, "THE CHECK FAILED: %v\n%s", err, output)
	}
	a.addRecord(record{Check: string(output)})
}
