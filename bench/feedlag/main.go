// Feedlag reads the output of `salvor feed` until its end, and prints how long after its primary's clock reading each change has
// arrived. That includes the commit. The nodes must share this machine's clock.
//
//	timeout 30 salvor feed --from now | go run ./bench/feedlag
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"log"
	"os"
	"slices"
	"time"
)

func main() {
	const timeField, maxLineSize = `"time":"`, 64 << 20
	var lags []time.Duration
	var noticeCount int
	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(make([]byte, 1<<20), maxLineSize); lines.Scan(); {
		line := lines.Bytes()
		if index := bytes.LastIndex(line, []byte(timeField)); index < 0 {
			noticeCount++
		} else if written, err := time.Parse(time.RFC3339Nano, string(bytes.TrimSuffix(line[index+len(timeField):], []byte(`"}`)))); err != nil {
			log.Fatal(err)
		} else {
			lags = append(lags, time.Since(written))
		}
	}
	if lines.Err() != nil || len(lags) == 0 {
		log.Fatalf("read %d changes; error: %v", len(lags), lines.Err())
	}
	slices.Sort(lags)
	fmt.Printf("%d changes, %d gaps and losses; lag p50 %v, p99 %v, p99.9 %v, maximum %v\n",
		len(lags), noticeCount, lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)*999/1000], lags[len(lags)-1])
}
