package server

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A clone of a virtual machine has the marks and the boot ID of its original, which may still run and acknowledge writes.
// So a mark shows where a run has ended only to a process that has taken over that run's address.

const (
	// markAddressFile has one record for each start: its run, and a hash of its address.
	markAddressFile       = "addresses-v1"
	markAddressRecordSize = 16
)

// bindAddress stores in directory that run has address, and makes the marks of the runs that had another mere lower bounds.
func (m *SharedMark) bindAddress(directory string, run model.RunID, address string) error {
	file, err := os.OpenFile(filepath.Join(directory, markAddressFile), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	order, hash, offset := binary.NativeEndian, xxh3.HashString(address), 0
	for ; offset+markAddressRecordSize <= len(data); offset += markAddressRecordSize {
		if order.Uint64(data[offset+8:]) != hash {
			m.foreignRuns = append(m.foreignRuns, model.RunID(order.Uint64(data[offset:])))
		}
	}
	_, err = file.WriteAt(order.AppendUint64(order.AppendUint64(nil, uint64(run)), hash), int64(offset))
	return errors.Join(err, file.Close())
}
