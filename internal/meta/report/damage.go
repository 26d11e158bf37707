package report

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// AddUnreadableKeys adds to loss, the report of decision or nil, what else its approval may leave unreadable: unverified tables, and
// the ranges of the missed deletions that no key set in record decides. The approval of a contradiction changes no data.
func AddUnreadableKeys(loss *api.Loss, record *model.Record, decision *recovery.Decision) {
	if loss == nil || decision.Loss.IsContradiction() {
		return
	}
	loss.Tables = &api.TableVerification{
		State: string(decision.TableState), TotalBytes: decision.Tables.TotalBytes, VerifiedBytes: decision.Tables.VerifiedBytes,
	}
	if decision.Problem == recovery.ProblemNone || !mayLackDeletions(record, decision) {
		return
	}
	for _, deletion := range record.Deletions {
		for _, block := range deletion.ListUndescribedBlocks() {
			loss.KeyRanges = append(loss.KeyRanges, describeBlock(block))
		}
		for _, set := range deletion.KeySets {
			block := deletion.Blocks[0]
			for _, block.Keys = range model.JoinBlockKeys(deletion.Blocks).Intersect(set.UndecidedRanges) {
				loss.KeyRanges = append(loss.KeyRanges, describeBlock(block))
			}
		}
	}
}

// mayLackDeletions reports whether no survivor's checkpoint is known to include every approved block.
func mayLackDeletions(record *model.Record, decision *recovery.Decision) bool {
	return !slices.ContainsFunc(decision.Survivors, func(survivor recovery.Survivor) bool {
		return survivor.Checkpoint.Decree <= decision.Point.Decree && survivor.AcceptedBlockCount >= len(record.AcceptedBlocks)
	})
}

// AddDamage adds the lost blocks and the damaged entries of survivors to the result of a scrub.
func (r Reporter) AddDamage(state *api.TaskState, survivors []recovery.Survivor) {
	for _, survivor := range survivors {
		location := api.CopyLocation{Partition: survivor.Partition, Node: r.source.GetNodeName(survivor.Member.Node)}
		for _, block := range survivor.LostBlocks {
			state.LostBlocks = append(state.LostBlocks, api.LostBlock{CopyLocation: location, KeyRange: describeBlock(block)})
		}
		for _, span := range survivor.Spans {
			if span.Damaged {
				state.DamagedEntries = append(state.DamagedEntries, api.DamagedEntries{
					CopyLocation: location, DecreeRange: model.DecreeRange{First: span.First, Last: span.Last.Decree},
				})
			}
		}
	}
}

// DescribeBlocks returns the key range of each of blocks.
func DescribeBlocks(blocks []model.LostBlock) (ranges []api.KeyRange) {
	for _, block := range blocks {
		ranges = append(ranges, describeBlock(block))
	}
	return ranges
}

func describeBlock(block model.LostBlock) api.KeyRange {
	keys := block.Keys.ToUserKeys()
	return api.KeyRange{Start: keys.Start, End: keys.End, File: block.File.FormatName(), Block: block.Block}
}
