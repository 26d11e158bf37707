package main

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"
)

const (
	keyFormat    = "parcel:%016x"
	keySize      = 23
	zipfExponent = 1.01
)

// operation is a write, or a read if value is nil. Each value starts with its key.
type operation struct {
	key, value    []byte
	scheduledTime time.Time
	result        *scheduleResult
}

// scheduleResult collects the outcomes of one schedule.
type scheduleResult struct {
	pending       sync.WaitGroup
	mutex         sync.Mutex
	writes, reads *hdrhistogram.Histogram
	errorCount    int
	lastError     error
	elapsed       time.Duration
}

// recordOutcome counts the latency from the scheduled time. value is what a read has found.
func (o *operation) recordOutcome(value []byte, err error) {
	latency, result := time.Since(o.scheduledTime).Microseconds(), o.result
	if len(value) > 0 && (len(value) != *valueSize || !bytes.HasPrefix(value, o.key)) {
		log.Fatalf("the read of %s returned a value that no write of it had: %q", o.key, value)
	}
	defer result.pending.Done()
	result.mutex.Lock()
	defer result.mutex.Unlock()
	if err == nil && o.value == nil {
		err = result.reads.RecordValue(latency)
	} else if err == nil {
		err = result.writes.RecordValue(latency)
	}
	if err != nil {
		result.errorCount++
		result.lastError = err
	}
}

// runSchedule submits operations with Poisson arrivals, and waits for their outcomes.
func runSchedule(clients []submitFunc, rate float64, duration time.Duration) *scheduleResult {
	result := &scheduleResult{writes: newHistogram(), reads: newHistogram()}
	start := time.Now()
	for _, submit := range clients {
		result.pending.Go(func() { submitOperations(submit, rate/float64(len(clients)), duration, result) })
	}
	result.pending.Wait()
	result.elapsed = time.Since(start)
	return result
}

func submitOperations(submit submitFunc, rate float64, duration time.Duration, result *scheduleResult) {
	source := rand.NewChaCha8([32]byte([]byte(cryptorand.Text() + cryptorand.Text())))
	random := rand.New(source)
	keys := rand.NewZipf(random, zipfExponent, 1, *keyCount-1)
	start := time.Now()
	for offset := time.Duration(0); offset < duration; offset += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
		next := &operation{key: fmt.Appendf(nil, keyFormat, keys.Uint64()), scheduledTime: start.Add(offset), result: result}
		if random.Float64() >= *readShare {
			next.value = make([]byte, *valueSize)
			_, _ = source.Read(next.value[copy(next.value, next.key):])
		}
		sleepUntil(next.scheduledTime)
		result.pending.Add(1)
		submit(next)
	}
}

// sleepUntil avoids time.Sleep, which rounds up to a millisecond in an idle process.
func sleepUntil(end time.Time) {
	for remaining := time.Until(end); remaining > 0; remaining = time.Until(end) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
	}
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

func getPercentile(histogram *hdrhistogram.Histogram, percentile float64) time.Duration {
	return time.Duration(histogram.ValueAtQuantile(percentile)) * time.Microsecond
}

func formatLatencies(histogram *hdrhistogram.Histogram) string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms", 1e3*getPercentile(histogram, 50).Seconds(), 1e3*getPercentile(histogram, 99).Seconds())
}

func (r *scheduleResult) String() string {
	goodput := float64(r.writes.TotalCount()+r.reads.TotalCount()) / r.elapsed.Seconds()
	text := fmt.Sprintf("goodput %.0f/s; write %s", goodput, formatLatencies(r.writes))
	if r.reads.TotalCount() > 0 {
		text += "; read " + formatLatencies(r.reads)
	}
	if r.errorCount > 0 {
		text += fmt.Sprintf("; %d errors, the last: %v", r.errorCount, r.lastError)
	}
	return text
}
