package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// copyImage is a copy's log at one time. entries starts with the zero position, so a decree is an index.
type copyImage struct {
	entries               []model.Position
	checkpoint, committed model.Decree
}

func (c copyImage) getEvidence() model.Evidence {
	evidence := model.Evidence{Checkpoint: c.entries[c.checkpoint], Committed: c.entries[c.committed]}
	for _, entry := range c.entries[c.checkpoint+1:] {
		if count := len(evidence.Spans); count == 0 || evidence.Spans[count-1].Last.Ballot != entry.Ballot {
			evidence.Spans = append(evidence.Spans, model.Span{First: entry.Decree})
		}
		evidence.Spans[len(evidence.Spans)-1].Last = entry
	}
	return evidence
}

// Every image stands for a copy that was away ever since, or whose disk was restored to that time.
func TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		drawDecree := func(low, high model.Decree) model.Decree {
			return model.Decree(rapid.Uint64Range(uint64(low), uint64(high)).Draw(t, "decree"))
		}
		record, history := &model.Record{Seals: []model.Seal{{Fence: 1}}}, []model.Position{{}}
		var images []copyImage
		approvalCount, approvalPeriod := 0, rapid.IntRange(1, 20).Draw(t, "approvalPeriod")
		for failover := range model.Ballot(rapid.IntRange(1, 80).Draw(t, "failoverCount")) {
			opened := model.Decree(len(history) - 1)
			last := opened + drawDecree(0, 6)
			for decree := opened + 1; decree <= last; decree++ {
				history = append(history, model.Position{Ballot: 2*failover + 2, Decree: decree})
			}
			committed := drawDecree(opened, last)
			current := copyImage{entries: slices.Clone(history), committed: drawDecree(0, committed)}
			current.checkpoint = drawDecree(0, current.committed)
			images = append(images, current)

			seal := model.Seal{Position: history[drawDecree(committed, last)], Fence: 2*failover + 3}
			if rapid.IntRange(1, approvalPeriod).Draw(t, "approvalDraw") == 1 {
				seal.Position, seal.Approved = history[last-drawDecree(0, min(last, 8))], true
				approvalCount++
			}
			history, record.Seals = history[:seal.Position.Decree+1], AppendSeal(record, seal)
			require.LessOrEqual(t, len(record.Seals), maxRecentSealCount+maxApprovedSealCount)

			for index, image := range images {
				decision := recovery.Decide(record, 0, []model.Evidence{image.getEvidence()})
				kept := decision.Survivors[0].GetPrepared()
				require.Contains(t, history, kept)
				for _, entry := range image.entries {
					isInHistory := slices.Contains(history, entry)
					require.False(t, !isInHistory && record.IsValid(entry, image.committed), "void entry %v is valid", entry)
					require.False(t, isInHistory && record.IsVoid(entry), "entry %v of the history is void", entry)
					isProtected := index == len(images)-1 || entry.Decree <= image.committed && approvalCount <= maxApprovedSealCount
					if isInHistory && isProtected && slices.Contains(history, image.entries[image.checkpoint]) {
						require.GreaterOrEqual(t, kept.Decree, entry.Decree)
					}
				}
			}
		}
	})
}
