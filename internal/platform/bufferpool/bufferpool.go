// Package bufferpool reuses the buffers of table blocks in transit, which would otherwise be most of what a node
// allocates during a rebuild. They suit direct I/O: each starts at a multiple of Alignment, and a large one lies in huge
// pages, so that the device gets one segment instead of one for each 4 KiB.
package bufferpool

import (
	"slices"
	"sync"
	"unsafe"
)

const (
	// Alignment is that of direct I/O.
	Alignment = 4 << 10
	// A buffer of class c has a capacity of 1<<c, plus an eighth up to maxPaddingSize for the message around the blocks.
	maxPaddingSize                       = 2 * Alignment
	minClass, minHugePageClass, maxClass = 12, 17, 19
	hugePageSize                         = 2 << 20
	// MinSize and MaxSize bound the sizes that the pool serves without waste.
	MinSize, MaxSize = 1 << minClass, 1<<maxClass + Alignment
)

var pools [maxClass + 1]sync.Pool

func getCapacity(class int) int { return 1<<class + min(1<<class/8, maxPaddingSize) }

func getClass(size int) int {
	class := minClass
	for getCapacity(class) < size {
		class++
	}
	return class
}

// Get returns a buffer of size bytes with arbitrary content. size is at most MaxSize + Alignment.
func Get(size int) *[]byte {
	class := getClass(size)
	buffer, found := pools[class].Get().(*[]byte)
	if !found {
		buffer = new(allocateBuffer(class))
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

// allocateBuffer gives the rest of a large buffer's huge pages to the pool.
func allocateBuffer(class int) []byte {
	capacity := getCapacity(class)
	if class < minHugePageClass {
		return allocateAligned(capacity, Alignment)
	}
	memory := allocateAligned(2*hugePageSize, hugePageSize)
	adviseHugePages(memory)
	for buffer := range slices.Chunk(memory[capacity:len(memory)/capacity*capacity], capacity) {
		Put(&buffer)
	}
	return memory[:capacity:capacity]
}

func allocateAligned(size, alignment int) []byte {
	memory := make([]byte, size+alignment)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%uintptr(alignment):][:size:size]
}
