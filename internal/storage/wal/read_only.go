package wal

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// NewReadOnlyLog returns a log without files that ends at lastLSN, and prepares no further record. It has no space, and
// each Sync fails with ErrNoSpace and cause.
func NewReadOnlyLog(fs vfs.FS, lastLSN LSN, cause error) *Log {
	return &Log{
		fs: fs, failure: fmt.Errorf("%w: %w", ErrNoSpace, cause), isDiskFull: true,
		appended: lastLSN, written: lastLSN, prepared: lastLSN,
	}
}
