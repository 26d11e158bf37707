package sim

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestClippingCheckAcceptsExactlyOneDecree(t *testing.T) {
	record := &model.Record{Seals: []model.Seal{
		{Position: model.Position{Ballot: 1, Decree: 3}, Fence: 2},
		{Position: model.Position{Ballot: 3, Decree: 12}, Fence: 4},
	}}
	newSpan := func(ballot model.Ballot, first, last model.Decree) model.Span {
		return model.Span{First: first, Last: model.Position{Ballot: ballot, Decree: last}}
	}
	for name, test := range map[string]struct {
		tail     model.Tail
		spans    []model.Span
		expected model.Decree
	}{
		"intact log":             {model.TailVerified, []model.Span{newSpan(1, 1, 3), newSpan(3, 4, 14)}, 12},
		"gap before the seal":    {model.TailUnbounded, []model.Span{newSpan(1, 1, 3), newSpan(3, 9, 14)}, 12},
		"gap at the seal":        {model.TailUnbounded, []model.Span{newSpan(1, 1, 3), newSpan(3, 13, 14)}, 3},
		"lost truncation record": {model.TailUnbounded, []model.Span{newSpan(1, 1, 6), newSpan(3, 7, 14)}, 3},
	} {
		evidence := model.Evidence{Tail: test.tail, Spans: test.spans}
		survivor := recovery.NewSurvivor(record, evidence)
		if actual := survivor.GetPrepared().Decree; actual != test.expected {
			t.Errorf("%s: NewSurvivor clips to decree %d, expected %d", name, actual, test.expected)
		}
		for _, span := range test.spans {
			for decree := span.First; decree <= span.Last.Decree; decree++ {
				survivor.Spans = []model.Span{newSpan(span.Last.Ballot, span.First, decree)}
				if actual := isClippedCorrectly(record, &evidence, &survivor); actual != (decree == test.expected) {
					t.Errorf("%s: isClippedCorrectly is %t at decree %d, expected true only at %d", name, actual, decree, test.expected)
				}
			}
		}
	}
}
