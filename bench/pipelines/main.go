// Command pipelines sends pipelines of SETs with distinct keys to RESP addresses, and counts the replies by their first word.
package main

import (
	"bufio"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/redcon"
)

var (
	connectionCount = flag.Int("connections", 400, "connections to all addresses together")
	pipelineLength  = flag.Int("length", 1000, "commands that a connection sends before it reads their replies")
	valueSize       = flag.Int("value-size", 100, "bytes per value")
	duration        = flag.Duration("duration", 20*time.Second, "time after which no pipeline starts")
)

func main() {
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("usage: pipelines [FLAGS] ADDRESS...")
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	totals, start := map[string]int{}, time.Now()
	for index := range *connectionCount {
		group.Go(func() {
			counts := map[string]int{}
			if err := runConnection(flag.Arg(index%flag.NArg()), start.Add(*duration), counts); err != nil {
				counts["failed connections"]++
			}
			mutex.Lock()
			defer mutex.Unlock()
			for word, count := range counts {
				totals[word] += count
			}
		})
	}
	group.Wait()
	seconds := time.Since(start).Seconds()
	fmt.Printf("goodput %.0f/s in %.1f s: %v\n", float64(totals["+OK"])/seconds, seconds, totals)
}

func runConnection(address string, end time.Time, counts map[string]int) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	prefix, value := rand.Text()[:8], make([]byte, *valueSize)
	_, _ = rand.Read(value)
	reader, writer := bufio.NewReader(conn), bufio.NewWriterSize(conn, 64<<10)
	encodedValue := redcon.AppendBulk(nil, value)
	for keyIndex := 0; time.Now().Before(end); {
		for range *pipelineLength {
			keyIndex++
			_, _ = fmt.Fprintf(writer, "*3\r\n$3\r\nSET\r\n$16\r\n%s%08x\r\n", prefix, keyIndex)
			_, _ = writer.Write(encodedValue) // Flush reports the error.
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		for range *pipelineLength {
			line, err := reader.ReadString('\n')
			if err != nil {
				return err
			}
			word, _, _ := strings.Cut(strings.TrimSpace(line), " ")
			counts[word]++
		}
	}
	return nil
}
