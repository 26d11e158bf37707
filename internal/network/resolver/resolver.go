// Package resolver connects to host names without letting a slow name server fail every attempt.
//
// A lookup outlives the dial that started it, and its result serves later dials while the next lookup is slow or fails.
package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupInterval is the shortest time from the result of a lookup to the next lookup of that host.
	lookupInterval = 250 * time.Millisecond
	// refreshTimeout is how long after the start of a lookup a dial waits for it, if earlier addresses are known.
	refreshTimeout = 100 * time.Millisecond
	// fallbackDelay separates the concurrent attempts on the addresses of one host, as in RFC 8305.
	fallbackDelay = 250 * time.Millisecond
)

// Cache keeps the last addresses of each host. It is safe for concurrent use.
type Cache struct {
	lookUp func(ctx context.Context, host string) ([]string, error)
	mutex  sync.Mutex
	hosts  map[string]*hostState
	// dialers maps an address to the DialFunc that replaces TCP for it.
	dialers sync.Map
}

// DialFunc opens a connection to address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// OverrideDialer makes DialTCP call dial for address, until restore is called. Tests connect a simulated network with it.
func (c *Cache) OverrideDialer(address string, dial DialFunc) (restore func()) {
	c.dialers.Store(address, dial)
	return func() { c.dialers.Delete(address) }
}

// System uses the resolver of the operating system.
var System = &Cache{lookUp: newLookup(net.DefaultResolver, &net.Resolver{StrictErrors: true}), hosts: map[string]*hostState{}}

type hostResolver interface {
	LookupHost(ctx context.Context, host string) ([]string, error)
}

// newLookup reports a host as not found only if strict agrees. With a search list, lenient hides the failure of every name but the bare one.
func newLookup(lenient, strict hostResolver) func(context.Context, string) ([]string, error) {
	return func(ctx context.Context, host string) ([]string, error) {
		addresses, err := lenient.LookupHost(ctx, host)
		if isNotFound(err) {
			return strict.LookupHost(ctx, host)
		}
		return addresses, err
	}
}

func isNotFound(err error) bool {
	failure, isDNS := errors.AsType[*net.DNSError](err)
	return isDNS && failure.IsNotFound
}

type hostState struct {
	addresses []string
	err       error
	// done is nil unless a lookup is running. changedAt is when that started, or when the last one ended.
	done      chan struct{}
	changedAt time.Time
}

// ResolveAddress returns the forms of address that have an IP address as their host.
func (c *Cache) ResolveAddress(ctx context.Context, address string) (resolved []string, err error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); parseErr == nil || host == "" {
		return []string{address}, err
	}
	if state := c.maybeStartLookup(host); state.done != nil {
		var timeout <-chan time.Time
		if len(state.addresses) > 0 {
			timeout = time.After(refreshTimeout - time.Since(state.changedAt))
		}
		select {
		case <-state.done:
		case <-timeout:
		case <-ctx.Done():
			return nil, fmt.Errorf("lookup %s: %w", host, errors.Join(ctx.Err(), state.err))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.hosts[host]
	if len(state.addresses) == 0 {
		return nil, state.err
	}
	for _, ip := range state.addresses {
		resolved = append(resolved, net.JoinHostPort(ip, port))
	}
	return resolved, nil
}

func (c *Cache) maybeStartLookup(host string) hostState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := cmp.Or(c.hosts[host], &hostState{})
	if c.hosts[host] = state; state.done == nil && time.Since(state.changedAt) >= lookupInterval {
		state.done, state.changedAt = make(chan struct{}), time.Now()
		go c.runLookup(host, state)
	}
	return *state
}

// runLookup lasts as long as the resolver's own timeouts permit.
func (c *Cache) runLookup(host string, state *hostState) {
	addresses, err := c.lookUp(context.Background(), host)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil || isNotFound(err) {
		state.addresses = slices.Clone(addresses)
	}
	close(state.done)
	state.err, state.done, state.changedAt = err, nil, time.Now()
}

// DialTCP returns the first connection to any of the addresses of a host, or the first error.
func (c *Cache) DialTCP(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if dial, isOverridden := c.dialers.Load(address); isOverridden {
		return dial.(DialFunc)(ctx, address)
	}
	addresses, err := c.ResolveAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, dialer, addresses)
}

func dialAny(ctx context.Context, dialer *net.Dialer, addresses []string) (net.Conn, error) {
	if len(addresses) == 1 {
		return dialer.DialContext(ctx, "tcp", addresses[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialOthers := sync.OnceValue(func() net.Conn {
		conn, err := dialAny(ctx, dialer, addresses[1:])
		if err == nil {
			cancel()
		}
		return conn
	})
	defer time.AfterFunc(fallbackDelay, func() { dialOthers() }).Stop()
	first, err := dialer.DialContext(ctx, "tcp", addresses[0])
	if err == nil {
		cancel()
	}
	other := dialOthers()
	if other == nil {
		return first, err
	} else if err == nil {
		_ = first.Close()
	}
	return other, nil
}
