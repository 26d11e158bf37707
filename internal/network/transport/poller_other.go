//go:build !linux

package transport

import "net"

// Poller belongs to nodes, which run only on Linux.
type Poller struct{}

func (p *Poller) adoptConn(net.Conn) {}
