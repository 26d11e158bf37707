package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A restored service that replaces a disk does not know what that disk has acknowledged on the lost branch. The replaced run can be the
// same on both branches, so no named run exposes the new disk. Only a disk of the lost branch, which has not seen the replacement, does.

// mayHaveReplacedOnOtherBranch reports whether disk, of node, has replaced a generation that may have continued on the branch of source.
// peers lists the heard disks, and isInHaltedLog is State.Contains of the halted service.
func mayHaveReplacedOnOtherBranch(
	node model.NodeID, disk, source metastate.HeardDisk, peers []metastate.HeardDisk, isInHaltedLog func(model.Revision) bool,
) bool {
	if len(source.Leaderships) == 0 || isInHaltedLog(source.Newest) || !hasUnseenReplacement(node, disk, source) {
		return false
	} else if isInHaltedLog(disk.Newest) {
		return true
	}
	return !followsNewestEntry(disk, source, peers) && !followsNewestEntry(source, disk, peers)
}

// hasUnseenReplacement reports whether disk, of node, has replaced a generation, and source has seen neither that nor the end of disk's
// own, higher generation.
func hasUnseenReplacement(node model.NodeID, disk, source metastate.HeardDisk) bool {
	isDiskEnd := func(ended model.RetainedDisk) bool {
		return ended.Member.Generation == disk.Generation && slices.Contains(disk.Runs, ended.LastRun)
	}
	unseenShortDisks := slices.DeleteFunc(slices.Clone(disk.ShortDisks), func(replaced model.RetainedDisk) bool {
		return slices.Contains(source.ShortDisks, replaced)
	})
	return slices.ContainsFunc(slices.Concat(disk.FormerDisks, unseenShortDisks), func(replaced model.RetainedDisk) bool {
		if replaced.Member.Node != node || replaced.Member.Generation == disk.Generation || slices.Contains(source.FormerDisks, replaced) {
			return false
		}
		return replaced.Member.Generation > disk.Generation || !slices.ContainsFunc(source.FormerDisks, isDiskEnd)
	})
}

// followsNewestEntry reports whether later has seen a leadership whose log is known to have the newest entry of earlier.
func followsNewestEntry(later, earlier metastate.HeardDisk, peers []metastate.HeardDisk) bool {
	leaderships := runSource{leaderships: earlier.Leaderships, peers: peers}.listLeadershipsSince(earlier.Newest)
	return later.Newest.HasSameLeadership(earlier.Newest) || !lacksCommonLeadership(later, earlier.Newest, leaderships)
}

// isReplacementOfOtherBranch reports whether mayHaveReplacedOnOtherBranch holds for any source in peers.
func isReplacementOfOtherBranch(node model.NodeID, disk metastate.HeardDisk, peers []metastate.HeardDisk, isInHaltedLog func(model.Revision) bool) bool {
	return slices.ContainsFunc(peers, func(source metastate.HeardDisk) bool {
		return mayHaveReplacedOnOtherBranch(node, disk, source, peers, isInHaltedLog)
	})
}

// listExposedReplacements returns the heard disks for which mayHaveReplacedOnOtherBranch holds with returned as the source.
func listExposedReplacements(unheard *metastate.UnheardDisks, returned metastate.HeardDisk) (nodes []model.NodeID) {
	for index, disk := range unheard.HeardDisks {
		if node := model.NodeID(index); !disk.IsImage && mayHaveReplacedOnOtherBranch(node, disk, returned, unheard.HeardDisks, unheard.HaltedLog.Contains) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
