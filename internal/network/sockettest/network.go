// Package sockettest runs a test that uses sockets in the simulated time of testing/synctest.
//
// A connection is a pair of Unix sockets, which the kernel serves from memory within the sender's system call. It has bounded
// buffers, half-close and a descriptor, so code that makes its own system calls runs unchanged. Only waiting differs: a goroutine
// blocks on a channel of the bubble, not in Go's poller, and each operation wakes those whose descriptors have become ready.
// Delivery therefore takes no time, and the clock advances only when no goroutine can continue.
//
// Unlike TCP, a connection has no TCP options but an emulated TCP_INFO, and the first write after the peer's Close fails.
package sockettest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/resolver"
)

const (
	// testTimeout ends a test whose timers keep the simulated clock running while it waits forever.
	testTimeout = 3 * time.Hour
	// shutdownDuration lets the timers expire that background goroutines await after a test. A goroutine that outlasts it is a leak.
	shutdownDuration = time.Minute
)

// networks maps the testing.TB of each running bubble to its *Network.
var networks sync.Map

// Network holds the sockets of one bubble. It implements poller.Simulation.
type Network struct {
	t testing.TB

	mutex     sync.Mutex
	listeners map[string]*listener
	openConns map[*Conn]struct{}
	dialCount int
	// wakeups has a channel for each element of awaited.
	awaited []unix.PollFd
	wakeups []chan struct{}
}

// Run calls test in a new bubble, in which package porttest opens simulated listeners. Like synctest.Test, it forbids
// t.Run and t.Parallel within test, and panics if a goroutine is left.
func Run(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	defer limitThreads()()
	synctest.Test(t, func(t *testing.T) {
		n := &Network{t: t, listeners: map[string]*listener{}, openConns: map[*Conn]struct{}{}}
		networks.Store(t, n)
		watchdog := time.AfterFunc(testTimeout, func() { panic(fmt.Sprintf("%s exceeded %v of simulated time", t.Name(), testTimeout)) })
		t.Cleanup(func() {
			watchdog.Stop()
			n.closeConns()
			time.Sleep(shutdownDuration)
			networks.Delete(t)
		})
		test(t)
	})
}

// RunSubtest is t.Run with a bubble around test.
func RunSubtest(t *testing.T, name string, test func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Run(t, test) })
}

// FindNetwork returns the network of t, or nil if Run did not create t.
func FindNetwork(t testing.TB) *Network {
	found, _ := networks.Load(t)
	n, _ := found.(*Network)
	return n
}

// Dial connects to address: within the bubble if that has claimed it, and otherwise over TCP.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return resolver.System.DialTCP(ctx, &net.Dialer{}, address)
}

// ClaimAddress directs the dials of package resolver to this network until the test ends. They are refused while nothing listens.
func (n *Network) ClaimAddress(address string) {
	n.t.Cleanup(resolver.System.OverrideDialer(address, n.dial))
}

func (n *Network) closeConns() {
	n.mutex.Lock()
	openConns := n.openConns
	n.openConns = map[*Conn]struct{}{}
	n.mutex.Unlock()
	for conn := range openConns {
		_ = conn.Close()
	}
}

// WakeReady wakes the goroutines whose descriptors are ready. It must follow a system call that bypasses Conn.
func (n *Network) WakeReady() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	pollDescriptors(n.awaited)
	for index, awaited := range n.awaited {
		if awaited.Revents != 0 {
			select {
			case n.wakeups[index] <- struct{}{}:
			default:
			}
		}
	}
}

// pollDescriptors sets Revents, and does not wait.
func pollDescriptors(descriptors []unix.PollFd) {
	_, err := unix.Poll(descriptors, 0)
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Poll(descriptors, 0)
	}
	if err != nil {
		panic(fmt.Sprintf("poll %d descriptors: %v", len(descriptors), err))
	}
}

// WaitUntilReadable blocks until descriptor is readable, or until deadline unless that is zero.
func (n *Network) WaitUntilReadable(descriptor int, deadline time.Time) {
	n.waitForEvents(descriptor, unix.POLLIN, deadline, nil)
}

// waitForEvents blocks until descriptor has one of events, deadline has passed, or interrupt is closed.
func (n *Network) waitForEvents(descriptor int, events int16, deadline time.Time, interrupt <-chan struct{}) {
	wakeup := make(chan struct{}, 1)
	n.mutex.Lock()
	n.awaited, n.wakeups = append(n.awaited, unix.PollFd{Fd: int32(descriptor), Events: events}), append(n.wakeups, wakeup)
	n.mutex.Unlock()
	n.WakeReady()
	select {
	case <-wakeup:
	case <-startTimer(deadline):
	case <-interrupt:
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := slices.Index(n.wakeups, wakeup)
	n.awaited, n.wakeups = slices.Delete(n.awaited, index, index+1), slices.Delete(n.wakeups, index, index+1)
}
