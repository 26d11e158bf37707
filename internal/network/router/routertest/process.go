package routertest

import (
	"context"
	"net"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

// process is a listener that can stop and start on one address. The test's goroutine calls its methods.
type process struct {
	cluster *Cluster
	name    string
	address string
	handle  func(conn *transport.Conn)
	// stop closes the listener and every connection.
	stop func()
}

func startProcess(cluster *Cluster, name string, handle func(conn *transport.Conn)) *process {
	p := &process{cluster: cluster, name: name, address: porttest.ReserveAddress(cluster.t), handle: handle}
	p.Start()
	cluster.t.Cleanup(p.Stop)
	return p
}

// Start listens on the address that the process had before.
func (p *process) Start() {
	listener := porttest.OpenListenerAt(p.cluster.t, p.address)
	ctx, cancel := context.WithCancel(context.Background())
	p.address, p.stop = listener.Addr().String(), func() { _ = listener.Close(); cancel() }
	endpoint := &transport.Endpoint{ClusterID: p.cluster.Config.ID, Name: p.name}
	go func() {
		_ = endpoint.Serve(listener, func(socket net.Conn, _ string, _ transport.Channel) {
			p.cluster.AcceptedCount.Add(1)
			conn := transport.NewConn(socket)
			defer context.AfterFunc(ctx, conn.Close)()
			defer conn.Close()
			p.handle(conn)
		})
	}()
}

// Stop closes the listener and every connection, as a crash does.
func (p *process) Stop() { p.stop() }
