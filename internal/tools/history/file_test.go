package history

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// encodeHistory sets the value of each put in operations to the one that the file implies.
func encodeHistory(t require.TestingT, operations []Operation) string {
	var output bytes.Buffer
	writer, err := NewWriter(&output, "test", model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: 4})
	require.NoError(t, err)
	buffer := writer.NewBuffer()
	for index := range operations {
		if operations[index].Kind == Put {
			operations[index].Value = ValueID{Writer: writer.GetID(), Sequence: uint64(index + 1)}
		}
		buffer.AddCall(uint64(index+1), &operations[index])
		require.NoError(t, buffer.Flush())
		buffer.AddReturn(uint64(index+1), &operations[index])
	}
	require.NoError(t, buffer.Flush())
	return output.String()
}

func decodeHistory(t require.TestingT, text string) *File {
	file, err := ReadFile(strings.NewReader(text))
	require.NoError(t, err)
	return file
}

func TestFileRoundTripsBinaryKeysAndLineEnds(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		key := string(rapid.SliceOf(rapid.Byte()).Draw(t, "key"))
		operations := []Operation{
			setKey(setDecree(newPut(1, 0, 1), 5), key), setOutcome(newPut(2, 2, 3), Failed), setOutcome(newDelete(4, 5), NoReply),
			newGet(0, 6, 7), newFinalGet(9, 8), setValue(newGet(1, 8, 9), CorruptValue),
		}
		text := encodeHistory(t, operations)
		require.Equal(t, operations, decodeHistory(t, text).Operations)
		require.Equal(t, operations, decodeHistory(t, "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n\r\n")).Operations)
	})
}

func TestTruncatedFileLeavesPendingWritesUnknown(t *testing.T) {
	text := encodeHistory(t, []Operation{setDecree(newPut(1, 0, 1), 5)})
	returnOffset := strings.Index(text, `{"return"`)
	for length := returnOffset; length <= len(text); length++ {
		operations := decodeHistory(t, text[:length]).Operations
		require.Len(t, operations, 1)
		require.Equal(t, strings.Contains(text[returnOffset:length], "}"), operations[0].Outcome == OK)
	}
}

func TestUnknownOfVersion1IsReadAsNoReply(t *testing.T) {
	text := encodeHistory(t, []Operation{setOutcome(newPut(1, 10, 11), Unknown)})
	require.Equal(t, Unknown, decodeHistory(t, text).Operations[0].Outcome)
	text = strings.Replace(text, `"salvor_history":3`, `"salvor_history":1`, 1)
	require.Equal(t, NoReply, decodeHistory(t, text).Operations[0].Outcome)
}

func TestReadFileRefusesInvalidInput(t *testing.T) {
	valid := encodeHistory(t, []Operation{newPut(1, 10, 11)})
	for expectedError, text := range map[string]string{
		"no header line":       "",
		"not a history file":   "{}\n",
		"version is 4":         strings.Replace(valid, `"salvor_history":3`, `"salvor_history":4`, 1),
		"the file is damaged":  strings.Replace(valid, testKey, "parcel:2", 1),
		"line 6: invalid char": valid + "garbage\n",
		"no pending call":      valid + `{"return":1,"outcome":"ok","time":12}`,
		"before its call":      valid + `{"call":2,"op":"get","time":5}` + "\n" + `{"return":2,"outcome":"ok","time":4}`,
		`op is "swap"`:         valid + `{"call":2,"op":"swap","time":5}`,
		"longer than":          valid + strings.Repeat("x", maxLineSize+1),
	} {
		_, err := ReadFile(strings.NewReader(text))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestMergeFilesAllowsSkewOnlyBetweenClocks(t *testing.T) {
	writes := decodeHistory(t, encodeHistory(t, []Operation{newPut(1, 100, 101)}))
	reads := decodeHistory(t, encodeHistory(t, []Operation{newGet(0, 110, 111)}))
	getVerdict := func(clockSkew time.Duration) string {
		operations, err := MergeFiles([]*File{writes, reads}, clockSkew)
		require.NoError(t, err)
		return Check(operations, Options{}).Verdict
	}
	reads.wallOffset = writes.wallOffset - 1000
	require.Equal(t, VerdictFailed, getVerdict(time.Second))
	reads.clock, reads.wallOffset = "another machine", writes.wallOffset
	require.Equal(t, VerdictPassed, getVerdict(10))
	require.Equal(t, VerdictFailed, getVerdict(4))
}

func TestMergeFilesRefusesUnrelatedAndRepeatedFiles(t *testing.T) {
	first, second := decodeHistory(t, encodeHistory(t, nil)), decodeHistory(t, encodeHistory(t, nil))
	_, err := MergeFiles([]*File{first, first}, 0)
	require.ErrorContains(t, err, "given twice")
	second.Cluster = "other"
	_, err = MergeFiles([]*File{first, second}, 0)
	require.ErrorContains(t, err, "different clusters")
}

func FuzzReadFile(f *testing.F) {
	text := encodeHistory(f, []Operation{setDecree(newPut(1, 0, 1), 5), newDelete(1, 2), newFinalGet(0, 2)})
	f.Add(text)
	f.Add(text + `{"call":4,"op":"put","time":1,"arguments":{"if":"absent","ttl":5}}` + "\n" + `{"return":4,"outcome":"ok","time":2,"reply":{}}`)
	f.Add(strings.ReplaceAll(text, `{"crc32"`, `{"call":9,"op":"put","time":1,"unused"`))
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := ReadFile(strings.NewReader(text)); err == nil {
			require.Equal(t, len(file.Operations), Check(file.Operations, Options{}).OperationCount)
		}
	})
}

func BenchmarkRecordOperation(b *testing.B) {
	writer, err := NewWriter(io.Discard, "test", model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: 4})
	require.NoError(b, err)
	buffer, operation := writer.NewBuffer(), setDecree(setKey(newPut(1, 0, 0), "parcel:9f3c07d2:123456"), 123456)
	for number := uint64(1); b.Loop(); number++ {
		operation.Call = GetTime()
		buffer.AddCall(number, &operation)
		operation.Return = GetTime()
		buffer.AddReturn(number, &operation)
		if number%64 == 0 {
			require.NoError(b, buffer.Flush())
		}
	}
}

func BenchmarkReadFile(b *testing.B) {
	operations := make([]Operation, 500_000)
	for index := range operations {
		operations[index] = setDecree(newPut(1, GetTime(), GetTime()), 123456)
	}
	text := encodeHistory(b, operations)
	for b.Loop() {
		decodeHistory(b, text)
	}
}
