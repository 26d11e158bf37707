package transport

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxClientFrameSize bounds a message from a client, whose batches end at a quarter of it or less.
	maxClientFrameSize = 8 << 20
	// congestedQueueSize is the send queue at which a connection is congested while its pool is half full.
	congestedQueueSize = 256 << 10
)

// MemoryPool bounds the send queues and incomplete frames of all client connections together. Above its limit
// it closes the connections that hold the most.
type MemoryPool struct {
	limit      int64
	heldBytes  atomic.Int64
	isEvicting atomic.Bool

	mutex sync.Mutex
	conns map[*Conn]struct{}
}

// NewMemoryPool returns a pool of limit bytes.
func NewMemoryPool(limit int64) *MemoryPool {
	return &MemoryPool{limit: limit, conns: make(map[*Conn]struct{})}
}

// memoryAccount is one connection's share of a pool. A nil account counts nothing.
type memoryAccount struct {
	pool      *MemoryPool
	heldBytes atomic.Int64
}

// AddConn counts conn, which must be unused, against the pool until it is closed.
func (p *MemoryPool) AddConn(conn *Conn) {
	conn.account = &memoryAccount{pool: p}
	conn.reader.account = conn.account
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conns[conn] = struct{}{}
}

func (p *MemoryPool) removeConn(conn *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.conns, conn)
}

// addBytes releases memory if byteCount is negative.
func (a *memoryAccount) addBytes(byteCount int) {
	if a == nil || byteCount == 0 {
		return
	}
	a.heldBytes.Add(int64(byteCount))
	if pool := a.pool; pool.heldBytes.Add(int64(byteCount)) > pool.limit && byteCount > 0 && pool.isEvicting.CompareAndSwap(false, true) {
		go pool.evictConns() // The caller may hold the mutex of its connection.
	}
}

// evictConns closes connections until the others hold at most three quarters of the limit.
func (p *MemoryPool) evictConns() {
	type holder struct {
		conn      *Conn
		heldBytes int64
	}
	var holders []holder
	var heldBytes int64
	p.mutex.Lock()
	p.isEvicting.Store(false)
	for conn := range p.conns {
		holders = append(holders, holder{conn, conn.account.heldBytes.Load()})
		heldBytes += holders[len(holders)-1].heldBytes
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.heldBytes, a.heldBytes) })
	victimCount := 0
	for ; heldBytes > p.limit/4*3; victimCount++ {
		heldBytes -= holders[victimCount].heldBytes
		delete(p.conns, holders[victimCount].conn)
	}
	p.mutex.Unlock()
	for _, victim := range holders[:victimCount] {
		_ = victim.conn.closeWithCause(fmt.Errorf("client connections hold more than %d bytes, and this one holds %d", p.limit, victim.heldBytes))
	}
}

// IsCongested reports whether the peer reads so slowly that the sender should shed load.
func (c *Conn) IsCongested() bool {
	if c.account != nil && c.account.pool.heldBytes.Load() > c.account.pool.limit/2 {
		return c.QueuedBytes() > congestedQueueSize
	}
	return c.QueuedBytes() > MaxQueuedBytes/4
}
