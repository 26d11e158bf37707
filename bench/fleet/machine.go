package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/bench/internal/emulated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// agent performs one machine's part of a plan.
type agent struct {
	machine
	plan      *plan
	index     int
	startTime time.Time
	// directory holds the machine's data, and is emptied at the start of each run.
	directory                                       string
	templateDirectory, scratchPath, outputDirectory string
	recorder                                        *recorder
	// serverPID is 0 while no server runs.
	serverPID atomic.Int64
}

func (p *plan) getMachine(index int) machine {
	if index < 0 || index >= len(p.Machines) {
		log.Fatalf("the machine index is %d, expected 0 to %d", index, len(p.Machines)-1)
	}
	return p.Machines[index]
}

func (p *plan) getTemplateDirectory(workDirectory string) string {
	return filepath.Join(workDirectory, fmt.Sprint("template-", p.PartitionSize))
}

func getScratchPath(workDirectory string, index int) string {
	return filepath.Join(workDirectory, fmt.Sprint("scratch-", index))
}

func (p *plan) prepareMachine(index int, workDirectory string) {
	if !p.getMachine(index).isNode() {
		return
	}
	must.Succeed(os.MkdirAll(workDirectory, 0o700))
	if p.IsLocal {
		createScratchFile(getScratchPath(workDirectory, index), localScratchSize)
	} else {
		createScratchFile(getScratchPath(workDirectory, index), scratchSize)
	}
	if p.PartitionSize > 0 {
		emulated.GenerateTemplate(p.getTemplateDirectory(workDirectory), p.PartitionSize)
	}
}

func runMachine(ctx context.Context, plan *plan, index int, workDirectory, outputDirectory string, startTime time.Time) {
	a := &agent{
		machine: plan.getMachine(index), plan: plan, index: index, startTime: startTime,
		templateDirectory: plan.getTemplateDirectory(workDirectory), scratchPath: getScratchPath(workDirectory, index), outputDirectory: outputDirectory,
	}
	log.SetPrefix(a.Name + " ")
	a.directory = filepath.Join(workDirectory, a.Name)
	must.Succeed(os.RemoveAll(a.directory))
	must.Succeed(os.MkdirAll(a.directory, 0o700))
	must.Succeed(os.MkdirAll(outputDirectory, 0o755))
	if time.Now().After(startTime) {
		log.Fatalf("the start time %v has passed", startTime)
	}
	a.recorder = newRecorder(outputDirectory, a.Name)
	defer a.recorder.close()

	samplerContext, stopSampler := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() { a.sampleCounters(samplerContext) })
	switch a.Role {
	case roleLoader:
		a.runLoader(ctx)
	case roleProber:
		a.runProber(ctx)
	case roleOperator:
		a.runOperator(ctx)
	default:
		a.runServer(ctx)
	}
	stopSampler()
	sampler.Wait()
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// getTime returns the time of a step of the schedule.
func (a *agent) getTime(seconds float64) time.Time { return a.startTime.Add(convertSeconds(seconds)) }

func (a *agent) getElapsedSeconds() float64 {
	return time.Since(a.startTime).Round(time.Millisecond).Seconds()
}

// sleepUntil reports false if ctx has ended.
func (a *agent) sleepUntil(ctx context.Context, seconds float64) bool {
	return sleep.ForDuration(ctx, time.Until(a.getTime(seconds))) == nil && ctx.Err() == nil
}

// requireBefore ends a run whose preparation is late, since the other machines do not wait.
func (a *agent) requireBefore(seconds float64, step string) {
	if elapsed := a.getElapsedSeconds(); elapsed > seconds {
		log.Fatalf("%s ended after %.1f s, expected %.1f s at most: raise -time-scale", step, elapsed, seconds)
	}
}

func (a *agent) addRecord(added record) {
	added.Time = a.getElapsedSeconds()
	a.recorder.writeRecord(added)
}
