package model

import "fmt"

//msgp:vartuple Donation

// Donation records which copy supplied what to a repair or a merge. It has either Decrees or a BlockCount.
type Donation struct {
	Partition       PartitionID
	Donor, Receiver NodeID
	Decrees         DecreeRange
	// BlockCount is the number of consecutive blocks of File, from FirstBlock on.
	File                   FileID
	FirstBlock, BlockCount int64
	// Time is the receiver's wall clock, in Unix nanoseconds.
	Time int64
}

// Extend adds next to d if it continues d's data between the same copies, and reports whether it did.
func (d *Donation) Extend(next *Donation) bool {
	isConsecutive := d.BlockCount == 0 && next.Decrees.First == d.Decrees.Last+1 ||
		d.BlockCount > 0 && next.File == d.File && next.FirstBlock == d.FirstBlock+d.BlockCount
	if !isConsecutive || next.Partition != d.Partition || next.Donor != d.Donor || next.Receiver != d.Receiver {
		return false
	}
	d.Decrees.Last, d.BlockCount = next.Decrees.Last, d.BlockCount+next.BlockCount
	return true
}

// DescribeData names the decrees or the blocks.
func (d *Donation) DescribeData() string {
	if d.BlockCount == 0 {
		return fmt.Sprintf("decrees %d to %d", d.Decrees.First, d.Decrees.Last)
	}
	return fmt.Sprintf("blocks %d to %d of %s", d.FirstBlock, d.FirstBlock+d.BlockCount-1, d.File.FormatName())
}

// FormatName returns the identifier as reports show it.
func (id FileID) FormatName() string { return fmt.Sprintf("%d-%d-%d", id.Ballot, id.Sequence, id.Part) }

// GetCopyName returns the name of a node or of the archive, or "" for an unused ID. The receiver may be nil.
func (d *Definition) GetCopyName(node NodeID) string {
	switch {
	case node == ArchiveNode:
		return ArchiveName
	case d != nil && int(node) < len(d.NodeNames):
		return d.NodeNames[node]
	default:
		return ""
	}
}
