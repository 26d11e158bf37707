package server

import (
	"golang.org/x/sys/unix"
)

// reservedDescriptorCount covers a node's open tables and connections.
const reservedDescriptorCount = 8192

// reserveDescriptors grows the process's descriptor table once. Linux otherwise doubles it on demand, and each
// doubling blocks the calls that open a file for 20 to 40 ms. A rebuild opens many tables, and the log's next
// segment would wait behind them. A failure only leaves those pauses.
func reserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, reservedDescriptorCount)) - 1
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(descriptor)
	}
}
