package sim

import (
	"bytes"
	"path"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// logSector is a sector of a log file, and its content.
type logSector struct {
	fault.Sector
	content string
}

// readLogSectors returns the readable sectors of node's log that are not all zeros.
func readLogSectors(node *Node) (sectors []logSector) {
	fileSystem := node.Disk.FS()
	names, _ := fileSystem.List("log") // A failed disk has no readable sector.
	buffer, zeros := make([]byte, vfs.SectorSize), make([]byte, vfs.SectorSize)
	for _, name := range names {
		sector := fault.Sector{File: path.Join("log", name)}
		file, err := fileSystem.Open(sector.File)
		if err != nil {
			continue
		}
		for size, _ := file.Size(); sector.Offset < size; sector.Offset += vfs.SectorSize {
			if _, err := file.ReadAt(buffer, sector.Offset); err == nil && !bytes.Equal(buffer, zeros) {
				sectors = append(sectors, logSector{sector, string(buffer)})
			}
		}
		_ = file.Close()
	}
	return sectors
}

// trackLogWrites returns a function that lists the sectors of node's log that have changed since this call.
func trackLogWrites(node *Node) (listWritten func() []fault.Sector) {
	isOld := make(map[logSector]bool)
	for _, sector := range readLogSectors(node) {
		isOld[sector] = true
	}
	return func() (written []fault.Sector) {
		for _, sector := range readLogSectors(node) {
			if !isOld[sector] {
				written = append(written, sector.Sector)
			}
		}
		return written
	}
}

// eraseSectors zeroes sectors of the lying disk, which is the only one that may lose a frame together with its identifiers.
func (s *schedule) eraseSectors(sectors []fault.Sector) {
	s.countFault("erased log frames", []any{s.lossyNode.Address(), sectors})
	s.machines[s.lossyNode.ID].hasDamagedLog, s.machines[s.lossyNode.ID].hasReplacedDisk = true, true
	for _, sector := range sectors {
		_ = fault.DamageSector(s.lossyNode.Disk.FS(), sector, fault.ModeZero, 0) // The file may have been reclaimed.
	}
}

// damageValue damages the sector of node's log that has the middle of write's value, unless the log has damage already.
func (s *schedule) damageValue(node *Node, write *Call, valueSize int) {
	truth, pattern := &s.machines[node.ID], write.GetWrittenValue(valueSize)[valueSize/2:][:16]
	for _, sector := range readLogSectors(node) {
		if !truth.hasDamagedLog && bytes.Contains(wal.RemoveStamps([]byte(sector.content)), pattern) {
			s.countFault("bad sector in the last write", node.Address())
			truth.hasDamagedLog = true
			_ = fault.DamageSector(node.Disk.FS(), sector.Sector, fault.ModeFlip, s.random.Uint64()) // Access may be denied.
		}
	}
}

// damageLastWrite ends every member and damages its copy of the last write. Either only the primary has that write, or the
// lying disk may lose it.
func (s *schedule) damageLastWrite(members writeSet) {
	const valueSize = 3 * vfs.SectorSize
	isReplicated := s.random.IntN(2) == 0
	if !isReplicated {
		s.blockOutbound(members.primary, 2*writeDuration)
	}
	write := s.sendWrites(members.primary, members.partition, 1, valueSize)
	s.runDuringFaults(writeDuration, func() {
		for _, node := range members.listMembers() {
			switch {
			case !isReplicated:
				s.killNode(node)
			case node == s.lossyNode:
				s.machines[node.ID].hasReplacedDisk = true
				s.applyPowerCut(node, writeDuration)
			default:
				s.cutPower(node)
			}
			s.damageValue(node, write, valueSize)
			node.Start()
		}
	})
}

// damageEarlierWrite ends every member and damages a write that intact ones follow. One member may keep that write, and
// return only after its loss has been approved.
func (s *schedule) damageEarlierWrite(members writeSet) {
	const valueSize = 3 * vfs.SectorSize
	write := s.sendWrites(members.primary, members.partition, 1, valueSize)
	s.runDuringFaults(writeDuration, func() { s.sendWrites(members.primary, members.partition, 3, 8) })
	s.runDuringFaults(2*writeDuration, func() {
		sparedIndex, duration := s.random.IntN(6), 3*time.Second+s.drawPause()
		for index, node := range members.listMembers() {
			s.killNode(node)
			if index == sparedIndex {
				s.runDuringFaults(duration, node.Start)
				continue
			}
			s.damageValue(node, write, valueSize)
			node.Start()
		}
		s.approveDuring(duration)
	})
}

// loseTailAfterStop erases the last frames of a log whose clean-shutdown marker survives.
func (s *schedule) loseTailAfterStop(members writeSet) {
	listWritten := trackLogWrites(s.lossyNode)
	s.sendWrites(members.primary, members.partition, 2, 8)
	s.runDuringFaults(writeDuration, func() {
		for _, node := range s.Nodes {
			node.Stop()
		}
	})
	s.runDuringFaults(2*writeDuration, func() {
		if !s.lossyNode.IsRunning() {
			s.eraseSectors(listWritten())
		}
	})
}

// loseTruncation gives the lying disk entries that a seal voids, and later erases the frames that removed them.
func (s *schedule) loseTruncation(members writeSet) {
	for _, route := range s.clients.routes {
		if route.Node == s.lossyNode.ID {
			members.partition = route.Partition
		}
	}
	healMeta, healOutbound := s.blockMeta(s.lossyNode, 2*time.Second), s.blockOutbound(s.lossyNode, 2*time.Second)
	s.sendWrites(s.lossyNode, members.partition, 1+s.random.IntN(3), 8)
	s.addOpenTrigger(members.partition, func(successor *Node) {
		listWritten, lossDuration := trackLogWrites(s.lossyNode), s.drawDuration(0, 6*writeDuration)
		healMeta()
		healOutbound()
		for delay := time.Duration(0); delay < 8*writeDuration; delay += writeDuration {
			s.runDuringFaults(delay, func() { s.sendWrites(successor, members.partition, 1, 8) })
		}
		s.runDuringFaults(lossDuration, func() {
			written := listWritten()
			s.runDuringFaults(3*writeDuration, func() {
				s.killNode(s.lossyNode)
				s.eraseSectors(written)
			})
		})
	})
}
