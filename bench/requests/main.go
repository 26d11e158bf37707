// Command requests offers the same open-loop load to Salvor or to Valkey, and prints the latencies of writes and of reads.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math"
	"runtime"
	"runtime/debug"
	"time"
)

// The search ends when its bounds differ by less than searchPrecision.
const (
	firstSearchRate = 8000
	minSearchRate   = 500
	searchPrecision = 1.1
)

// With the runtime's defaults, the generator's frequent collections take every core of the machine from the servers, for
// milliseconds each (journal/write-latency.md).
const threadsPerClient, gcPercent = 2, 400

var (
	clientName     = flag.String("client", "go", "go or cluster for Salvor, valkey for SET with WAITAOF 1 2")
	target         = flag.String("target", "", "Salvor's cluster file, or the address of Valkey's primary")
	rate           = flag.Float64("rate", 0, "operations per second, or 0 to search for the highest rate within -max-p99")
	maxTailLatency = flag.Duration("max-p99", 10*time.Millisecond, "bound on the write p99 in a search")
	duration       = flag.Duration("duration", 10*time.Second, "length of the schedule for each rate")
	readShare      = flag.Float64("read-share", 0, "share of the operations that are reads")
	keyCount       = flag.Uint64("keys", 2_000_000, "number of keys, which have a Zipf distribution")
	valueSize      = flag.Int("value-size", 256, "bytes per value")
	clientCount    = flag.Int("clients", 4, "clients, each with its own schedule; one saturates at about 40,000 operations per second")
	workerCount    = flag.Int("workers", 32, "concurrent go-redis calls of each client, for writes and again for reads; each is a pipeline of the operations that have waited")
)

func main() {
	flag.Parse()
	if *target == "" || *valueSize < keySize || *keyCount == 0 || *clientCount < 1 || *rate < 0 {
		log.Fatalf("expected -target, a -value-size of at least %d, positive -keys and -clients, and no negative -rate", keySize)
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), threadsPerClient**clientCount))
	debug.SetGCPercent(gcPercent)
	clients := make([]submitFunc, *clientCount)
	for index := range clients {
		var err error
		if clients[index], err = openClient(*clientName, *target); err != nil {
			log.Fatal(err)
		}
	}
	runSchedule(clients, cmp.Or(*rate, firstSearchRate), time.Second) // Opens the connections.
	if *rate > 0 {
		fmt.Println(runSchedule(clients, *rate, *duration))
		return
	}
	fmt.Printf("%.0f/s with a write p99 under %s\n", findHighestRate(clients), *maxTailLatency)
}

// findHighestRate doubles the rate until a schedule has an error or exceeds maxTailLatency, and then bisects.
func findHighestRate(clients []submitFunc) float64 {
	passed, failed := 0.0, math.Inf(1)
	for next := float64(firstSearchRate); failed > max(passed*searchPrecision, minSearchRate); next = min(2*next, (passed+failed)/2) {
		result := runSchedule(clients, next, *duration)
		log.Printf("%.0f/s offered: %s", next, result)
		if result.errorCount == 0 && getPercentile(result.writes, 99) < *maxTailLatency {
			passed = next
		} else {
			failed = next
		}
	}
	return passed
}
