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
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
	t                testing.TB
	readers, writers *waitSet

	mutex     sync.Mutex
	listeners map[string]*listener
	openConns map[*Conn]struct{}
	dialCount int
}

// Run calls test in a new bubble, in which package porttest opens simulated listeners. Like synctest.Test, it forbids
// t.Run and t.Parallel within test, and panics if a goroutine is left.
func Run(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	defer limitThreads()()
	synctest.Test(t, func(t *testing.T) {
		readers, readersErr := newWaitSet(unix.EPOLLIN)
		writers, writersErr := newWaitSet(unix.EPOLLOUT)
		require.NoError(t, errors.Join(readersErr, writersErr))
		n := &Network{t: t, readers: readers, writers: writers, listeners: map[string]*listener{}, openConns: map[*Conn]struct{}{}}
		networks.Store(t, n)
		watchdog := time.AfterFunc(testTimeout, func() { panic(fmt.Sprintf("%s exceeded %v of simulated time", t.Name(), testTimeout)) })
		t.Cleanup(func() {
			watchdog.Stop()
			n.closeConns()
			time.Sleep(shutdownDuration)
			networks.Delete(t)
			require.NoError(t, errors.Join(readers.close(), writers.close()))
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
	n.readers.wakeReady()
	n.writers.wakeReady()
}

// WaitUntilReadable blocks until descriptor is readable, or until deadline unless that is zero.
func (n *Network) WaitUntilReadable(descriptor int, deadline time.Time) {
	wait := n.readers.prepareWait(descriptor)
	n.WakeReady()
	wait(deadline, nil)
}
