package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/client"
)

const (
	// unknownCount is the write count of a key with a pending request, or with a write whose outcome is unknown. No request selects such a key.
	unknownCount = math.MaxUint16
	// readBackCount is the number of written keys that a load reads after its measurement.
	readBackCount = 2000
)

// load sends one kind of request to uniformly random keys. A wrong answer ends the process.
type load struct {
	generated.Dataset
	store     *client.Client
	operation string
	random    *rand.Rand
	// keyLimit is the number of keys from which the load selects.
	keyLimit uint32
	pending  sync.WaitGroup

	// mutex guards the fields below.
	mutex       sync.Mutex
	writeCounts []uint16
	// latencies count from the scheduled time of each successful request.
	latencies      []time.Duration
	writtenIndexes []uint32
	failureCount   int
	lastFailure    error
}

func runLoad(directory string, arguments []string) {
	flags := flag.NewFlagSet("load", flag.ExitOnError)
	operation := flags.String("operation", "get", "get, absent (a get of a key that does not exist), set or ifeq")
	rate := flags.Float64("rate", 1000, "requests per second")
	duration := flags.Duration("duration", 10*time.Second, "length of the schedule; with -cycles, its timeout")
	cycleCount := flags.Int("cycles", 0, "end after this number of merge cycles of node n0")
	keyLimit := flags.Uint("keys", math.MaxUint32, "use only this number of keys")
	seed := flags.Uint64("seed", rand.Uint64(), "seed of the key selection")
	pids := flags.String("pids", "", "process IDs of the nodes, whose resource usage is printed")
	must.Succeed(flags.Parse(arguments))
	if !slices.Contains([]string{"get", "absent", "set", "ifeq"}, *operation) || *rate <= 0 || *keyLimit == 0 {
		log.Fatalf("-operation is %q, -rate %v and -keys %d, expected get, absent, set or ifeq, and positive numbers", *operation, *rate, *keyLimit)
	}

	l := &load{
		Dataset: generated.LoadFile[generated.Dataset](directory, datasetFile), writeCounts: generated.LoadFile[[]uint16](directory, writeCountsFile),
		store: must.Get(client.Open(context.Background(), clusterFile)), operation: *operation, random: rand.New(rand.NewPCG(*seed, 0)),
	}
	defer l.store.Close()
	l.keyLimit = uint32(min(*keyLimit, uint(l.KeyCount)))
	l.checkKeys(64, func(number int) uint32 { return uint32(number) }) // This opens the connections.

	schedule, endSchedule := context.WithTimeout(context.Background(), *duration)
	defer endSchedule()
	var cycles <-chan []tableEvent
	if *cycleCount > 0 {
		cycles = watchMergeCycles(*cycleCount, endSchedule)
	}
	initialUsage, start := readUsage(*pids), time.Now()
	for count := 0.0; schedule.Err() == nil; count++ {
		scheduledAt := start.Add(time.Duration(count / *rate * float64(time.Second)))
		time.Sleep(time.Until(scheduledAt))
		l.submitRequest(scheduledAt)
	}
	l.pending.Wait()
	elapsed, finalUsage := time.Since(start), readUsage(*pids)

	summary := l.formatLatency(elapsed)
	if *pids != "" {
		summary += "; " + finalUsage.formatIncrease(initialUsage, len(l.latencies))
	}
	if cycles != nil && len(cycles) == 0 {
		log.Fatalf("%d merge cycles did not end within -duration %v: %s", *cycleCount, *duration, summary)
	} else if cycles != nil {
		summary += "; " + formatTableTraffic(<-cycles, start, elapsed, *cycleCount, len(l.latencies))
	}
	sampleCount := min(len(l.writtenIndexes), readBackCount)
	l.checkKeys(sampleCount, func(number int) uint32 { return l.writtenIndexes[number*len(l.writtenIndexes)/sampleCount] })
	if l.isWrite() {
		generated.SaveFile(directory, writeCountsFile, l.writeCounts)
	}
	fmt.Println(summary)
}

func (l *load) isWrite() bool { return l.operation == "set" || l.operation == "ifeq" }

// acquireKey selects a key whose value is known, and excludes it from other requests.
func (l *load) acquireKey() (index uint32, writeCount uint16) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for range 1000 {
		index = l.random.Uint32N(l.keyLimit)
		if writeCount, l.writeCounts[index] = l.writeCounts[index], unknownCount; writeCount != unknownCount {
			return index, writeCount
		}
	}
	log.Fatalf("nearly all of the %d keys have a pending request or an unknown value", l.keyLimit)
	return 0, 0
}

func (l *load) submitRequest(scheduledAt time.Time) {
	index, writeCount := l.acquireKey()
	request := client.Request{Operation: client.OperationGet, Key: l.FormatKey(index)}
	if l.operation == "absent" {
		request.Key = append(request.Key, 'x')
	}
	if l.isWrite() {
		request.Operation, request.Value = client.OperationSet, l.ComputeValue(index, writeCount+1)
	}
	if l.operation == "ifeq" {
		request.Condition, request.Expected = client.IfEqual, l.ComputeValue(index, writeCount)
	}
	l.pending.Add(1)
	l.store.Submit(request, func(result client.Result) {
		defer l.pending.Done()
		latency := time.Since(scheduledAt)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch {
		case errors.Is(result.Err, client.ErrDamaged) || result.ConditionFailed || result.Found && l.operation == "absent":
			log.Fatalf("%s of %s after %d writes has the result %+v", l.operation, request.Key, writeCount, result)
		case errors.Is(result.Err, client.ErrUnknown):
			writeCount = unknownCount
		case result.Err == nil && l.isWrite():
			writeCount, l.writtenIndexes = writeCount+1, append(l.writtenIndexes, index)
		case result.Err == nil && l.operation == "get":
			must.Succeed(l.CheckValue(index, writeCount, result.Value))
		}
		if l.writeCounts[index] = writeCount; result.Err == nil {
			l.latencies = append(l.latencies, latency)
		} else {
			l.failureCount, l.lastFailure = l.failureCount+1, result.Err
		}
	})
}

// checkKeys reads keyCount keys, while no request is pending.
func (l *load) checkKeys(keyCount int, getIndex func(number int) uint32) {
	var readers errgroup.Group
	readers.SetLimit(32)
	for number := range keyCount {
		if index := getIndex(number); l.writeCounts[index] != unknownCount {
			readers.Go(func() error {
				result := l.store.Execute(context.Background(), client.Request{Operation: client.OperationGet, Key: l.FormatKey(index), Timeout: time.Minute})
				return cmp.Or(result.Err, l.CheckValue(index, l.writeCounts[index], result.Value))
			})
		}
	}
	must.Succeed(readers.Wait())
}

func (l *load) formatLatency(elapsed time.Duration) string {
	count := len(l.latencies)
	if count == 0 {
		log.Fatalf("all %d requests failed, the last with: %v", l.failureCount, l.lastFailure)
	}
	slices.Sort(l.latencies)
	getMilliseconds := func(percent int) float64 { return l.latencies[(count-1)*percent/100].Seconds() * 1000 }
	summary := fmt.Sprintf("%.0f/s for %.0f s, %d failed; p50 %.1f, p99 %.1f, max %.0f ms",
		float64(count)/elapsed.Seconds(), elapsed.Seconds(), l.failureCount, getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
	if l.lastFailure != nil {
		summary += fmt.Sprintf("; last failure: %v", l.lastFailure)
	}
	return summary
}
