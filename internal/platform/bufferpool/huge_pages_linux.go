package bufferpool

import "golang.org/x/sys/unix"

// adviseHugePages discards the content of memory, since the heap may have backed it with small pages before.
func adviseHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
