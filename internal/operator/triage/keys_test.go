package triage

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

var testKeyFile = KeyFile{KeyMap: model.KeyMap{PartitionCount: 64}}

func TestKeyFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	partition := model.KeyMap{PartitionCount: 64}.FindPartition([]byte("colis é"))
	expected := []KeyQuery{
		{Key: api.Text(`a\b 1 2 3`), Partition: model.KeyMap{PartitionCount: 64}.FindPartition([]byte(`a\b 1 2 3`))},
		{Key: api.Text("colis é"), Partition: partition, Receipt: &api.Point{Ballot: 2000001, Decree: 9}},
	}
	for _, format := range []string{
		"a\\b 1 2 3\ncolis é\t%d\t2000001\t9\n", "a\\b 1 2 3\ncolis é %d 2000001 9", "\uFEFFa\\b 1 2 3\r\n\r\n \t\r\ncolis é,%d,2000001,9\r\n\r\n",
		"\ra\\b 1 2 3\rcolis é;%d;2000001;9\r", "  a\\b 1 2 3\t\n\uFEFFcolis é [%d, 2000001, 9] \n",
	} {
		text := fmt.Sprintf(format, partition)
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		for _, content := range []string{text, wide} {
			actual, err := KeyFile{KeyMap: model.KeyMap{PartitionCount: 64}, Format: FormatText}.ReadQueries(iotest.OneByteReader(strings.NewReader(content)))
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%q", content)
			_, err = testKeyFile.ReadQueries(strings.NewReader(content))
			require.ErrorContains(t, err, "a separator without a valid receipt")
		}
		text = strings.Replace(text, `a\b 1 2 3`, "", 1)
		wide, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		for _, unambiguous := range []string{text, wide} {
			actual, err := testKeyFile.ReadQueries(iotest.OneByteReader(strings.NewReader(unambiguous)))
			require.NoError(t, err)
			require.Equal(t, expected[1:], actual, "%q", unambiguous)
		}
	}
}

func TestKeyFileErrorsNameTheLine(t *testing.T) {
	for line, expected := range map[string]string{
		"key\t1\t2": "has a tab", "k\x00e\x00y\x00": "byte order mark", "key 64 2000001 9": "its receipt names partition 64",
		strings.Repeat("k", 5000): "5000 bytes", strings.Repeat("k", 100_000): "longer than any key", "\x1b[2J\tx": `"\x1b[2J\tx"`,
	} {
		_, err := testKeyFile.ReadQueries(strings.NewReader("first\r\n\r\n" + line))
		require.ErrorContains(t, err, "line 3")
		require.ErrorContains(t, err, expected)
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add([]byte("\xff\xfek\x00\r\x00"))
	f.Add([]byte("key\\x00 [0, 1000001, 5]\r\n"))
	f.Add([]byte("key,ballot,decree\na,1,2\n"))
	f.Add([]byte(`{"keys": ["a", {"key": "b", "receipt": {"ballot": 1, "decree": 2}}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, format := range []KeyFormat{"", FormatText, FormatCSV, FormatJSON} {
			file := KeyFile{KeyMap: model.KeyMap{PartitionCount: 1}, Format: format, Escaping: EscapingGo}
			if _, err := file.ReadQueries(strings.NewReader(string(content))); err != nil {
				require.NotContains(t, err.Error(), "\x1b")
			}
		}
		file := KeyFile{KeyMap: model.KeyMap{PartitionCount: 1}, Escaping: EscapingGo}
		if len(content) > 0 && len(content) <= model.MaxKeySize {
			queries, err := file.ReadQueries(strings.NewReader(strings.ReplaceAll(fmt.Sprintf(" % x", content), " ", `\x`)))
			require.NoError(t, err)
			require.Equal(t, []KeyQuery{{Key: content}}, queries)
		}
	})
}

func TestKeyLookupIsAsExactAsItsEvidence(t *testing.T) {
	start := time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)
	diagnosis := &api.Diagnosis{Partitions: []api.PartitionDiagnosis{
		{ID: 0},
		{ID: 1, Loss: &api.Loss{FirstDecree: 11, LastDecree: 74, LastDecreeSource: "decree_limit", FromTime: start, ToTime: start.Add(time.Minute)}},
		{ID: 2, Loss: &api.Loss{KeyRanges: []api.KeyRange{{Start: api.Text("b"), End: api.Text("d")}}}},
		{ID: 3, Loss: &api.Loss{FirstDecree: 5, LastDecree: 9, LastBallot: 7}},
	}}
	index := NewLossIndex(diagnosis, []api.Approval{{Partition: 4, Event: api.Event{Loss: &api.Loss{
		BestCopy: api.Point{Decree: 20}, FirstDecree: 5, LastDecree: 9, DamagedDecrees: []model.DecreeRange{{First: 5, Last: 5}, {First: 9, Last: 9}},
		Keys: []api.Text{api.Text("a"), api.Text("c")}, HasAllKeys: true,
	}}}})
	for _, test := range []struct {
		partition model.PartitionID
		key       string
		ballot    model.Ballot
		decree    model.Decree
		expected  Match
	}{
		{0, "c", 0, 0, MatchNone}, {1, "c", 0, 0, MatchPartition}, {1, "c", 7, 10, MatchNone}, {1, "c", 7, 11, MatchReceipt},
		{1, "c", 7, 74, MatchReceipt}, {1, "c", 9, 75, MatchNone}, {2, "c", 7, 1, MatchKeyRange}, {2, "e", 0, 0, MatchNone},
		{3, "c", 7, 6, MatchReceipt}, {3, "c", 8, 6, MatchNone}, {4, "c", 0, 0, MatchKey}, {4, "b", 0, 0, MatchNone},
		{4, "c", 7, 6, MatchNone}, {4, "c", 7, 9, MatchReceipt},
	} {
		query := KeyQuery{Key: api.Text(test.key), Partition: test.partition}
		if test.decree != 0 {
			query.Receipt = &api.Point{Ballot: test.ballot, Decree: test.decree}
		}
		risk := index.AssessKey(query)
		require.Equal(t, []any{test.expected, test.expected != MatchNone}, []any{risk.Match, risk.AtRisk}, "%+v", test)
		require.Equal(t, risk.AtRisk && test.partition == 4, risk.Approved)
	}
	risk := index.AssessKey(KeyQuery{Partition: 1})
	require.Equal(t, []time.Time{start, start.Add(time.Minute)}, []time.Time{risk.FromTime, risk.ToTime})

	// A best copy beyond an outdated decree limit leaves no decree at risk, so the report seems to have every key.
	diagnosis.Provisional, diagnosis.Partitions[1].Loss.HasAllKeys = true, true
	require.True(t, NewLossIndex(diagnosis, nil).AssessKey(KeyQuery{Partition: 1}).AtRisk)
	require.True(t, NewLossIndex(diagnosis, nil).AssessKey(KeyQuery{Partition: 1, Receipt: &api.Point{Ballot: 7, Decree: 75}}).AtRisk)
}

func TestMissingReportsPutEarlierWritesAtRisk(t *testing.T) {
	index := LossIndex{}
	index.AddMissingReports(api.MissingReports{Partition: 0, LastDecree: 100})
	index.AddMissingReports(api.MissingReports{Partition: 1, HasBlocks: true})
	require.Equal(t, MatchPartition, index.AssessKey(KeyQuery{}).Match)
	require.Equal(t, MatchPartition, index.AssessKey(KeyQuery{Receipt: &api.Point{Decree: 100}}).Match)
	require.Equal(t, MatchNone, index.AssessKey(KeyQuery{Receipt: &api.Point{Decree: 101}}).Match)
	require.Equal(t, MatchPartition, index.AssessKey(KeyQuery{Partition: 1, Receipt: &api.Point{Decree: 101}}).Match)
}

func TestQuotedKeyOfACSVExportIsRefused(t *testing.T) {
	_, err := KeyFile{KeyMap: model.KeyMap{PartitionCount: 8}}.ReadQueries(strings.NewReader(`"parcel:1"`))
	require.ErrorContains(t, err, "has a quote")
}

func TestKeysOfAPartitionWithAnUnresponsiveServerAreAtRisk(t *testing.T) {
	diagnosis := &api.Diagnosis{Unresponsive: []string{"n0"}, Partitions: []api.PartitionDiagnosis{{ID: 4}}}
	partitions := []api.Partition{
		{ID: 0, Primary: new("n0")}, {ID: 1, Primary: new("n1"), Damaged: true}, {ID: 2}, {ID: 3, Primary: new("n1")}, {ID: 4},
	}
	index := NewLossIndex(diagnosis, nil)
	index.AddUnexaminedPartitions(diagnosis, partitions)
	for id, expected := range []Match{MatchPartition, MatchPartition, MatchPartition, MatchNone, MatchNone} {
		for _, receipt := range []*api.Point{nil, {Ballot: 1, Decree: 1}} {
			require.Equal(t, expected, index.AssessKey(KeyQuery{Partition: partitions[id].ID, Receipt: receipt}).Match, "partition %d", id)
		}
	}
}
