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
	return errors.Join(err, optionErr)
}
