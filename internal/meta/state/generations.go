package state

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxFormerDiskCount bounds NodeRecord.FormerDisks, beyond those that a write set names.
const maxFormerDiskCount = 8

// GetGeneration is the compare-and-swap of I5. It returns the generation of request's disk, and whether request
// replaces the registered run.
func (n *NodeRecord) GetGeneration(request *wire.Register) (generation model.Generation, takesEffect bool) {
	if n.Address.Run == request.Address.Run {
		return n.Generation, false
	} else if n.isReadOnlyRunOfUnchangedDisk(request) {
		return n.UnchangedDisk.Generation, true
	} else if continued := n.findContinuedDisk(request); continued != nil {
		return continued.Generation, true
	}
	return max(n.Generation, n.HighestGeneration) + 1, !request.Stored && request.Replaces == n.Address.Run
}

// isReadOnlyRunOfUnchangedDisk reports whether request's disk will accept no log that lacks a record on which UnchangedDisk has acted.
// A clean stop acts on no record after its marker, although the log has one. Only requests before cluster version 5 have that bound.
func (n *NodeRecord) isReadOnlyRunOfUnchangedDisk(request *wire.Register) bool {
	return request.MinLastRunEnd != 0 && n.HasUnstoredRun() && n.UnchangedDisk.LastRun == request.LastRun &&
		(request.FollowsStop || request.MinLastRunEnd >= n.UnchangedDisk.MinEnd)
}

// findContinuedDisk returns the known disk that request continues, or nil. Its log must not be short. A read-only run cannot show
// that, and is no witness, so it leaves the check to its successor.
func (n *NodeRecord) findContinuedDisk(request *wire.Register) *FormerDisk {
	disks := n.listResumableDisks()
	if n.Address.Run != 0 {
		disks = slices.Insert(disks, 0, n.getRegisteredDisk())
	}
	for _, disk := range disks {
		if disk.LastRun == request.LastRun && (request.IsReadOnly || request.LastRunEnd >= disk.MinEnd) {
			return &disk
		}
	}
	return nil
}

func (n *NodeRecord) getRegisteredDisk() FormerDisk {
	return FormerDisk{Generation: n.Generation, LastRun: n.Address.Run, MinEnd: n.MinLogEnd}
}

// listResumableDisks returns a new slice of the disks, other than that of the registered run, that continue a generation.
func (n *NodeRecord) listResumableDisks() []FormerDisk {
	if n.HasUnstoredRun() {
		return append(slices.Clone(n.FormerDisks), n.UnchangedDisk)
	}
	return slices.Clone(n.FormerDisks)
}

// HasUnstoredRun reports whether UnchangedDisk is set.
func (n *NodeRecord) HasUnstoredRun() bool { return n.UnchangedDisk.LastRun != 0 }

// IsStoreConfirmation reports whether request is the first to show that the registered run is on its disk.
func (n *NodeRecord) IsStoreConfirmation(request *wire.Register) bool {
	return n.Address.Run == request.Address.Run && n.HasUnstoredRun() && !request.IsUnstored
}

// newUnchangedDisk returns UnchangedDisk after request. A new generation is no witness, and so has nothing to preserve.
func (n *NodeRecord) newUnchangedDisk(request *wire.Register, generation model.Generation) FormerDisk {
	if !request.IsUnstored || generation > max(n.Generation, n.HighestGeneration) {
		return FormerDisk{}
	}
	return FormerDisk{Generation: generation, LastRun: request.LastRun, MinEnd: request.LastRunEnd}
}

func (s *State) applyRegistration(request *wire.Register) {
	node := s.GetOrCreateNode(request.Address.Node)
	generation, takesEffect := node.GetGeneration(request)
	if node.IsStoreConfirmation(request) {
		node.UnchangedDisk = FormerDisk{}
	}
	if !takesEffect {
		return
	}
	unchangedDisk, minLogEnd := node.newUnchangedDisk(request, generation), uint64(0)
	if continued := node.findContinuedDisk(request); continued != nil && request.IsReadOnly {
		minLogEnd = continued.MinEnd
	}
	if generation != node.Generation && node.Address.Run != 0 {
		disks := append(node.listResumableDisks(), node.getRegisteredDisk())
		newest := slices.Clone(disks[max(0, len(disks)-maxFormerDiskCount):])
		node.FormerDisks = slices.DeleteFunc(disks, func(disk FormerDisk) bool {
			member := model.Member{Node: request.Address.Node, Generation: disk.Generation}
			return disk.Generation == generation || !slices.Contains(newest, disk) && !s.isInAnyWriteSet(member)
		})
	}
	if generation != node.Generation && node.Address.Run != 0 && s.Roster != nil {
		s.HolderRevision = s.Applied
	}
	node.HighestGeneration = max(node.HighestGeneration, node.Generation, generation)
	node.Address, node.Generation, node.Software, node.Index = request.Address, generation, request.Software, s.Applied.Index
	node.UnchangedDisk = unchangedDisk
	node.MinLogEnd = minLogEnd
	node.ForeignRevision = cmp.Or(request.ForeignRevision, node.ForeignRevision)
	node.RecordRunEnd(request)
	node.AddPriorEvidence(request.Newest, RunStart{Run: request.Address.Run, LastRunEnd: request.LastRunEnd})
	node.recordShortRun(request)
}

// recordShortRun keeps the known end of a former disk's log, which the node loses in a reboot and a restore.
func (n *NodeRecord) recordShortRun(request *wire.Register) {
	if index := slices.IndexFunc(n.FormerDisks, func(disk FormerDisk) bool { return disk.LastRun == request.ShortRun }); index >= 0 {
		n.FormerDisks = slices.Clone(n.FormerDisks)
		n.FormerDisks[index].MinEnd = max(n.FormerDisks[index].MinEnd, request.ShortLSN)
	}
}

func (s *State) isInAnyWriteSet(member model.Member) bool {
	return slices.ContainsFunc(s.Partitions, func(partition Partition) bool { return slices.Contains(partition.Record.WriteSet, member) })
}
