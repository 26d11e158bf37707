package fault

import (
	"cmp"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxPacketBytes is the unit in which connections take turns under a bandwidth limit.
	maxPacketBytes = 64 << 10
	minBurstBytes  = 1500
	// A bucket holds 1/burstsPerSecond of a second, which absorbs late timers.
	burstsPerSecond = 200
	// healPollInterval is how often a process with stalled writes checks its conditions.
	healPollInterval = 10 * time.Millisecond
)

// bandwidthLimiter is one direction of a process's network interface, or its disk. Reservations are served in order.
type bandwidthLimiter struct {
	bucket      *rate.Limiter
	packetBytes int
}

// newBandwidthLimiter returns nil for zero, which is no limit.
func newBandwidthLimiter(bytesPerSecond int64) *bandwidthLimiter {
	if bytesPerSecond == 0 {
		return nil
	}
	burstBytes := int(max(bytesPerSecond/burstsPerSecond, minBurstBytes))
	return &bandwidthLimiter{rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes), min(burstBytes, maxPacketBytes)}
}

// reserveBytes charges byteCount bytes, and returns the time until they are carried.
func (b *bandwidthLimiter) reserveBytes(byteCount int) (delay time.Duration) {
	for ; byteCount > 0; byteCount -= b.packetBytes {
		delay = b.bucket.ReserveN(time.Now(), min(byteCount, b.packetBytes)).Delay()
	}
	return delay
}

// waitForDelay is waitFor with a duration.
func (d *connDirection) waitForDelay(delay time.Duration) error {
	if delay == 0 {
		return nil
	}
	elapsed := make(chan struct{})
	defer time.AfterFunc(delay, func() { close(elapsed) }).Stop()
	return d.waitFor(elapsed)
}

// poller reloads a Layer's conditions periodically, but only while writes are stalled.
type poller struct {
	mutex       sync.Mutex
	waiterCount int
	isRunning   bool
}

// waitForNewConditions blocks a write until active is replaced.
func (l *Layer) waitForNewConditions(active *activeConditions, direction *connDirection) error {
	p := &l.poller
	p.mutex.Lock()
	p.waiterCount++
	if !p.isRunning {
		p.isRunning = true
		go l.pollConditions()
	}
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.waiterCount--
	}()
	return direction.waitFor(active.replaced)
}

func (l *Layer) pollConditions() {
	for isRunning := true; isRunning; {
		time.Sleep(healPollInterval)
		_, _ = l.loadConditions() // The next poll retries, and every other I/O reports the error.
		l.poller.mutex.Lock()
		isRunning = l.poller.waiterCount > 0
		l.poller.isRunning = isRunning
		l.poller.mutex.Unlock()
	}
}

// connDirection interrupts the injected waits of reads or of writes.
type connDirection struct {
	mutex    sync.Mutex
	deadline time.Time
	isClosed bool
	changed  chan struct{} // nil if nothing has waited since the last change
}

func (d *connDirection) applyUpdate(update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update()
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// waitFor returns nil once done is closed, or an error at the deadline or on Close.
func (d *connDirection) waitFor(done <-chan struct{}) error {
	for {
		d.mutex.Lock()
		if d.changed == nil {
			d.changed = make(chan struct{})
		}
		deadline, isClosed, changed := d.deadline, d.isClosed, d.changed
		d.mutex.Unlock()
		if isClosed {
			return net.ErrClosed
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-done:
			return nil
		case <-expired:
			return os.ErrDeadlineExceeded
		case <-changed:
		}
	}
}

type faultConn struct {
	net.Conn
	layer            *Layer
	peer             string
	reading, writing connDirection
	// writeMutex keeps the packets of concurrent writes from interleaving.
	writeMutex sync.Mutex
}

// WrapConn applies the network conditions to conn. The peer is a process name, or "" for a client, which
// is never blocked. Writes to a blocked peer stall until the heal, the write deadline or Close.
func (l *Layer) WrapConn(conn net.Conn, peer string) net.Conn {
	return &faultConn{Conn: conn, layer: l, peer: peer}
}

func (c *faultConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for written := 0; ; {
		byteCount, err := c.admitWrite(len(data) - written)
		if err != nil {
			return written, &net.OpError{Op: "write", Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
		}
		byteCount, err = c.Conn.Write(data[written:][:byteCount])
		written += byteCount
		if err != nil || written == len(data) {
			return written, err
		}
	}
}

// admitWrite waits until some of byteCount bytes may be sent, and returns how many.
func (c *faultConn) admitWrite(byteCount int) (int, error) {
	for {
		active := c.layer.active.Load()
		admittedCount, delay, err := c.ReserveWrite(byteCount)
		if err != nil || admittedCount > 0 || byteCount == 0 {
			return admittedCount, cmp.Or(err, c.writing.waitForDelay(delay))
		}
		if err := c.layer.waitForNewConditions(active, &c.writing); err != nil {
			return 0, err
		}
	}
}

// ReserveWrite, LimitRead and ChargeRead implement transport.Shaper.
func (c *faultConn) ReserveWrite(byteCount int) (admittedCount int, delay time.Duration, err error) {
	switch active, err := c.layer.loadConditions(); {
	case err != nil:
		return 0, 0, err
	case c.peer != "" && slices.Contains(active.BlockedPeers, c.peer):
		return 0, healPollInterval, nil
	case active.send == nil:
		return byteCount, 0, nil
	default:
		byteCount = min(byteCount, active.send.packetBytes)
		return byteCount, active.send.reserveBytes(byteCount), nil
	}
}

func (c *faultConn) LimitRead(byteCount int) int {
	if limiter := c.layer.active.Load().receive; limiter != nil {
		return min(byteCount, limiter.packetBytes)
	}
	return byteCount
}

func (c *faultConn) ChargeRead(byteCount int) (delay time.Duration, err error) {
	active, err := c.layer.loadConditions()
	if err == nil && active.receive != nil {
		delay = active.receive.reserveBytes(byteCount)
	}
	return delay, err
}

func (c *faultConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:c.LimitRead(len(buffer))])
	if err != nil {
		return byteCount, err
	}
	delay, err := c.ChargeRead(byteCount)
	// The bytes are already read, so an interruption only ends the wait. The next Read reports it.
	_ = c.reading.waitForDelay(delay)
	return byteCount, err
}

func (c *faultConn) Close() error {
	c.reading.applyUpdate(func() { c.reading.isClosed = true })
	c.writing.applyUpdate(func() { c.writing.isClosed = true })
	return c.Conn.Close()
}

func (c *faultConn) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

func (c *faultConn) SetReadDeadline(deadline time.Time) error {
	c.reading.applyUpdate(func() { c.reading.deadline = deadline })
	return c.Conn.SetReadDeadline(deadline)
}

func (c *faultConn) SetWriteDeadline(deadline time.Time) error {
	c.writing.applyUpdate(func() { c.writing.deadline = deadline })
	return c.Conn.SetWriteDeadline(deadline)
}
