package replay

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A lost block is no write, and supersedes none. It may hide one, unless other items have all that it can have held: their logs
// have the last decrees of its checkpoint, and a checkpoint that reaches those logs can read the key.

// findLastUnloggedDecree returns the last decree of c whose entry no item has.
func (r *lossReplay) findLastUnloggedDecree(c *lostCheckpoint) model.Decree {
	last := c.CheckpointDecree
	for {
		index := slices.IndexFunc(r.Items, func(item api.QuarantineItem) bool {
			end := api.Point{Ballot: item.LastBallot, Decree: item.LastDecree}
			if item.LastBallot != getLastBallot(c.loss) { // A later primary may have reused the uncommitted decrees.
				end.Decree = min(end.Decree, item.Committed)
			}
			return item.EntryCount > 0 && getFirstEntryDecree(&item) <= last && last <= end.Decree &&
				r.findLossOfWrite(end.Ballot, end.Decree) == c.loss && r.isSameBranch(end, c.getEnd())
		})
		if index < 0 {
			return last
		}
		last = getFirstEntryDecree(&r.Items[index]) - 1
	}
}

func getFirstEntryDecree(item *api.QuarantineItem) model.Decree {
	return max(item.FirstDecree, item.CheckpointDecree+1)
}

// isFullyLogged reports whether the logs of the items have every lost write of c.
func (r *lossReplay) isFullyLogged(c *lostCheckpoint) bool {
	approvals := r.Approvals[slices.IndexFunc(r.Approvals, func(approval api.Event) bool { return approval.Loss == c.loss }):]
	return c.lastUnlogged == 0 || !slices.ContainsFunc(approvals, func(approval api.Event) bool {
		loss := approval.Loss
		return loss != nil && (loss.CountDecrees(c.lastUnlogged) > 0 || loss.IsUnlisted(c.LastBallot, c.lastUnlogged))
	})
}

// includesCheckpoint reports whether c has the effect of each write of other, or of a later write of its key.
func (r *lossReplay) includesCheckpoint(c, other *lostCheckpoint) bool {
	return r.includesWrite(c, r.newTableCandidate(other, api.QuarantinedWrite{}, other.CheckpointDecree)) ||
		c.hasLostRecord && c.loss == other.loss && other.CheckpointDecree <= c.CheckpointDecree && r.isSameBranch(other.getEnd(), c.getEnd())
}

// canReplaceBlocks reports whether donor and the logs have every write of c, apart from the lost blocks of donor.
func (r *lossReplay) canReplaceBlocks(donor, c *lostCheckpoint) bool {
	return donor != c && (r.includesCheckpoint(donor, c) || c.lastUnlogged <= donor.CheckpointDecree && r.includesCheckpoint(c, donor))
}

// mayHideLaterWrite reports whether a lost block may have a later write of the key of newest.
func (r *lossReplay) mayHideLaterWrite(checkpoints []*lostCheckpoint, newest *candidate) bool {
	return slices.ContainsFunc(checkpoints, func(c *lostCheckpoint) bool {
		if !c.isKeyOmitted || r.isFullyLogged(c) ||
			slices.ContainsFunc(checkpoints, func(donor *lostCheckpoint) bool { return !donor.isKeyOmitted && r.canReplaceBlocks(donor, c) }) {
			return false
		}
		hidden := r.newTableCandidate(c, api.QuarantinedWrite{}, c.lastUnlogged)
		return newest.isInferred || r.compareAge(hidden, newest) > 0 || hasConflictingOrder([]*candidate{newest, hidden})
	})
}

// reportOmittedBlocks reports the keys of lost blocks that may hide a write.
func (r *lossReplay) reportOmittedBlocks(checkpoints []*lostCheckpoint) error {
	var reported []api.KeyRange
	for _, c := range checkpoints {
		if r.isFullyLogged(c) {
			continue
		}
		omitted := c.omitted
		for _, donor := range checkpoints {
			if r.canReplaceBlocks(donor, c) {
				omitted = intersectKeyRanges(omitted, donor.omitted)
			}
		}
		reported = api.MergeKeyRanges(reported, omitted)
	}
	return r.reportBlocks(reported)
}

func intersectKeyRanges(first, second []api.KeyRange) (common []api.KeyRange) {
	for _, keys := range first {
		for _, other := range second {
			if bytes.Compare(other.Start, keys.Start) < 0 {
				other.Start = keys.Start
			}
			if len(other.End) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, other.End) < 0 {
				other.End = keys.End
			}
			if len(other.End) == 0 || bytes.Compare(other.Start, other.End) <= 0 {
				common = append(common, other)
			}
		}
	}
	return common
}
