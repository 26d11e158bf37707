package sim

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// RunDonorSchedule is RunArchiveSchedule for a cluster that has its archive from the start, and needs it often.
func RunDonorSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	s.faultsEnd *= 2
	settings := []string{"archive=" + string(ArchiveURL)}
	s.faults = append(s.faults, (*schedule).destroyCopies, (*schedule).loseBlock, (*schedule).disturbStore)
	if seed%2 == 0 {
		s.faults = append(s.faults, (*schedule).damageObject)
	} else {
		settings = append(settings, fmt.Sprint("archive_retention=", s.drawDuration(time.Second, 6*time.Second)))
	}
	if seed%4 < 2 {
		s.faults = s.faults[len(s.faults)-5:] // With few other faults, the archive keeps up.
	}
	s.After(0, func() { s.setSettingsUntilStored(settings) })
	return s.run(func() error { return s.checkArchive(settings) })
}

// destroyCopies wipes every copy of one partition but that of spared, which may be stale. The partition may be sealed first.
func (s *schedule) destroyCopies(spared *Node) {
	partition := model.PartitionID(s.random.IntN(s.Config.Partitions))
	failCopies := func(fail func(*Node), spared *Node) {
		if record := s.GetRecord(partition); record != nil {
			for _, holder := range record.Copies {
				if node := s.Nodes[holder.Node]; node != spared {
					fail(node)
				}
			}
		}
	}
	s.countFault("destroyed copies", partition)
	switch s.random.IntN(3) {
	case 0:
		failCopies((*Node).Kill, spared)
		spared = nil
	case 1:
		spared.Kill()
		s.runDuringFaults(2*time.Second, spared.Start)
	default:
		spared = nil
	}
	s.runDuringFaults(s.drawDuration(0, 2*time.Second), func() {
		failCopies(s.wipeNode, spared)
		s.approveRepeatedly(s.drawNode(), s.random.IntN(8))
	})
}

// ignoresArchive reports whether loss gives up a decree that the archive can restore.
func (c *Cluster) ignoresArchive(partition model.PartitionID, loss *api.Loss) bool {
	return loss.FirstDecree > 0 && loss.FirstDecree <= c.findArchivedEnd(partition)
}

// findArchivedEnd returns the newest decree that the store's objects can restore, or 0.
func (c *Cluster) findArchivedEnd(partition model.PartitionID) model.Decree {
	record := c.GetRecord(partition)
	if !c.GetState().Definition.HasArchive(record) {
		return 0
	}
	index, err := archive.New(c.Store, c.GetArchiveName(), 1).ReadIndex(partition, record)
	if err != nil {
		return 0
	}
	head, _, _ := index.ReadHead()
	return head.Position.Decree
}
