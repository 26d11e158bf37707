package server

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// limitedListener closes a new connection at once while limit are open.
type limitedListener struct {
	net.Listener
	limit     int64
	openCount atomic.Int64
}

// limitListener requires a listener of TCP sockets.
func limitListener(listener net.Listener, limit int64) net.Listener {
	return &limitedListener{Listener: listener, limit: limit}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		counted := &countedConn{socketConn: conn.(socketConn), release: sync.OnceFunc(func() { l.openCount.Add(-1) })}
		if l.openCount.Add(1) <= l.limit {
			return counted, nil
		}
		_ = counted.Close()
	}
}

type socketConn interface {
	net.Conn
	syscall.Conn
}

type countedConn struct {
	socketConn
	release func()
}

func (c *countedConn) Close() error {
	c.release()
	return c.socketConn.Close()
}
