// Command conditions measures the peak rate of uncontended writes with one option of SET, and checks every reply.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

const batchSize, valueSize = 64, 256

var (
	protocol    = flag.String("protocol", "go", "go or resp")
	workerCount = flag.Int("workers", 64, "batches in flight")
	keyCount    = flag.Int("keys", 1<<17, "keys of all workers")
	duration    = flag.Duration("duration", 3*time.Second, "time for each option")
)

// write is one request, and the value that it replaces.
type write struct{ key, value, previous []byte }

// worker owns its keys, so every condition holds.
type worker struct {
	prefix, filler []byte
	// writeCount counts the overwrites, which visit the keys in turn, and newCount the writes of new keys.
	writeCount, newCount int
	sendBatch            func(option string, batch []write)
}

func (w *worker) formatValue(number int) []byte {
	offset := uint64(number) * 2654435761 % uint64(len(w.filler)-valueSize)
	return w.filler[offset:][:valueSize]
}

func (w *worker) runBatch(option string) {
	batch, ownCount := make([]write, batchSize), *keyCount / *workerCount
	for index := range batch {
		keyIndex := w.writeCount % ownCount
		batch[index] = write{value: w.formatValue(w.writeCount), previous: w.formatValue(w.writeCount - ownCount)}
		if option == "NX" {
			keyIndex, w.newCount = ownCount+w.newCount, w.newCount+1
		} else {
			w.writeCount++
		}
		batch[index].key = append(binary.BigEndian.AppendUint64(nil, uint64(keyIndex)*0x9E3779B97F4A7C15), w.prefix...)
	}
	w.sendBatch(option, batch)
}

func newGoSender(store *client.Client) func(string, []write) {
	conditions := map[string]client.Condition{"NX": client.IfAbsent, "XX": client.IfPresent, "IFEQ": client.IfEqual}
	return func(option string, batch []write) {
		var pending sync.WaitGroup
		pending.Add(len(batch))
		request := client.Request{Operation: client.OperationSet, Condition: conditions[option], ReturnPrevious: option == "GET"}
		for _, current := range batch {
			switch request.Key, request.Value = current.key, current.value; option {
			case "IFEQ":
				request.Expected = current.previous
			case "EX":
				request.TTL = time.Hour
			}
			store.Submit(request, func(result client.Result) {
				if result.Err != nil || result.ConditionFailed || option == "GET" && !bytes.Equal(result.Value, current.previous) {
					log.Fatalf("SET %s has the result %+v", option, result)
				}
				pending.Done()
			})
		}
		pending.Wait()
	}
}

func newRESPSender(address string) func(string, []write) {
	conn := mustSucceed(net.Dial("tcp", address))
	reader := bufio.NewReader(conn)
	var output, expected, actual []byte
	return func(option string, batch []write) {
		output, expected = output[:0], expected[:0]
		for _, current := range batch {
			output = appendCommand(output, option, current)
			if option == "GET" {
				expected = redcon.AppendBulk(expected, current.previous)
			} else {
				expected = redcon.AppendOK(expected)
			}
		}
		mustSucceed(conn.Write(output))
		actual = append(actual[:0], expected...)
		if mustSucceed(io.ReadFull(reader, actual)); !bytes.Equal(actual, expected) {
			log.Fatalf("SET %s has the replies %q", option, actual)
		}
	}
}

func appendCommand(output []byte, option string, current write) []byte {
	arguments := [][]byte{[]byte("SET"), current.key, current.value, []byte(option), current.previous}
	switch option {
	case "plain":
		arguments = arguments[:3]
	case "EX":
		arguments[4] = []byte("3600")
	case "NX", "XX", "GET":
		arguments = arguments[:4]
	}
	output = redcon.AppendArray(output, len(arguments))
	for _, argument := range arguments {
		output = redcon.AppendBulk(output, argument)
	}
	return output
}

func mustSucceed[Result any](result Result, err error) Result {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

// measureRate returns writes per second. Each worker writes all of its keys at least once.
func measureRate(workers []*worker, option string, duration time.Duration) float64 {
	var running sync.WaitGroup
	var count atomic.Int64
	start := time.Now()
	for _, current := range workers {
		running.Go(func() {
			for ; time.Since(start) < duration || current.writeCount < *keyCount / *workerCount; count.Add(batchSize) {
				current.runBatch(option)
			}
		})
	}
	running.Wait()
	return float64(count.Load()) / time.Since(start).Seconds()
}

// The arguments are the options, in order: plain, IFEQ, XX, NX, GET or EX.
func main() {
	flag.Parse()
	clusterFile := os.Getenv("SALVOR_CLUSTER")
	nodes := mustSucceed(config.Load(clusterFile)).Nodes
	var store *client.Client
	workers := make([]*worker, *workerCount)
	for index := range workers {
		workers[index] = &worker{prefix: []byte(rand.Text()[:16]), filler: make([]byte, 1<<20)}
		rand.Read(workers[index].filler)
		if *protocol == "resp" {
			workers[index].sendBatch = newRESPSender(nodes[index%len(nodes)].ClientAddress)
			continue
		}
		if index%16 == 0 {
			store = mustSucceed(client.Open(context.Background(), clusterFile))
		}
		workers[index].sendBatch = newGoSender(store)
	}
	measureRate(workers, "plain", *duration/2)
	fmt.Printf("%s, %d keys:", *protocol, *keyCount)
	for _, option := range flag.Args() {
		fmt.Printf(" %s %.0fk/s", option, measureRate(workers, option, *duration)/1000)
	}
	fmt.Println()
}
