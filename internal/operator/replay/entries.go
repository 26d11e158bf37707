package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// visitPages calls visit with the pages of one part of item, which is wire.CursorTables or wire.CursorEntries.
func (r *lossReplay) visitPages(ctx context.Context, item admin.QuarantineItem, part byte, visit func(*admin.QuarantinePage) error) error {
	for cursor := []byte{part}; len(cursor) > 0 && cursor[0] == part; {
		page, err := r.Quarantine.GetQuarantinePage(ctx, item.Node, item.Name, cursor)
		if err != nil {
			return fmt.Errorf("read %s from %s: %w", item.Name, item.Node, err)
		}
		if err := visit(page); err != nil {
			return err
		}
		cursor = page.Cursor
	}
	return nil
}

// readEntries returns the lost log entries of all items, each once, newest first.
func (r *lossReplay) readEntries(ctx context.Context) ([]candidate, error) {
	entries := make(map[admin.Point]candidate)
	for _, item := range r.Items {
		overlapsItem := func(loss *admin.Loss) bool {
			return loss.FirstDecree <= item.LastDecree && item.FirstDecree <= loss.LastDecree
		}
		if r.findLoss(overlapsItem) == nil {
			continue
		}
		err := r.visitPages(ctx, item, wire.CursorEntries, func(page *admin.QuarantinePage) error {
			for _, write := range page.Writes {
				loss := r.findLossOfWrite(write.Ballot, write.Decree)
				if loss == nil {
					continue
				}
				receipt := admin.Point{Ballot: write.Ballot, Decree: write.Decree}
				entry, isKnown := entries[receipt]
				if !isKnown || entry.Operation == admin.OperationDamaged {
					entry.QuarantinedWrite, entry.loss, entry.since = write, loss, write.Decree
				}
				entry.isCommitted = entry.isCommitted || write.Decree <= item.Committed ||
					write.Ballot == getLastBallot(loss) && write.Decree <= loss.CommittedThrough
				entries[receipt] = entry
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range entries {
		if entry.Operation == admin.OperationSet {
			r.lostValues[string(entry.Key)] = append(r.lostValues[string(entry.Key)], entry.Value)
		}
	}
	return slices.SortedFunc(maps.Values(entries), func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.Ballot, a.Ballot), cmp.Compare(b.Decree, a.Decree))
	}), nil
}

// getLastBallot returns the ballot whose entries no earlier seal can have made void, or 0 if the approval lacks it.
func getLastBallot(loss *admin.Loss) model.Ballot { return cmp.Or(loss.Ballot, loss.LastBallot) }

// replayEntries sends the first of entries for each key that has had none yet.
func (r *lossReplay) replayEntries(ctx context.Context, entries []candidate) error {
	for _, entry := range entries {
		switch {
		case r.hasEntry[string(entry.Key)] || entry.outcome == OutcomeSuperseded:
			entry.outcome = OutcomeSuperseded
		case !entry.isCommitted && entry.Ballot != entry.loss.Ballot:
			entry.outcome = OutcomeUnproven
		case entry.Operation == admin.OperationDamaged:
			entry.outcome = OutcomeDamaged
		case !entry.isCommitted && r.CommittedOnly:
			entry.outcome = OutcomeExcluded
		}
		// An older write never stands in for a newer one that is withheld: it would count as a change, and block that one.
		if entry.outcome != OutcomeSuperseded && entry.outcome != OutcomeUnproven {
			r.hasEntry[string(entry.Key)] = true
		}
		if err := r.queueWrite(ctx, entry); err != nil {
			return err
		}
	}
	return r.sendPending(ctx)
}
