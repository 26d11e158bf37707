package table

import (
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ErrDamaged means that a read needs a block that no copy can supply.
var ErrDamaged = errors.New("no copy can supply a table block")

var errClosed = errors.New("table store is closed")

// CorruptionError reports a block that is missing, unreadable or different from its digest on this
// node. If the digest itself is unavailable, Block is the highest bad page above the block that was read.
type CorruptionError struct {
	Partition model.PartitionID
	File      model.TableFile
	Block     int64
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("block %d of table %s is corrupt or missing", e.Block, GetKey(e.Partition, &e.File))
}

// AsCorruption returns the CorruptionError in err's chain, or nil.
func AsCorruption(err error) *CorruptionError {
	corruption, _ := errors.AsType[*CorruptionError](err)
	return corruption
}

func newGapError(gap *model.Gap) error {
	return fmt.Errorf("%w: block %d of former table %v", ErrDamaged, gap.Lost.Block, gap.Lost.File)
}
