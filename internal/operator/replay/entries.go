package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (r *lossReplay) readPage(ctx context.Context, item api.QuarantineItem, cursor []byte) (*api.QuarantinePage, error) {
	page, err := r.Quarantine.GetQuarantinePage(ctx, item.Node, item.Name, cursor)
	if err != nil {
		return nil, fmt.Errorf("read %s from %s: %w", item.Name, item.Node, err)
	}
	return page, nil
}

// visitPages calls visit with the pages of the log entries of item.
func (r *lossReplay) visitPages(ctx context.Context, item api.QuarantineItem, visit func(*api.QuarantinePage) error) error {
	for cursor := []byte{wire.CursorEntries}; len(cursor) > 0; {
		page, err := r.readPage(ctx, item, cursor)
		if err != nil {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		cursor = page.Cursor
	}
	return nil
}

// readEntries returns the lost log entries of all items, each once, newest first.
func (r *lossReplay) readEntries(ctx context.Context) ([]*candidate, error) {
	entries := make(map[api.Point]candidate)
	for _, item := range r.Items {
		overlapsItem := func(loss *api.Loss) bool {
			return loss.FirstDecree <= item.LastDecree && item.FirstDecree <= loss.LastDecree || loss.IsOpen()
		}
		if r.findLoss(overlapsItem) == nil {
			continue
		}
		err := r.visitPages(ctx, item, func(page *api.QuarantinePage) error {
			for _, write := range page.Writes {
				loss := r.findLossOfWrite(write.Ballot, write.Decree)
				if loss == nil || write.Ballot == 0 { // Such a record is from the archive.
					continue
				}
				receipt := api.Point{Ballot: write.Ballot, Decree: write.Decree}
				entry, isKnown := entries[receipt]
				if !isKnown || entry.Operation == api.OperationDamaged {
					entry.QuarantinedWrite, entry.loss, entry.since, entry.order = write, loss, write.Decree, receipt
				}
				entry.isCommitted = entry.isCommitted || write.Decree <= item.Committed ||
					write.Ballot == getLastBallot(loss) && write.Decree <= loss.CommittedThrough
				entry.nodes = append(entry.nodes, item.Node)
				entries[receipt] = entry
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	sorted := make([]*candidate, 0, len(entries))
	for _, entry := range entries {
		r.limitSince(&entry)
		sorted = append(sorted, &entry)
	}
	slices.SortFunc(sorted, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.Ballot, a.Ballot), cmp.Compare(b.Decree, a.Decree))
	})
	return sorted, nil
}

// indexEntries fills r.entriesByKey with sorted, which is newest first.
func (r *lossReplay) indexEntries(sorted []*candidate) {
	for _, entry := range sorted {
		r.entriesByKey[string(entry.Key)] = append(r.entriesByKey[string(entry.Key)], entry)
	}
	for _, versions := range r.entriesByKey {
		r.linkVersions(versions)
	}
}

// isUnproven reports whether a seal may have made the entry void.
func isUnproven(entry *candidate) bool {
	return !entry.isCommitted && entry.Ballot != entry.loss.Ballot
}

// getLastBallot returns the ballot whose entries no earlier seal can have made void, or 0 if the approval lacks it.
func getLastBallot(loss *api.Loss) model.Ballot { return cmp.Or(loss.Ballot, loss.LastBallot) }

// replayEntries sends the first of entries for each key that has had none yet.
func (r *lossReplay) replayEntries(ctx context.Context, entries []*candidate) error {
	hasEntry := make(map[string]bool)
	for _, entry := range entries {
		switch {
		case hasEntry[string(entry.Key)] || entry.outcome == OutcomeSuperseded:
			entry.outcome = OutcomeSuperseded
		case isUnproven(entry):
			entry.outcome = OutcomeUnproven
		case entry.Operation == api.OperationDamaged:
			entry.outcome = OutcomeDamaged
		case !entry.isCommitted && r.CommittedOnly:
			entry.outcome = OutcomeExcluded
		}
		// An older write never stands in for a newer one that is withheld: it would count as a change, and block that one.
		if entry.outcome != OutcomeSuperseded && entry.outcome != OutcomeUnproven {
			hasEntry[string(entry.Key)] = true
		}
		if err := r.queueWrite(ctx, *entry); err != nil {
			return err
		}
	}
	return r.sendPending(ctx)
}
