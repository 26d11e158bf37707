package node

import (
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	// drainTimeout bounds how long a stopping node waits for its pending requests.
	drainTimeout = 250 * time.Millisecond
	// markerTimeout bounds how long it then waits for its disk.
	markerTimeout = 10 * time.Second
	// lastBatchTimeout bounds how long it waits for the archive meanwhile.
	lastBatchTimeout = 2 * time.Second
)

// Stop begins a clean shutdown, which ends with Driver.Exit. The node refuses new requests, answers the
// pending ones, gives up its lease, and stores a marker that verifies the end of its log.
func (n *Node) Stop() {
	if n.stopDeadline == 0 {
		n.stopDeadline = n.driver.Now() + drainTimeout
	}
}

func (n *Node) advanceStop() {
	state := &n.identity
	switch {
	case n.archive.isExitPending:
		n.exitAfterLastBatches()
		return
	case n.stopDeadline != 0 && n.driver.Now() > n.stopDeadline+markerTimeout:
		n.exitRun(errors.New("the disk is full or stalled, so the node stops without a clean-shutdown marker"))
		return
	case state.phase == phaseLeft && n.log.isOutOfSpace && n.getLocalError() != nil:
		n.storeMarker(n.pipeline.GetDurableLSN()) // The later records cannot become durable, so the run has acted on none of them.
		return
	case n.stopDeadline == 0 || state.phase == phaseLeft || state.writing && !n.identity.isUnconfirmed:
		return
	case state.phase < phaseRegistering:
		n.exitRun(nil) // This run has changed nothing, so the earlier run's marker still holds.
		return
	case n.clients.GetPendingBytes() > 0 && n.driver.Now() < n.stopDeadline:
		return
	}
	if state.phase == phaseRegistered {
		n.uploadLastBatches()
		for _, r := range n.replicas {
			r.Resign()
		}
		heartbeat := n.newHeartbeat()
		heartbeat.Leaving = true
		n.driver.SendMeta(heartbeat)
	}
	if state.phase = phaseLeft; n.IsReadOnly() {
		n.exitRun(nil)
		return
	}
	if n.identity.isUnconfirmed {
		n.stopUnstoredRun()
		return
	}
	n.saveRevision()
	n.runWhenDurable(func() {
		lastLSN := n.pipeline.GetDurableLSN()
		// An unregistered run appends nothing: its record would pass for one that an earlier run has lost.
		if state.current.Registered && n.HasSpace() {
			// With a frame after the marker's record, the loss of the last frame and its copy is no loss of data.
			n.appendRecord(&model.LogHeader{Revision: &state.newest}, nil)
		}
		n.runWhenDurable(func() { n.storeMarker(lastLSN) })
	})
}

// storeMarker ends the run once its identity shows that it has acted on no record after lastLSN. Only the first call counts.
func (n *Node) storeMarker(lastLSN wal.LSN) {
	if current := &n.identity.current; !current.Stopped {
		current.Stopped, current.LastLSN = true, uint64(lastLSN)
		n.writeIdentity(n.exitAfterLastBatches)
	}
}

func (n *Node) exitAfterLastBatches() {
	if n.archive.isExitPending = true; !n.archive.isUploadingLastBatches || n.driver.Now() > n.stopDeadline+lastBatchTimeout {
		n.exitRun(nil)
	}
}
