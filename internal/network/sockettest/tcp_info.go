package sockettest

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ReadTCPInfo replaces the socket option TCP_INFO. It fills State, Last_data_recv and Bytes_acked, the last two from the
// peer's calls of Write and Read.
func (r rawConn) ReadTCPInfo() (*unix.TCPInfo, error) {
	peer := r.conn.peer
	info := &unix.TCPInfo{
		State: unix.BPF_TCP_ESTABLISHED, Last_data_recv: uint32(time.Since(*peer.writtenAt.Load()).Milliseconds()), Bytes_acked: peer.readByteCount.Load(),
	}
	return info, r.Control(func(descriptor uintptr) {
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		if pollDescriptors(polled); polled[0].Revents&unix.POLLERR != 0 { // The peer has closed with unread input.
			info.State = unix.BPF_TCP_CLOSE
		} else if polled[0].Revents != 0 {
			info.State = unix.BPF_TCP_CLOSE_WAIT
		}
	})
}

// rawListener has no descriptor, and supports only ReadTCPInfo.
type rawListener struct {
	syscall.RawConn
	listener *listener
}

func (l *listener) SyscallConn() (syscall.RawConn, error) { return rawListener{listener: l}, nil }

// ReadTCPInfo fills Unacked, which is the length of the backlog.
func (r rawListener) ReadTCPInfo() (*unix.TCPInfo, error) {
	return &unix.TCPInfo{State: unix.BPF_TCP_LISTEN, Unacked: uint32(len(r.listener.backlog))}, nil
}

// pollDescriptors sets Revents, and does not wait.
func pollDescriptors(descriptors []unix.PollFd) {
	_, err := unix.Poll(descriptors, 0)
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Poll(descriptors, 0)
	}
	if err != nil {
		panic(fmt.Sprintf("poll %d descriptors: %v", len(descriptors), err))
	}
}
