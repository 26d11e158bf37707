package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
)

// monitoredServer is a node or a member. Its methods run on its event loop.
type monitoredServer interface {
	getState() metrics.State
	collectMetrics(snapshot *metrics.Snapshot)
	// listConditions returns those that the process knows of itself.
	listConditions() []api.Condition
	captureView(request api.Request) viewEncoder
	getDefinition() *model.Definition
}

// monitor implements metrics.Source. It stays off the event loop, which a replay holds, until replayed is set.
type monitor struct {
	server monitoredServer
	loop   eventRunner
	// credential and keeper are nil if the cluster has no credentials.
	credential *credentials.Credential
	keeper     *credentialKeeper
	replayed   atomic.Bool
	// stop closes the process's first port.
	stop func()
}

// startMonitor serves the monitoring endpoints on p.Listener. It replaces p.Listener with a listener of the
// connections that speak the Salvor protocol, which wait until the process accepts them.
func (p *Process) startMonitor(server monitoredServer, loop eventRunner, exitOnError func(error)) *monitor {
	port := p.openFirstPort(exitOnError)
	p.Listener, p.directory = port.peerListener, discovery.NewDirectory(p.Cluster, p.Credential)
	m := &monitor{server: server, loop: loop, credential: p.Credential}
	mux := http.NewServeMux()
	mux.Handle("/", metrics.NewHandler(m))
	mux.Handle("POST "+api.PathView, newViewHandler(loop, server.captureView))
	mux.Handle("POST "+api.PathMemberList, p.directory)
	if storageNode, isNode := server.(*nodeServer); isNode {
		mux.HandleFunc("POST "+api.PathTop, storageNode.newTopHandler(&m.replayed))
	}
	ctx, stopKeeper := context.WithCancel(context.Background())
	if p.Credential != nil {
		m.keeper = newCredentialKeeper(p)
		go m.keeper.maintainCredential(ctx)
		go m.keeper.maintainConnections(ctx)
		mux.HandleFunc("POST "+api.PathRevocations, m.serveRevocations)
		mux.HandleFunc("POST "+api.PathReauthenticate, m.serveReauthentication)
		mux.HandleFunc("POST "+admin.PathCredentials, m.serveCredentialReport)
		mux.Handle("POST "+admin.PathRevoke, http.NewCrossOriginProtection().Handler(http.HandlerFunc(m.serveRevoke)))
	}
	stopHTTP := p.serveAdmittedHTTP(port.httpListener, mux, exitOnError)
	m.stop = func() {
		stopKeeper()
		_ = errors.Join(port.peerListener.Close(), stopHTTP())
	}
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

func (m *monitor) DescribeConditions() (lines []string) {
	var conditions []api.Condition
	if m.credential != nil {
		conditions = api.ListCertificateConditions(m.credential.Name, m.credential.GetExpiryTime(), time.Now())
		if failure := m.credential.GetFailure(); failure != "" {
			conditions = append(conditions, api.NewCondition(api.ConditionCredentialFiles, m.credential.Name, failure))
		}
	}
	if m.replayed.Load() {
		m.loop.run(func() { conditions = append(conditions, m.server.listConditions()...) })
	}
	for _, condition := range conditions {
		lines = append(lines, fmt.Sprintf("%s: %s; next: %s", condition.Severity, condition, condition.Next))
	}
	return lines
}
