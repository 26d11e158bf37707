package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *schedule) corruptSectors(node *Node, files string, sectorCount int) {
	mode := fault.Modes[s.random.IntN(len(fault.Modes))]
	corruption := fault.Corruption{Sectors: sectorCount, Mode: mode, Files: files, Cached: s.random.IntN(4) == 0, Seed: s.random.Uint64()}
	before := node.Disk.Snapshot()
	sectors, err := node.Disk.Corrupt(corruption)
	s.recordBadSectors(before, sectors...)
	if err == nil && len(sectors) > 0 {
		if corruption.Cached {
			s.countFault("bad sector under a cached page", node.Address())
		}
		s.countFault("bad "+files+" sector "+mode, []any{node.Address(), sectors})
	}
}

// damageLog damages one sector of an honest disk. Two could be a tail frame and its identifiers: a lie.
func (s *schedule) damageLog(node *Node) {
	if truth := &s.machines[node.ID]; node == s.lossyNode {
		truth.hasDamagedLog, truth.hasReplacedDisk = true, true
		s.corruptSectors(node, "log", 1+s.random.IntN(12))
	} else if !truth.hasDamagedLog {
		truth.hasDamagedLog = true
		s.corruptSectors(node, "log", 1)
	}
	if s.random.IntN(2) == 0 {
		s.cutPowerOfMany(nil)
	}
}

func (s *schedule) damageTables(*Node) {
	for _, node := range s.Nodes {
		if s.random.IntN(4) != 0 {
			s.machines[node.ID].hasDamagedTables = true
			s.corruptSectors(node, "table", 1+s.random.IntN(6))
		}
	}
}

func (s *schedule) failIO(node *Node) {
	s.machines[node.ID].needsRestart = true
	switch countdown := 1 + s.random.IntN(6); s.random.IntN(3) {
	case 0:
		s.countFault("write error", node.Address())
		node.Disk.FailWrite(countdown)
	case 1:
		s.countFault("fsync error", node.Address())
		s.machines[node.ID].hasFailedSync = true
		node.Disk.FailSync(countdown)
	default:
		s.countFault("disk failure", node.Address())
		node.Disk.Fail()
	}
}

func (s *schedule) fillDisk(node *Node) {
	s.countFault("full disk", node.Address())
	node.Disk.SetFreeBytes(new(s.random.Int64N(64 << 10)))
	s.runDuringFaults(3*s.drawPause(), func() { node.Disk.SetFreeBytes(nil) })
}

func (s *schedule) stallDisk(node *Node) { node.StallDisk(4 * s.drawPause()) }

// failFileSync makes one fsync lose its dirty pages. The process may then restart without a reboot, so that its next
// run finds them in the page cache.
func (s *schedule) failFileSync(node *Node) {
	failure := fault.SyncFailure{
		Files: [...]string{"all", "log", "table"}[s.random.IntN(3)], NoSpace: s.random.IntN(2) == 0,
		Unreadable: s.random.IntN(2) == 0, Partial: s.random.IntN(2) == 0, Seed: s.random.Uint64(),
	}
	s.countFault(map[bool]string{false: "lost dirty pages, EIO", true: "lost dirty pages, ENOSPC"}[failure.NoSpace], []any{node.Address(), failure})
	s.machines[node.ID].hasFailedSync = true
	node.Disk.FailFileSync(1+s.random.IntN(3), failure)
	s.runAtLatestAtFaultsEnd(s.faultsEnd, func() { node.Disk.FailFileSync(0, failure) })
	if s.random.IntN(2) == 0 {
		s.runDuringFaults(s.drawPause(), func() { s.killNode(node) })
	}
}

func (s *schedule) evictCache(node *Node) {
	s.countFault("page cache eviction", node.Address())
	node.Disk.EvictCache()
}

func (s *schedule) denyAccess(node *Node) {
	name := [...]string{".", "tables", "tables", "log", "identity"}[s.random.IntN(5)]
	s.countFault("denied access", []any{node.Address(), name})
	s.applyDenial(node, fault.Denial{Paths: []string{name}})
}

func (s *schedule) exhaustDescriptors(node *Node) {
	s.countFault("exhausted descriptors", node.Address())
	s.applyDenial(node, fault.Denial{Descriptors: true})
}

// applyDenial lasts for a while. Its end must restore service, with no restart of a process that still runs.
func (s *schedule) applyDenial(node *Node, denial fault.Denial) {
	node.Disk.SetDenial(denial)
	s.runAtLatestAtFaultsEnd(2*s.drawPause(), func() { node.Disk.SetDenial(fault.Denial{}) })
}

// runAtLatestAtFaultsEnd runs action after delay, or when the faults end if that is earlier.
func (s *schedule) runAtLatestAtFaultsEnd(delay time.Duration, action func()) {
	s.After(min(delay, s.faultsEnd-s.now), action)
}

// checkDevices finds content that only a page cache held: after failed fsyncs, and with no bad sector injected, a scrub
// must find every block intact on the device.
func (s *schedule) checkDevices() error {
	if !slices.ContainsFunc(s.machines, func(truth machineTruth) bool { return truth.hasFailedSync }) ||
		slices.ContainsFunc(s.machines, func(truth machineTruth) bool { return truth.hasDamagedLog || truth.hasDamagedTables }) {
		return nil
	}
	for _, node := range s.Nodes {
		node.Disk.EvictCache()
	}
	state, err := s.RunTask(wire.TaskScrub)
	if err == nil && state.BlocksRepaired+state.BlocksUnrepairable > 0 {
		err = fmt.Errorf("%d blocks were repaired and %d are unrepairable", state.BlocksRepaired, state.BlocksUnrepairable)
	}
	if err != nil {
		return fmt.Errorf("scrub after failed fsyncs: %w", err)
	}
	return nil
}
