package transport

import (
	"net"
	"sync/atomic"
)

// TrafficCounter counts the bytes of connections. It is safe for concurrent use.
type TrafficCounter struct{ inbound, outbound atomic.Int64 }

// TakeByteCounts returns the bytes that were read, and those whose write began, since the last call.
func (c *TrafficCounter) TakeByteCounts() (inbound, outbound int64) {
	return c.inbound.Swap(0), c.outbound.Swap(0)
}

type countingConn struct {
	net.Conn
	counter *TrafficCounter
}

func (c countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.counter.inbound.Add(int64(count))
	return count, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.counter.outbound.Add(int64(len(data)))
	return c.Conn.Write(data)
}
