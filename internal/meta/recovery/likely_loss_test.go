package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// One restarted holder proves no bound.
func TestLikelyLossIncludesTheWritesThatMarksShow(t *testing.T) {
	record := &model.Record{Ballot: 1, DecreeLimit: 100, Seals: []model.Seal{{}}}
	decision := Decide(record, 2, nil)
	decision.ApplyMarks(record, MarkEvidence{Decrees: []MarkedDecree{{Decree: 7}}, Keys: []model.KnownKey{{Ballot: 1, Decree: 7, Key: []byte("a")}}})
	require.Equal(t, []any{SourceDecreeLimit, model.Decree(7)}, []any{decision.Loss.Source, decision.Loss.LikelyLast})
}
