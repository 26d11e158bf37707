// Package server runs the node and metadata state machines as real processes, with sockets, clocks and threads.
package server

import (
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"net"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/resp"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Process is what every server needs.
type Process struct {
	Cluster *config.Cluster
	Name    string
	// Credential is nil if the cluster has no credentials.
	Credential *credentials.Credential
	FS         vfs.FS
	// Listener accepts the connections of other processes and of the Go client.
	Listener net.Listener
	// WrapConn, if not nil, puts the fault layer under a connection.
	WrapConn func(conn net.Conn, peer string) net.Conn
	// GetClockOffset, if not nil, returns the error that the fault layer adds to the wall clock.
	GetClockOffset func() time.Duration
	// Descriptors comes from PlanDescriptors. The zero value is the budget under an ample limit.
	Descriptors DescriptorBudget
	Logger      *slog.Logger

	// directory is set by startMonitor.
	directory *discovery.Directory
}

// clientMemorySize bounds the buffers of a process's connections from Go clients and forwarding nodes.
const clientMemorySize = 256 << 20

func (p *Process) newRESPServer(endpoint *transport.Endpoint) *resp.Server {
	server := resp.NewServer(p.Cluster, endpoint, p.Name, p.getBudget().RESPCount)
	server.SetDirectory(p.directory)
	return server
}

func (p *Process) newEndpoint() *transport.Endpoint {
	return &transport.Endpoint{ClusterID: p.Cluster.ID, Name: p.Name, Credential: p.Credential, WrapConn: p.WrapConn, Logger: p.Logger}
}

// exitSignal carries the first result that ends a process. Its capacity is 1.
type exitSignal chan error

func (e exitSignal) Exit(err error) {
	select {
	case e <- err:
	default:
	}
}

func (e exitSignal) exitOnError(err error) {
	if err != nil {
		e.Exit(err)
	}
}

// newRandomID returns a nonzero random number.
func newRandomID() uint64 {
	var buffer [8]byte
	_, _ = rand.Read(buffer[:]) // It cannot fail.
	return binary.LittleEndian.Uint64(buffer[:]) | 1
}
