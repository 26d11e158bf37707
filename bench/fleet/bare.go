package main

import (
	"context"
	"crypto/rand"
	"io"
	"math"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/bench/internal/emulated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	pieceSize, barePeerCount = 512 << 10, 4
	// The nodes of one machine share its disk, so each has a smaller scratch file.
	scratchSize, localScratchSize = 2 << 30, 32 << 20
	// The first byte of a connection selects whether the rest is returned or discarded.
	modeEcho, modeDiscard byte = 'e', 'd'
)

// bareLimits is what one node's hardware does without a server. Times are in seconds, and rates in bytes per second.
type bareLimits struct {
	RoundTrip, RoundTripP99, Sync, DiskWriteRate, DiskReadRate float64
	// All nodes send and receive at once for DuplexRate. For SendRate, the node's peers only receive.
	DuplexRate, SendRate float64
}

// measureBareLimits also starts the receiver of the peers' measurements.
func (a *agent) measureBareLimits(ctx context.Context) {
	listenHost := "0.0.0.0"
	if a.plan.IsLocal {
		listenHost = loopbackHost
	}
	go serveBareConnections(must.Get(net.Listen("tcp", net.JoinHostPort(listenHost, strconv.Itoa(a.Port+barePortOffset)))))
	var limits bareLimits
	step := a.plan.Schedule.ServerStart / 11
	a.sleepUntil(ctx, 0)
	a.measureDisk(&limits, step)
	a.sleepUntil(ctx, 3.5*step)
	connection, message := dialBare(a.listNextNodes(1)[0], modeEcho), make([]byte, 300)
	defer connection.Close()
	roundTrips := a.measureDurations(5*step, func() {
		must.Get(connection.Write(message))
		must.Get(io.ReadFull(connection, message))
	})
	limits.RoundTrip, limits.RoundTripP99 = getQuantile(roundTrips, 0.5), getQuantile(roundTrips, 0.99)
	limits.DuplexRate = a.sendToPeers(ctx, a.listNextNodes(1), math.MaxFloat64, 5.5*step, 7.5*step)
	start := (7.5 + 1.5*float64(a.index%2)) * step
	limits.SendRate = a.sendToPeers(ctx, a.listNextNodes(2), math.MaxFloat64, start, start+1.5*step)
	a.addRecord(record{Bare: &limits})
}

// measureDurations repeats operation at least once, and until end in the schedule. A slow machine is then on time for the next step.
func (a *agent) measureDurations(end float64, operation func()) (seconds []float64) {
	for start := time.Now(); len(seconds) == 0 || start.Before(a.getTime(end)); start = time.Now() {
		operation()
		seconds = append(seconds, time.Since(start).Seconds())
	}
	return seconds
}

// createScratchFile allocates the file by writing it, so that later writes change no metadata.
func createScratchFile(path string, size int64) {
	if info, err := os.Stat(path); err == nil && info.Size() == size {
		return
	}
	file := must.Get(os.Create(path))
	defer file.Close()
	must.Get(io.CopyN(file, rand.Reader, size))
	must.Succeed(file.Sync())
	must.Succeed(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// measureDisk has one direct request in flight, and takes the first three steps of the schedule.
func (a *agent) measureDisk(limits *bareLimits, step float64) {
	file, piece := emulated.OpenKernelFile(a.scratchPath), vfs.NewAlignedBuffer(pieceSize)
	defer file.Close()
	size, offset := must.Get(file.Size()), int64(0)
	measureRate := func(end float64, transfer func(offset int64)) float64 {
		start := time.Now()
		pieceCount := len(a.measureDurations(end, func() {
			transfer(offset)
			offset = (offset + pieceSize) % size
		}))
		must.Succeed(file.Sync())
		return float64(pieceCount*pieceSize) / time.Since(start).Seconds()
	}
	limits.DiskReadRate = measureRate(step, func(offset int64) { must.Get(file.ReadDirectAt(piece, offset)) })
	limits.DiskWriteRate = measureRate(2*step, func(offset int64) { must.Succeed(file.WriteDirectAt(piece, offset)) })
	limits.Sync = getQuantile(a.measureDurations(3*step, func() {
		must.Succeed(file.WriteDirectAt(piece[:vfs.SectorSize], 0))
		must.Succeed(file.Sync())
	}), 0.5)
}

// listNextNodes returns barePeerCount nodes from the next one on, whose indexes differ by stride.
func (a *agent) listNextNodes(stride int) (peers []machine) {
	for number := range barePeerCount {
		if index := (a.index + 1 + number*stride) % a.plan.NodeCount; index != a.index {
			peers = append(peers, a.plan.Machines[index])
		}
	}
	return peers
}

func dialBare(peer machine, mode byte) net.Conn {
	connection := must.Get(net.Dial("tcp", net.JoinHostPort(peer.Host, strconv.Itoa(peer.Port+barePortOffset))))
	must.Get(connection.Write([]byte{mode}))
	return connection
}

func serveBareConnections(listener net.Listener) {
	for {
		connection := must.Get(listener.Accept())
		go func() {
			defer connection.Close()
			buffer := make([]byte, pieceSize)
			_, err := connection.Read(buffer[:1])
			for isEcho := buffer[0] == modeEcho; err == nil; {
				var count int
				if count, err = connection.Read(buffer); err == nil && isEcho {
					_, err = connection.Write(buffer[:count])
				}
			}
		}()
	}
}

// sendToPeers sends at most maxRate bytes per second between two times of the schedule, and returns the rate at which they arrived.
func (a *agent) sendToPeers(ctx context.Context, peers []machine, maxRate, start, end float64) float64 {
	if !a.sleepUntil(ctx, start) {
		return 0
	}
	ctx, cancel := context.WithDeadline(ctx, a.getTime(end))
	defer cancel()
	limiter, piece, startTime := rate.NewLimiter(rate.Limit(maxRate), len(peers)*pieceSize), make([]byte, pieceSize), time.Now()
	var sentSize atomic.Int64
	var senders sync.WaitGroup
	for _, peer := range peers {
		senders.Go(func() {
			connection := dialBare(peer, modeDiscard).(*net.TCPConn)
			defer connection.Close()
			for limiter.WaitN(ctx, pieceSize) == nil {
				sentSize.Add(int64(must.Get(connection.Write(piece))))
			}
			must.Succeed(connection.CloseWrite())
			must.Get(io.Copy(io.Discard, connection)) // The peer closes once it has read everything.
		})
	}
	senders.Wait()
	return float64(sentSize.Load()) / time.Since(startTime).Seconds()
}
