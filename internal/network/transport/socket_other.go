//go:build !linux

package transport

import "syscall"

// configureSocket keeps the system's defaults: only the Go client runs on systems other than Linux.
func configureSocket(syscall.RawConn) error { return nil }

func lowerPriority(syscall.RawConn) {}

func newBulkSocket(socket Socket) Socket { return socket }
