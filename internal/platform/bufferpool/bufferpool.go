// Package bufferpool reuses the buffers of table blocks in transit, which would otherwise be most of what a node
// allocates during a rebuild.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	// A buffer of class c has a capacity of 1<<c, plus headerSize for the message around the blocks.
	headerSize         = 512
	minClass, maxClass = 12, 19
	// MinSize and MaxSize bound the sizes that the pool serves without waste.
	MinSize, MaxSize = 1 << minClass, 1<<maxClass + headerSize
)

var pools [maxClass + 1]sync.Pool

func getClass(size int) int { return bits.Len(uint(max(size-headerSize, MinSize) - 1)) }

// Get returns a buffer of size bytes with arbitrary content. size is at most MaxSize.
func Get(size int) *[]byte {
	class := getClass(size)
	buffer, found := pools[class].Get().(*[]byte)
	if !found {
		buffer = new(make([]byte, 1<<class+headerSize))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// Put returns a result of Get, to which nothing may refer any more. It ignores nil.
func Put(buffer *[]byte) {
	if buffer != nil {
		pools[getClass(cap(*buffer))].Put(buffer)
	}
}
