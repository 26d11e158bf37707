package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
)

// maxReportedNoticeSize bounds the contradictions in one heartbeat.
const maxReportedNoticeSize = 1 << 20

// notice is a finding that outlasts the run. A contradiction lasts until the partition's record has it, and an alarm
// until an operator deletes its file.
type notice struct {
	*model.Notice
	path string
	// onStored is nil once the file is durable.
	onStored func()
}

type noticeState struct {
	notices []*notice
	// isAdded has the path of each notice of this run, so that only a repeated one costs a search.
	isAdded map[string]bool
	writing bool
	retryAt time.Duration
}

func (n *Node) loadNotices() error {
	paths, err := quarantine.ListNotices(n.options.FS)
	n.quarantine.notices.isAdded = make(map[string]bool)
	for _, path := range paths {
		n.quarantine.notices.isAdded[path] = true
		stored, err := quarantine.ReadNotice(n.options.FS, path)
		if found := quarantine.ParseContradiction(path); isDamaged(err) && found != nil {
			stored = &model.Notice{Partition: found.Partition, Contradiction: found}
		} else if isDamaged(err) {
			stored = &model.Notice{Alarm: "a notice of writes in quarantine is unreadable", Partition: quarantine.GetNoticePartition(path)}
		} else if err != nil {
			return err
		}
		n.quarantine.notices.notices = append(n.quarantine.notices.notices, &notice{Notice: stored, path: path})
	}
	return err
}

func (h replicaHost) RaiseLastingAlarm(partition model.PartitionID, text string) {
	h.addNotice(&model.Notice{Partition: partition, Alarm: fmt.Sprintf("partition %d: %s", partition, text)}, func() {})
}

func (h replicaHost) StoreContradiction(found *model.Contradiction, done func()) {
	h.addNotice(&model.Notice{Partition: found.Partition, Contradiction: found}, done)
}

func (n *Node) addNotice(content *model.Notice, onStored func()) {
	state, added := &n.quarantine.notices, &notice{content, quarantine.GetNoticePath(content), onStored}
	n.options.Logger.Error("alarm", "text", n.describeNotice(added))
	// An earlier run may have stored the same notice, and crashed before it had truncated the log.
	if state.isAdded[added.path] {
		state.notices = slices.DeleteFunc(state.notices, func(known *notice) bool { return known.path == added.path })
	}
	state.notices, state.isAdded[added.path] = append(state.notices, added), true
	n.writeNotices()
}

// writeNotices stores the new notices, one at a time. A contradiction is first, because its replica waits.
func (n *Node) writeNotices() {
	state := &n.quarantine.notices
	if state.writing || n.driver.Now() < state.retryAt || !n.isActive() {
		return
	}
	index := slices.IndexFunc(state.notices, func(known *notice) bool { return known.onStored != nil && known.Contradiction != nil })
	if index < 0 {
		index = slices.IndexFunc(state.notices, func(known *notice) bool { return known.onStored != nil })
	}
	if index < 0 {
		return
	}
	state.writing = true
	written := state.notices[index]
	var err error
	n.driver.Go(func() { err = quarantine.WriteNotice(n.options.FS, written.Notice) }, func() {
		state.writing = false
		if onStored := written.onStored; err == nil && n.isActive() {
			written.onStored = nil
			n.reportContradictions(written)
			onStored()
		}
		n.delayAfterFailure(&state.retryAt, "store a notice", err)
		n.writeNotices()
	})
}

// tickNotices deletes the contradictions that the records have, and repeats the others. A disk that cannot store
// one does not delay its report.
func (n *Node) tickNotices() {
	state := &n.quarantine.notices
	state.notices = slices.DeleteFunc(state.notices, func(known *notice) bool {
		isObsolete := known.onStored == nil && known.Contradiction != nil && n.isRecorded(known.Contradiction)
		if isObsolete {
			n.driver.Go(func() { _ = n.options.FS.Remove(known.path) }, func() {}) // The next run repeats a removal that fails.
		}
		return isObsolete
	})
	n.writeNotices()
	n.reportContradictions(state.notices...)
}

func (s *noticeState) removeNotices(removed []*notice) {
	isRemoved := make(map[*notice]bool, len(removed))
	for _, known := range removed {
		isRemoved[known] = true
	}
	s.notices = slices.DeleteFunc(s.notices, func(known *notice) bool { return isRemoved[known] })
}

func (n *Node) isRecorded(found *model.Contradiction) bool {
	record := n.getOrEmptyReplica(found.Partition).GetRecord()
	return record != nil && record.HasContradiction(found)
}

// findUnreportedPartitions returns the partitions that a contradiction of this node has yet to stop.
func (n *Node) findUnreportedPartitions() map[model.PartitionID]bool {
	partitions := make(map[model.PartitionID]bool)
	for _, known := range n.quarantine.notices.notices {
		if found := known.Contradiction; found != nil && !found.IsCovered && !n.isRecorded(found) {
			partitions[found.Partition] = true
		}
	}
	return partitions
}

// reportContradictions sends the metadata leader the contradictions among notices that no record has.
func (n *Node) reportContradictions(notices ...*notice) {
	var reported []model.Contradiction
	size := 0
	for _, known := range notices {
		if found := known.Contradiction; found != nil && size < maxReportedNoticeSize && !n.isRecorded(found) {
			reported, size = append(reported, *found), size+found.Msgsize()
		}
	}
	if len(reported) > 0 {
		heartbeat := n.newHeartbeat()
		heartbeat.Contradictions = reported
		n.driver.SendMeta(heartbeat)
	}
}

// listAlarms returns the alarms of the run, and those of the notices.
func (n *Node) listAlarms() []string {
	alarms, notices := slices.Clip(n.alarms), n.quarantine.notices.notices
	for _, known := range notices[:min(len(notices), maxAlarmCount)] {
		alarms = append(alarms, n.describeNotice(known))
	}
	return alarms
}

func (n *Node) describeNotice(known *notice) string {
	found := known.Contradiction
	if found == nil {
		return fmt.Sprintf("%s; `salvor quarantine replay` puts lost writes back, and `salvor quarantine purge` then ends this alarm, or delete %s in the data directory and restart the node", known.Alarm, known.path)
	}
	if found.IsCovered {
		return fmt.Sprintf("partition %d: the decrees %d to %d of this copy are in quarantine, and have yet to be added to the approved report",
			found.Partition, found.First, found.Last.Decree)
	}
	return fmt.Sprintf("partition %d: this copy has the committed decrees %d to %d, which the partition lacks: "+
		"a fault outside the fault model occurred; they are in quarantine", found.Partition, found.First, found.Committed)
}
