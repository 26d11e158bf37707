package receipts

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
)

func TestReceiptsOfACheckpointBoundTheirPreviousValues(t *testing.T) {
	builder := tableBuilder{omissions: make(map[uint64]int), previousSizeLimit: maxPreviousSize, countLimit: MaxReceiptCount}
	for sequence := uint64(3); sequence > 0; sequence-- {
		id := model.WriteID{Writer: 1, Sequence: sequence}
		builder.addReceipt(model.Receipt{ID: id, Decree: model.Decree(sequence), Previous: strings.Repeat("v", model.MaxValueSize)})
	}
	require.Len(t, builder.Receipts, 2)
	require.Equal(t, model.Receipt{ID: model.WriteID{Writer: 1, Sequence: 2}}, builder.Receipts[1])
}

// loggedView is a replica whose log has entries.
type loggedView struct {
	component.View
	entries []model.Entry
}

func (loggedView) GetRecord() *model.Record                       { return &model.Record{} }
func (loggedView) GetManifest() *model.Manifest                   { return &model.Manifest{} }
func (loggedView) GetBallot() model.Ballot                        { return 1 }
func (v loggedView) GetLastDecree() model.Decree                  { return model.Decree(len(v.entries)) }
func (v loggedView) GetEntriesThrough(model.Decree) []model.Entry { return v.entries }

func TestReceiptsOfClosedClientsTakeAPartOfTheMemoryShare(t *testing.T) {
	const memoryShare = 256 << 10
	var view loggedView
	for index := range uint64(MaxReceiptCount) {
		id := model.WriteID{Writer: 1<<60 + index/1000, Sequence: 1 + index%1000}
		view.entries = append(view.entries, model.Entry{Ballot: 1 << 40, Decree: model.Decree(index + 1), Write: id, Lag: id.Sequence - 1})
	}
	table := BuildTable(view, len(view.entries), time.Hour, memoryShare)
	require.Less(t, len(model.Append(nil, table)), memoryShare/3)
	require.Equal(t, view.entries[len(view.entries)-1].Write, table.Receipts[len(table.Receipts)-1].ID)
}
