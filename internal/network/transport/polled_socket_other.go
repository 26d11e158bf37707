//go:build !linux

package transport

import "net"

// Loop belongs to nodes, which run only on Linux.
type Loop struct{}

func (*Loop) wrapConn(conn, _ net.Conn, _ Shaper, _ Channel) net.Conn { return conn }

func (*Loop) watchOutbound(*Conn, net.Conn, func()) {}
