package bulk

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// FuzzRecords checks that neither parser panics, and that each valid record survives both formats.
func FuzzRecords(f *testing.F) {
	f.Add(false, []byte(`{"key":"a\n","type":"zset","value":[[{"base64":"/w=="},"inf"],["b",1e3]],"expires_at_ms":5,"part":1,"more":true}`))
	f.Add(false, []byte(`{"key":"\ud83d\ude00\\ud83d","type":"hash","value":{"":"\u0000"}}`+"\n"+`{"key":"","type":"string","value":"é"}`))
	f.Add(true, appendBinaryRecord(nil, &record{key: []byte("a"), valueType: model.TypeList, head: -2, items: [][]byte{{0xff}, {}}}))
	f.Fuzz(func(t *testing.T, isBinary bool, data []byte) {
		(&segment{isBinary: isBinary, data: data}).visitRecords(func(r *record, _ int64, err error) {
			if err != nil {
				return
			}
			var fromBinary, fromJSON record
			expected := appendBinaryRecord(nil, r)
			require.NoError(t, (&recordDecoder{rest: expected}).readRecord(&fromBinary))
			require.NoError(t, parseJSONRecord(appendJSONRecord(nil, &fromBinary), &fromJSON))
			require.Equal(t, expected, appendBinaryRecord(nil, &fromJSON))
		})
	})
}

func FuzzPlainLine(f *testing.F) {
	f.Add([]byte(`{"key":"a","value":"é"}`))
	f.Add([]byte(`{"key": "a", "type": "string", "value": "b", "expires_at_ms": 17}`))
	f.Add([]byte(`{"key":"a","value":"b\\","expires_at_ms":017}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		var plain, general record
		if parsePlainLine(line, &plain) {
			require.NoError(t, parseJSONRecord(line, &general))
			require.Equal(t, appendBinaryRecord(nil, &general), appendBinaryRecord(nil, &plain))
		}
	})
}

func BenchmarkParseLine(b *testing.B) {
	var r record
	line := appendJSONRecord(nil, &record{key: []byte("parcel:0123456789"), valueType: model.TypeString, items: [][]byte{bytes.Repeat([]byte("v"), 256)}})
	for name, parse := range map[string]func() bool{
		"plain":   func() bool { return parsePlainLine(line[:len(line)-1], &r) },
		"general": func() bool { return parseJSONRecord(line, &r) == nil },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !parse() {
					b.Fatal("the line is refused")
				}
			}
		})
	}
}
