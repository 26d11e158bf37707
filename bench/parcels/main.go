// Command parcels measures the peak rates of transactions beside those of plain requests, through the Go client, and checks every reply.
package main

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/client"
)

const batchSize, valueSize, workersPerClient = 64, 256, 16

var (
	workerCount = flag.Int("workers", 64, "batches in flight")
	parcelCount = flag.Int("parcels", 1<<17, "parcels of all workers")
	duration    = flag.Duration("duration", 3*time.Second, "time for each operation")

	// counter is the expected value of the hot counter, once no increment is pending.
	counter atomic.Int64
	runName = cryptorand.Text()[:4]
)

// worker owns its parcels, so it knows the length of each list.
type worker struct {
	index       int
	store       *client.Client
	filler      []byte
	eventCounts []int64
	// next is the start of the next batch of `load`.
	next    int
	pending sync.WaitGroup
}

func (w *worker) drawValue() []byte { return w.filler[rand.IntN(len(w.filler)-valueSize):][:valueSize] }

func (w *worker) transact(transaction client.Transaction, isExpected func([]client.Reply) bool) {
	w.store.SubmitTransaction(transaction, func(result client.TransactionResult) {
		if result.Err != nil || !isExpected(result.Replies) {
			log.Fatalf("%.200s has the result %.200s", fmt.Sprint(transaction.Commands[0][:2]), fmt.Sprint(result))
		}
		w.pending.Done()
	})
}

func (w *worker) submit(request client.Request) {
	w.store.Submit(request, func(result client.Result) {
		if result.Err != nil || request.Operation == client.OperationGet && result.Found && len(result.Value) != valueSize {
			log.Fatalf("%s has the result %+v", request.Key, result)
		}
		w.pending.Done()
	})
}

func (w *worker) start(operation string, parcel int) {
	tag := "{" + strconv.FormatUint(uint64(parcel**workerCount+w.index)*0x9E3779B97F4A7C15>>16, 36) + runName + "}"
	switch operation {
	case "set":
		w.submit(client.Request{Operation: client.OperationSet, Key: []byte(tag + "text"), Value: w.drawValue()})
	case "get":
		w.submit(client.Request{Operation: client.OperationGet, Key: []byte(tag + "text")})
	case "load", "scan", "scan-with-id":
		w.eventCounts[parcel]++
		count := w.eventCounts[parcel]
		transaction := client.Transaction{Commands: []client.Command{{"RPUSH", tag + "events", w.drawValue()}, {"HSET", tag, "status", strconv.FormatInt(count, 10)}}}
		if operation == "scan-with-id" {
			transaction.IdempotencyID = strconv.FormatUint(rand.Uint64(), 36)
		}
		w.transact(transaction, func(replies []client.Reply) bool { return replies[0].Integer == count })
	case "read":
		count := w.eventCounts[parcel]
		w.transact(client.Transaction{Commands: []client.Command{{"LRANGE", tag + "events", "0", "-1"}, {"HGET", tag, "status"}}}, func(replies []client.Reply) bool {
			return int64(len(replies[0].Elements)) == count && replies[1].String() == strconv.FormatInt(count, 10)
		})
	case "counter":
		counter.Add(1)
		w.transact(client.Transaction{Commands: []client.Command{{"INCR", runName}}}, func(replies []client.Reply) bool { return replies[0].Integer <= counter.Load() })
	default:
		log.Fatalf("operation %q is unknown", operation)
	}
}

// runBatch returns false once `load` has written each parcel.
func (w *worker) runBatch(operation string) bool {
	first, stride := rand.IntN(len(w.eventCounts)), len(w.eventCounts)/batchSize
	if operation == "load" {
		first, w.next = w.next, (w.next+1)%stride
	}
	w.pending.Add(batchSize)
	for index := range batchSize {
		w.start(operation, (first+index*stride)%len(w.eventCounts))
	}
	w.pending.Wait()
	return operation != "load" || w.next != 0
}

// measureRate returns operations per second.
func measureRate(workers []*worker, operation string) float64 {
	var running sync.WaitGroup
	var count atomic.Int64
	start := time.Now()
	for _, current := range workers {
		running.Go(func() {
			for hasMore := true; hasMore && (operation == "load" || time.Since(start) < *duration); count.Add(batchSize) {
				hasMore = current.runBatch(operation)
			}
		})
	}
	running.Wait()
	return float64(count.Load()) / time.Since(start).Seconds()
}

// The arguments are the operations, in order: load, set, get, scan, scan-with-id, read or counter. `load` scans each parcel once.
func main() {
	flag.Parse()
	var store *client.Client
	var err error
	workers := make([]*worker, *workerCount)
	for index := range workers {
		if index%workersPerClient == 0 {
			if store, err = client.Open(context.Background(), os.Getenv("SALVOR_CLUSTER")); err != nil {
				log.Fatal(err)
			}
		}
		workers[index] = &worker{index: index, store: store, filler: make([]byte, 1<<20), eventCounts: make([]int64, *parcelCount / *workerCount / batchSize * batchSize)}
		cryptorand.Read(workers[index].filler)
	}
	fmt.Printf("%d parcels:", *parcelCount)
	for _, operation := range flag.Args() {
		fmt.Printf(" %s %.0fk/s", operation, measureRate(workers, operation)/1000)
	}
	fmt.Println()
	if reply, _, err := store.Do(context.Background(), "INCRBY", runName, 0); err != nil || reply.Integer != counter.Load() {
		log.Fatalf("the counter is %d after %d increments: %v", reply.Integer, counter.Load(), err)
	}
}
