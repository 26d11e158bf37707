package feed

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEventsHaveTheDocumentedFields(t *testing.T) {
	key, name, value := []byte("k"), []byte("n"), []byte("v")
	events := appendEvents(nil, &wire.FeedResult{
		Partition: 3,
		Notices: []wire.FeedNotice{
			{Kind: wire.NoticeGap, Decrees: model.DecreeRange{First: 1, Last: 2}},
			{Kind: wire.NoticeLostDecrees, Decrees: model.DecreeRange{First: 3, Last: 9}, DeliveredThrough: 4},
			{Kind: wire.NoticeLostBlocks, KeyRanges: []model.KeyRange{{Start: key}}},
		},
		Changes: []wire.FeedChange{
			{Decree: 10, Key: key, Type: model.TypeString, Value: []byte{0xff}, ExpiresAt: 5},
			{Decree: 11, Key: key, Type: model.TypeList, Head: -1, Length: 1, Elements: []wire.FeedElement{{Position: -1, Value: value}}},
			{Decree: 11, Key: key, Type: model.TypeList, IsUpdate: true, Length: 2, Elements: []wire.FeedElement{{Position: 1, Value: value}}},
			{Decree: 11, Key: key},
			{Decree: 12, Key: key, Type: model.TypeHash, IsUpdate: true, Length: 1, Elements: []wire.FeedElement{{Name: key, IsDeleted: true}, {Name: name, Value: value}}},
			{Decree: 13, Key: key, Type: model.TypeSet, Length: 1, Elements: []wire.FeedElement{{Name: name}}},
			{Decree: 14, Key: key, Type: model.TypeSortedSet, Length: 2, Elements: []wire.FeedElement{{Name: key, Score: math.Inf(-1)}, {Name: name, Score: 0.5}}},
		},
	})
	const receipt, end = `,"partition":3,"ballot":0,"decree":`, `,"time":"1970-01-01T00:00:00Z"}`
	expected := []string{
		`{"operation":"gap","key":null,"partition":3,"first_decree":1,"last_decree":2}`,
		`{"operation":"loss","key":null,"partition":3,"cause":"decrees","first_decree":3,"last_decree":9,"delivered_through":4}`,
		`{"operation":"loss","key":null,"partition":3,"cause":"blocks","key_ranges":[{"start":"k","end":""}]}`,
		`{"operation":"set","key":"k","type":"string","value":{"base64":"/w=="},"expires_at_ms":5` + receipt + "10" + end,
		`{"operation":"set","key":"k","type":"list","value":["v"],"head":-1,"length":1` + receipt + `11,"remaining":2` + end,
		`{"operation":"update","key":"k","type":"list","value":[[1,"v"]],"head":0,"length":2` + receipt + `11,"remaining":1` + end,
		`{"operation":"delete","key":"k"` + receipt + "11" + end,
		`{"operation":"update","key":"k","type":"hash","value":[["n","v"]],"removed":["k"],"length":1` + receipt + "12" + end,
		`{"operation":"set","key":"k","type":"set","value":["n"],"length":1` + receipt + "13" + end,
		`{"operation":"set","key":"k","type":"zset","value":[["k","-inf"],["n",0.5]],"length":2` + receipt + "14" + end,
	}
	var lines []string
	for index := range events {
		lines = append(lines, string(events[index].AppendJSON(nil)))
	}
	require.Equal(t, expected, lines)
}

func FuzzKeySurvivesJSON(f *testing.F) {
	for _, key := range []string{"", "a\"\\\n\x00", "é\u2028", "\xff\xfe", "\xed\xa0\x80", "\x7f"} {
		f.Add([]byte(key))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		line := (&Event{Operation: OperationDelete, Key: key}).AppendJSON(nil)
		require.NotContains(t, string(line), "\n")
		var text struct{ Key string }
		if json.Unmarshal(line, &text) != nil {
			var binary struct{ Key struct{ Base64 []byte } }
			require.NoError(t, json.Unmarshal(line, &binary))
			text.Key = string(binary.Key.Base64)
		}
		require.Equal(t, string(key), text.Key)
	})
}
