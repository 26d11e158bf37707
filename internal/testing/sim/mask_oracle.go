package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// An approval destroys nothing that a later copy could supply, and a replay returns no older value. So each disk that had the keys
// of a block when their deletion was requested ends with an item that proves them, and each proven record is its key's newest.

const retirementTimeout = 2 * time.Minute

// lateCopy is a disk that could supply an approved block when its deletion was requested.
type lateCopy struct {
	node      *Node
	partition model.PartitionID
	block     model.LostBlock
	sequence  uint64
	// badSectorCount is the length of schedule.badSectors at that time.
	badSectorCount int
}

// recordLateCopies notes the disks that can supply the blocks of the deletions that message requests.
func (s *schedule) recordLateCopies(_ *link, message wire.Message, _ Fate) {
	heartbeat, isHeartbeat := message.(*wire.Heartbeat)
	if !isHeartbeat {
		return
	}
	for _, change := range heartbeat.Changes {
		if change.Kind != wire.ChangeDeletion || change.Deletion.IsRetroactive {
			continue
		} else if len(change.Deletion.LastWrites) == 0 {
			s.failf("the requested deletion %d of partition %d has no last writes", change.Deletion.Sequence, change.Partition)
		}
		for _, block := range change.Deletion.Blocks {
			for _, node := range s.Nodes {
				isKnown := slices.ContainsFunc(s.lateCopies, func(known lateCopy) bool {
					return known.node == node && known.partition == change.Partition && known.block.Compare(block) == 0
				})
				if !isKnown && s.canSupplyBlock(s.GetRecord(change.Partition), node.ID, block) {
					s.lateCopies = append(s.lateCopies, lateCopy{node, change.Partition, block, change.Deletion.Sequence, len(s.badSectors)})
				}
			}
		}
	}
}

// canSupplyBlock reports whether the copy of record on node suffices to repair or salvage block. It is false for a gap.
func (s *schedule) canSupplyBlock(record *model.Record, node model.NodeID, block model.LostBlock) bool {
	holder, name := record.FindCopy(node), block.File.FormatName()
	if holder == nil || s.findTable(record.Partition, name) == nil {
		return false
	}
	reduced := *record
	reduced.Copies = []model.Copy{*holder}
	return !s.isBlockLost(&reduced, api.KeyRange{Start: block.Keys.Start, End: block.Keys.End, File: name, Block: block.Block})
}

// checkMasks runs on a healthy cluster.
func (s *schedule) checkMasks() error {
	if !slices.ContainsFunc(s.GetState().Partitions, func(partition metastate.Partition) bool { return len(partition.Record.Deletions) > 0 }) {
		return nil
	}
	// A former copy keeps its data until it is retired.
	s.RunUntil(retirementTimeout, func() bool {
		return !slices.ContainsFunc(s.lateCopies, func(late lateCopy) bool {
			r := late.node.GetReplica(late.partition)
			return r != nil && r.GetLastDecree() > 0 && r.GetManifest().DeletionSequence < min(late.sequence, s.GetRecord(late.partition).GetNextDeletionSequence()-1)
		})
	})
	list, err := RunCommand(s.Cluster, (*meta.Leader).ListQuarantine)
	if err != nil {
		return err
	}
	type suppliedMask struct {
		node      string
		partition model.PartitionID
		api.Mask
	}
	var supplied []suppliedMask
	for _, item := range list.Items {
		for cursor := []byte{wire.CursorMasks}; len(cursor) > 0; {
			page, err := (&ReplayTarget{Cluster: s.Cluster}).GetQuarantinePage(context.Background(), item.Node, item.Name, cursor)
			if err != nil {
				return fmt.Errorf("read the masked keys of %s on %s: %w", item.Name, item.Node, err)
			}
			if cursor = page.Cursor; page.Mask != nil && (page.Mask.IsReached || len(page.Writes) > 0) {
				supplied = append(supplied, suppliedMask{item.Node, item.Partition, *page.Mask})
			}
			if err := s.checkProvenRecords(item.Partition, page); err != nil {
				return fmt.Errorf("%s on %s: %w", item.Name, item.Node, err)
			}
		}
	}
	for _, late := range s.lateCopies {
		stored, machine, name := s.GetState().Partitions[late.partition].FindWholeDeletion(late.sequence), &s.machines[late.node.ID], late.node.Address().String()
		index := slices.IndexFunc(stored.ListMasks(), func(mask model.Mask) bool { return late.block.IsIn(mask.Blocks) })
		if index < 0 || machine.hasReplacedDisk || machine.hasDamagedLog || len(s.badSectors) > late.badSectorCount || !late.node.IsRunning() {
			continue
		}
		s.Coverage["checked late copy"]++
		// A gap above the block may hide later writes, which the disk need not have.
		mustReach := stored.ListMasks()[index].LastWrite == s.checker.partitions[late.partition].tables[late.block.File].Through
		if !slices.ContainsFunc(supplied, func(mask suppliedMask) bool {
			return mask.node == name && mask.partition == late.partition && mask.Sequence == late.sequence && mask.Index == index && (mask.IsReached || !mustReach)
		}) {
			return fmt.Errorf("%s had the keys of block %d of table %s of partition %d, and no item of its quarantine proves them",
				name, late.block.Block, late.block.File.FormatName(), late.partition)
		}
	}
	return nil
}

// checkProvenRecords requires that the history through the mask of page has no later write of a key with api.MaskingProven.
func (s *schedule) checkProvenRecords(partition model.PartitionID, page *api.QuarantinePage) error {
	reports := s.listReports(partition)
	for _, record := range page.Writes {
		if record.Masking != api.MaskingProven || record.Operation != api.OperationSet {
			continue
		}
		s.Coverage["checked masked record"]++
		for _, call := range s.clients.calls {
			receipt := &call.Response
			if call.Key == string(record.Key) && call.IsOK() && call.Operation.IsWrite() && call.Extension == nil && call.Transaction == nil &&
				record.TableDecree < receipt.Decree && receipt.Decree <= page.Mask.Through &&
				!slices.ContainsFunc(reports, func(loss api.Loss) bool { return loss.HasReceipt(receipt.Ballot, receipt.Decree) }) {
				return fmt.Errorf("a replay would restore decree %d of key %q, which decree %d has replaced", record.TableDecree, record.Key, receipt.Decree)
			}
		}
	}
	return nil
}
