package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// GetHeardDisk returns the disk of node, which is zero if none was heard.
func (u *UnheardDisks) GetHeardDisk(node model.NodeID) HeardDisk {
	if int(node) < len(u.HeardDisks) {
		return u.HeardDisks[node]
	}
	return HeardDisk{}
}

// setHeardDisk copies HeardDisks, which clones of the state share.
func (u *UnheardDisks) setHeardDisk(node model.NodeID, disk HeardDisk) {
	disks := make([]HeardDisk, max(len(u.HeardDisks), int(node)+1))
	copy(disks, u.HeardDisks)
	disks[node], u.HeardDisks = disk, disks
}

// MarkImages sets HeardDisk.IsImage for each of nodes.
func (u *UnheardDisks) MarkImages(nodes []model.NodeID) {
	for _, node := range nodes {
		disk := u.GetHeardDisk(node)
		disk.IsImage = true
		u.setHeardDisk(node, disk)
	}
}

// ListImages returns the nodes whose HeardDisk.IsImage is set.
func (u *UnheardDisks) ListImages() (nodes []model.NodeID) {
	for node, disk := range u.HeardDisks {
		if disk.IsImage {
			nodes = append(nodes, model.NodeID(node))
		}
	}
	return nodes
}

// hasUncheckedMember reports whether a member of record shares other partitions with further nodes, of which each is unheard
// or an image. The rebuild then lacks every record that could expose that member once record's other copies had stopped.
func (u *UnheardDisks) hasUncheckedMember(record *model.Record) bool {
	isOutside := func(peer model.NodeID) bool { return record.FindCopy(peer) == nil }
	isHeardOutside := func(peer model.NodeID) bool {
		return isOutside(peer) && !u.GetHeardDisk(peer).IsImage && !slices.Contains(u.Nodes, peer)
	}
	return slices.ContainsFunc(record.WriteSet, func(member model.Member) bool {
		peers := u.GetHeardDisk(member.Node).Peers
		return slices.ContainsFunc(peers, isOutside) && !slices.ContainsFunc(peers, isHeardOutside)
	})
}

// HasEntryAfterApproval reports whether the last entry of a heard copy is in the history of current, and follows an approval
// in archived that excludes it.
func (u *UnheardDisks) HasEntryAfterApproval(archived, current *model.Record) bool {
	return slices.ContainsFunc(u.listEntriesAfterApproval(archived, current), func(found model.Contradiction) bool {
		return !current.IsVoid(found.Last) && !current.ConflictsWithSeal(found.Last)
	})
}

// listEntriesAfterApproval returns a contradiction for each heard copy whose last entry follows an approval in record, which
// replaces current. The heard copies have already been compared with the approvals of current.
func (u *UnheardDisks) listEntriesAfterApproval(record, current *model.Record) (list []model.Contradiction) {
	for node, disk := range u.HeardDisks {
		for _, heard := range disk.Copies {
			if heard.Partition == record.Partition && FollowsApproval(record, heard.Last, heard.LastTime) &&
				!IsVoidedByLaterSeal(record, current, heard.Last.Ballot, heard.Committed) {
				// The decree at which the two histories fork is unknown.
				list = append(list, model.Contradiction{
					Partition: heard.Partition, Node: model.NodeID(node), First: 1, Committed: heard.Committed, Last: heard.Last, ToTime: heard.LastTime,
				})
			}
		}
	}
	return list
}

// applyImages executes Command.Images and Command.ReportedImages, and discards the evidence once nothing can need it.
func (u *UnheardDisks) applyImages(command *Command) {
	u.MarkImages(command.Images)
	for _, node := range command.ReportedImages {
		u.setHeardDisk(node, HeardDisk{IsImage: true})
	}
	if len(u.Nodes) == 0 && !slices.ContainsFunc(u.HeardDisks, HeardDisk.IsUnreportedImage) {
		u.KnownRuns, u.HeardDisks, u.HaltedLog = nil, nil, nil
	}
}

// IsUnreportedImage reports whether the disk is an image, and a partition that has relied on it may lack a loss report.
func (d HeardDisk) IsUnreportedImage() bool { return d.IsImage && len(d.Copies) > 0 }

// Contains is State.Contains for the halted service. The receiver may be nil.
func (h *HaltedLog) Contains(revision model.Revision) bool {
	return h != nil && (&State{Applied: h.Applied, Leaderships: h.Leaderships, TermOffset: h.TermOffset}).Contains(revision)
}
