package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Two rebuilds that hear disjoint nodes share no state, so only the wall clock can separate their terms and decrees.

const (
	// unknownTermLead raises terms beyond any that an unheard disk could hold, unless it has seen an unheard rebuild.
	unknownTermLead = model.UnknownTermLead
	// legacyTermLead is the value of unknownTermLead in earlier programs, whose term offsets are below unknownTermLead.
	legacyTermLead = 100_000
	// rebuildDecreeLead bounds how far the approvals after one rebuild raise the decrees.
	rebuildDecreeLead = 16 * metastate.UnknownDecreeLead
	// decreesPerTerm converts a term offset to a decree limit.
	decreesPerTerm = rebuildDecreeLead / unknownTermLead

	// clockTermOrigin is 2026-01-01T00:00:00Z, in Unix nanoseconds.
	clockTermOrigin = 1_767_225_600 * int64(time.Second)
	// clockTermPeriod is shorter than an election, so the clock term rises faster than the terms of a running service.
	clockTermPeriod = 250 * time.Millisecond
)

// getClockTerm returns the number of periods from clockTermOrigin to wallTime. It wraps at 2^32, after 34 years, so no
// clock raises a ballot or decree to 2^53, above which a client's floating-point numbers are inexact.
func getClockTerm(wallTime int64) uint64 {
	return uint64(uint32((wallTime - clockTermOrigin) / int64(clockTermPeriod)))
}

// scaleTermOffset returns offset with each legacyTermLead of an earlier program replaced by an unknownTermLead.
func scaleTermOffset(offset uint64) uint64 {
	if offset >= unknownTermLead {
		return offset
	}
	return offset / legacyTermLead * unknownTermLead
}

// skipUnheardTerms returns the term offset of a rebuild at wallTime that lacks a node, and whose highest known term is heardTerm.
// Invariant: the result leads heardTerm whatever the clock shows, and is congruent to the clock term modulo unknownTermLead.
// So rebuilds at different times use different terms, even if the clock is behind heardTerm.
func skipUnheardTerms(heardTerm uint64, wallTime int64) uint64 {
	minOffset, clockTerm := scaleTermOffset(heardTerm)+unknownTermLead, getClockTerm(wallTime)
	if clockTerm >= minOffset {
		return clockTerm
	}
	return minOffset + (clockTerm-minOffset)%unknownTermLead
}

// addSkippedTerms returns a copy of source, which may be nil, for a rebuild that continues after termOffset. dumps is indexed as in mergeDumps.
func addSkippedTerms(source *model.RestoreSource, dumps []*wire.RecordDump, termOffset uint64) *model.RestoreSource {
	if source == nil {
		return nil
	}
	next, heardTerm := *source, uint64(0)
	next.SkippedTerms = slices.Clone(source.SkippedTerms)
	for _, dump := range dumps {
		if dump == nil {
			continue
		}
		heardTerm = max(heardTerm, dump.HighestTerm)
		// A disk may have seen a rebuild that the newest definition lacks.
		for _, terms := range cmp.Or(dump.Definition.GetRestoreSource(), source).SkippedTerms {
			if !slices.Contains(next.SkippedTerms, terms) {
				next.SkippedTerms = append(next.SkippedTerms, terms)
			}
		}
	}
	if heardTerm < termOffset {
		next.SkippedTerms = append(next.SkippedTerms, model.TermRange{First: heardTerm + 1, Last: termOffset})
	}
	return &next
}

// getMinDecreeLimit bounds the decrees of a history that the rebuild of state has not heard.
func getMinDecreeLimit(state *metastate.State) model.Decree {
	// Only the unheard copies may know of the approvals after earlier rebuilds. Each rebuild without a node has skipped terms.
	// Invariant: each skip adds a lead, so the limit exceeds that of every earlier rebuild, even one that skipped none.
	return model.Decree(scaleTermOffset(state.TermOffset))*decreesPerTerm + metastate.UnknownDecreeLead
}

// checkArchivedTerm halts the leader if archived, the archive's successor of record or nil, has a term that this service has
// not reached. The ballots of an approval would be below the archived ones. The next rebuild starts above that term.
func (l *Leader) checkArchivedTerm(record, archived *model.Record) {
	if l.halted || !record.Rebuilt || archived == nil {
		return
	}
	if term := uint64(archived.Ballot / model.BallotsPerTerm); term > l.term+l.state.TermOffset {
		l.halted = true
		l.command = metastate.Command{
			Rollback:   fmt.Sprintf("the archive of partition %d has term %d, which the last rebuild did not hear", record.Partition, term),
			TermOffset: term,
		}
		l.logger.Error("the metadata service needs another rebuild, or this leader is deposed", "evidence", l.command.Rollback)
	}
}
