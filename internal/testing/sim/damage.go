package sim

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
)

// Inspect reads the disk of a stopped node, as `salvor inspect --verify-tables` does.
func (n *Node) Inspect() (*node.Inspection, error) {
	return node.Inspect(n.Disk.FS(), node.InspectOptions{
		OpenHighWaterMark: func(model.Identity) (node.HighWaterMark, error) { return &n.mark, nil }, VerifyTables: true,
	})
}

// GetWrittenValue returns the first size bytes, rounded up to 8, of the value that a set wrote.
func (call *Call) GetWrittenValue(size int) []byte { return encodeValue(call.Value, size) }

// GetWallTimes returns when an answered call was sent and answered, on a wall clock that never jumps.
func (call *Call) GetWallTimes() (sentAt, answeredAt time.Time) {
	origin := time.Unix(0, wallClockOrigin)
	return origin.Add(call.sentAt), origin.Add(call.answeredAt)
}
