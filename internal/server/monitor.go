package server

import (
	"errors"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/credentials"
	"github.com/pinecrest-freight/salvor/internal/metrics"
)

// monitoredServer is a node or a member. Its methods run on its event loop.
type monitoredServer interface {
	getState() metrics.State
	collectMetrics(snapshot *metrics.Snapshot)
}

// monitor implements metrics.Source. It stays off the event loop, which a replay holds, until replayed is set.
type monitor struct {
	server     monitoredServer
	loop       *eventLoop
	credential *credentials.Credential
	replayed   atomic.Bool
	// stop closes the process's first port.
	stop func()
}

// startMonitor serves the monitoring endpoints on p.Listener. It replaces p.Listener with a listener of the
// connections that speak the Salvor protocol, which wait until the process accepts them.
func (p *Process) startMonitor(server monitoredServer, loop *eventLoop, exitOnError func(error)) *monitor {
	port := p.openFirstPort(exitOnError)
	p.Listener = port.peerListener
	m := &monitor{server: server, loop: loop, credential: p.Credential}
	stopHTTP := p.serveAdmittedHTTP(port.httpListener, metrics.NewHandler(m), exitOnError)
	m.stop = func() { _ = errors.Join(port.peerListener.Close(), stopHTTP()) }
	return m
}

func (m *monitor) GetState() metrics.State {
	if !m.replayed.Load() {
		return metrics.StateReplaying
	}
	state := metrics.StateStopping
	m.loop.run(func() { state = m.server.getState() })
	return state
}

func (m *monitor) CollectMetrics(snapshot *metrics.Snapshot) {
	if m.credential != nil {
		snapshot.Add(metrics.CertificateExpiry, float64(m.credential.GetExpiryTime().Unix()))
	}
	if m.replayed.Load() {
		m.loop.run(func() { m.server.collectMetrics(snapshot) })
	}
}
