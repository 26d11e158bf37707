package server

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// linkFault returns whether the process name can send to peer, which is empty for a client, and the error that ends their connection.
type linkFault func(name, peer string) (isBlocked bool, err error)

func noFault(_, _ string) (bool, error) { return false, nil }

func (c *testCluster) setFault(fault linkFault) { c.fault.Store(&fault) }

// faultyConn is a transport.Shaper that applies a linkFault.
type faultyConn struct {
	net.Conn
	getState func() (isBlocked bool, err error)
	isClosed *atomic.Bool
}

func (c faultyConn) ReserveWrite(byteCount int) (int, time.Duration, error) {
	isBlocked, err := c.getState()
	if isBlocked {
		return 0, 10 * time.Millisecond, err
	}
	return byteCount, 0, err
}

func (faultyConn) LimitRead(byteCount int) int { return byteCount }

func (c faultyConn) ChargeRead(int) (time.Duration, error) {
	_, err := c.getState()
	return 0, err
}

func (c faultyConn) Write(data []byte) (int, error) {
	for !c.isClosed.Load() {
		_, delay, err := c.ReserveWrite(len(data))
		if err != nil {
			return 0, errors.Join(err, c.Close())
		} else if delay == 0 {
			break
		}
		time.Sleep(delay)
	}
	return c.Conn.Write(data)
}

func (c faultyConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
