package node

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// maxAlarmCount bounds the alarms in a heartbeat. The process log has them all.
const maxAlarmCount = 16

func (h replicaHost) RaiseAlarm(text string) {
	h.options.Logger.Error("alarm", "text", text)
	if len(h.alarms) < maxAlarmCount {
		h.alarms = append(h.alarms, text)
	}
}

func (h replicaHost) ReportError(partition model.PartitionID, err error) {
	h.options.Logger.Warn("replica operation failed", "partition", partition, "error", err)
	switch {
	case vfs.IsFull(err):
		h.log.tablesFullUntil = h.driver.Now() + tableSpaceRetryInterval
	case errors.Is(err, syscall.EIO) && !errors.Is(err, table.ErrDamaged):
		h.exitRun(fmt.Errorf("partition %d: the disk is out of service: %w", partition, err))
	}
}
