package vfs

import (
	"errors"
	"syscall"
)

// IsBadSector reports whether the error of a read is the device's failure to supply the data. Any other
// error is a fault of the process or its environment, and no evidence about the data.
func IsBadSector(err error) bool { return errors.Is(err, syscall.EIO) }

// IsFull reports whether err means that the disk or a quota has no space. A later attempt can succeed.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// IsExhausted reports whether err means that the process or the machine lacks descriptors or memory. A later
// attempt can succeed.
func IsExhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
