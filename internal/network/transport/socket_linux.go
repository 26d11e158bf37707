package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket sets userTimeout and SO_REUSEADDR. With the latter, the ephemeral port of an outgoing
// connection does not prevent a restarted process from listening on that port.
func configureSocket(socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds())),
		)
	})
	if errors.Is(optionErr, unix.EOPNOTSUPP) { // A Unix socket loses no packets, and has no such timeout.
		return err
	}
	return errors.Join(err, optionErr)
}

// lowerPriority lets the queues of the kernel and of switches serve other packets first.
func lowerPriority(socket syscall.RawConn) {
	// These are the lower-effort DSCP of RFC 8622, and TC_PRIO_BULK.
	const lowerEffort, bulkPriority = 1 << 2, 2
	_ = socket.Control(func(descriptor uintptr) {
		// The options are advice, and one of the first two is for another address family. IP_TOS resets SO_PRIORITY.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, lowerEffort)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, lowerEffort)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, bulkPriority)
	})
}
