package resp

import (
	"errors"
	"sync/atomic"
)

const (
	// privateBytes is the memory that a connection may always use, whatever the other connections hold.
	privateBytes       = 64 << 10
	largePipelineBytes = 4 << 20
)

var errNoMemory = errors.New("TRYAGAIN the node's memory for RESP requests and replies is exhausted")

// memoryAccount counts the bytes of the arguments and replies that one connection holds.
type memoryAccount struct {
	server    *Server
	heldBytes atomic.Int64
}

// addBytes changes the count unconditionally. A negative byteCount releases memory.
func (a *memoryAccount) addBytes(byteCount int) {
	after := a.heldBytes.Add(int64(byteCount))
	if change := max(after, privateBytes) - max(after-int64(byteCount), privateBytes); change != 0 {
		a.server.sharedBytes.Add(change)
	}
}

// reserveBytes is addBytes that refuses to exceed the server's limit.
func (a *memoryAccount) reserveBytes(byteCount int) bool {
	if !a.hasCapacity(int64(byteCount)) {
		return false
	}
	a.addBytes(byteCount)
	return true
}

func (a *memoryAccount) hasCapacity(byteCount int64) bool {
	return a.heldBytes.Load()+byteCount <= privateBytes ||
		a.server.sharedBytes.Load()+byteCount <= a.server.limits.sharedBytes
}

// isFull reports whether the connection must deliver replies before it reads another command. A large pipeline
// leaves about as much free as it holds, so that pipelines which await a silent node exclude no other connection.
func (a *memoryAccount) isFull() bool {
	heldBytes := a.heldBytes.Load()
	freeBytes := max(privateBytes/2, heldBytes-largePipelineBytes)
	return heldBytes >= a.server.limits.connectionBytes || heldBytes > 0 && !a.hasCapacity(freeBytes)
}
