package bulk

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestImportAcceptsJSONLinesAsEditorsSaveThem(t *testing.T) {
	s := newMemoryStore(t, model.KeyHashSlot, 4)
	result := s.requireImport(writeInput(t, byteOrderMark+`{"key":"a","value":"C:\\x \u00e9\ud83d\ude00"}`+"\r\n\r\n \t\n"+
		`{ "value": {"base64":"/wA="}, "key": {"base64":"AP8="}, "expires_at_ms": null }`+"\n"+
		`{"key":"z","type":"zset","value":{"low":"-inf","high":1.5},"expires_at_ms":1900000000000.0}`+"\n"+
		`{"key":"h","type":"hash","value":[["f","1"],["f",2]]}`+"\n"+
		`{"key":"expired","value":"","expires_at_ms":1.6e12}`+"\n"+
		`{"key":17,"value":18}`), writeInput(t, ""))
	require.Equal(t, []int64{6, 5, 1}, []int64{result.KeyCount, result.ImportedCount, result.ExpiredCount})
	require.Equal(t, `$11 C:\x é😀`, s.runCommand("GET", "a"))
	require.Equal(t, "$2 \xff\x00", s.runCommand("GET", "\x00\xff"))
	require.Equal(t, "*4 $3 low $4 -inf $4 high $3 1.5", s.runCommand("ZRANGE", "z", "0", "-1", "WITHSCORES"))
	require.Equal(t, ":1900000000000", s.runCommand("PEXPIRETIME", "z"))
	require.Equal(t, "*2 $1 f $1 2", s.runCommand("HGETALL", "h"))
	require.Equal(t, ":0", s.runCommand("EXISTS", "expired"))
	require.Equal(t, "$2 18", s.runCommand("GET", "17"))
}

func TestBadRecordIsNamedAndNothingIsImported(t *testing.T) {
	validLines := strings.Repeat(`{"key":"valid","value":"`+strings.Repeat("x", 1000)+`"}`+"\n\n", 600)
	for line, expected := range map[string]string{
		`{"key":"a","value":"1"`:          "one JSON object",
		`{"key":"a","value":"1"}}`:        "one JSON object",
		`["a"]`:                           "one JSON object",
		`null`:                            "one JSON object",
		`{}`:                              `"key" is missing`,
		`{"key":"a"}`:                     `"value" is missing`,
		`{"key":"a","value":null}`:        "expected a string",
		`{"key":"a","value":["1"]}`:       "expected a string",
		`{"key":"a","value":"1","ttl":5}`: `field "ttl"`,
		`{"key":"a","value":"1","type":"stream"}`:              "expected string, hash",
		`{"key":"a","value":"1","expires_at_ms":-1}`:           "negative",
		`{"key":"a","value":"1","expires_at_ms":1900000000}`:   "probably in seconds",
		`{"key":"a","value":"1","expires_at_ms":1900000000.5}`: "probably in seconds",
		`{"key":"a","value":"1","expires_at_ms":"soon"}`:       "expected a Unix time in milliseconds",
		`{"key":"a","value":"1","expires_at_ms":1e19}`:         "expected a Unix time in milliseconds",
		`{"key":"a","value":"\udc80"}`:                         "not valid UTF-8",
		"{\"key\":\"a\",\"value\":\"\xff\"}":                   "not valid UTF-8",
		`{"key":"a","value":{"base64":"*"}}`:                   "base64",
		`{"key":"a","type":"set","value":[]}`:                  "no element",
		`{"key":"a","type":"hash","value":[["f"]]}`:            "array of pairs",
		`{"key":"a","type":"zset","value":{"m":"nan"}}`:        "not a number",
		`{"key":"a","type":"list","value":[1],"more":true}`:    "is not part 1",
		`{"key":"a","key":"b","value":""}`:                     "is repeated",
		`{"key":"a","type":"set","value":[1],"more":true}` + "\n" + `{"key":"a","value":""}` + "\n" + `{"key":"a","type":"set","value":[2],"part":1}`: "is not part 1",
		`{"key":"a","type":"list","value":[1],"part":1}`:             "no earlier part",
		`{"key":{"base64":"AAD+U0xWUvg="},"value":""}`:               "reserved",
		`{"key":"` + strings.Repeat("k", 4097) + `","value":""}`:     "limit of 4096",
		`{"key":"a","value":"` + strings.Repeat("v", 1<<20+1) + `"}`: "limit of 1048576",
	} {
		s, path := newMemoryStore(t, model.KeyHashSlot, 1), writeInput(t, validLines+line+"\n")
		result, err := s.importPaths(path)
		require.ErrorContains(t, err, "imported nothing", expected)
		require.Len(t, result.BadRecords, 1)
		require.Contains(t, result.BadRecords[0], path+":1201: ")
		require.Contains(t, result.BadRecords[0], expected)
		require.Empty(t, s.partitions[0].entries)
	}
}

func TestImportNamesAKeyOutsideTheLimits(t *testing.T) {
	encoded, err := credentials.EncodeLimits([]string{"a:"}, false)
	require.NoError(t, err)
	s := newMemoryStore(t, model.KeyHashSlot, 1)
	cluster, path := s.newCluster(), writeInput(t, `{"key":"a:1","value":""}`+"\n"+`{"key":"b:1","value":""}`)
	cluster.Limits = credentials.DecodeLimits(encoded)
	_, err = Import(t.Context(), cluster, ImportOptions{Paths: []string{path}, ReportProgress: func(ImportResult) {}})
	require.ErrorContains(t, err, `:2: key "b:1"`)
	require.Empty(t, s.partitions[0].entries)
}

func TestExistingKeyKeepsItsValue(t *testing.T) {
	s := newMemoryStore(t, model.KeyHashCRC32, 2)
	s.runCommand("SET", "a", "client")
	s.runCommand("RPUSH", "b", "client")
	result := s.requireImport(writeInput(t, `{"key":"a","value":"file"}`+"\n"+formatLargeList("b")+`{"key":"c","value":"first"}`+"\n"+`{"key":"c","value":"second"}`))
	require.Equal(t, []int64{1, 3}, []int64{result.ImportedCount, result.ExistingCount})
	require.Equal(t, []string{"$6 client", ":1", "$5 first"}, []string{s.runCommand("GET", "a"), s.runCommand("LLEN", "b"), s.runCommand("GET", "c")})
}

func TestResumedImportAppliesEachRecordOnce(t *testing.T) {
	path := writeInput(t, `{"key":"deleted","value":"file"}`+"\n"+formatLargeList("list")+`{"key":"last","value":"file"}`)
	for batchCount := 1; batchCount <= 4; batchCount++ {
		s := newMemoryStore(t, model.KeyHashSlot, 1)
		s.crashAfterBatches(batchCount)
		_, err := s.importPaths(path)
		require.ErrorContains(t, err, "INCOMPLETE")
		require.Equal(t, ":1", s.runCommand("DEL", "deleted"))
		result := s.requireImport(path)
		require.Equal(t, []int64{3, 1}, []int64{result.ImportedCount, result.ResumedCount})
		require.Equal(t, []string{":0", ":2000", ":1"}, []string{s.runCommand("EXISTS", "deleted"), s.runCommand("LLEN", "list"), s.runCommand("DEL", "last")})
		require.EqualValues(t, 3, s.requireImport(path).ResumedCount)
		require.Equal(t, ":0", s.runCommand("EXISTS", "last"))

		result, err = Import(t.Context(), s.newCluster(), ImportOptions{Paths: []string{path}, Name: "again", ReportProgress: func(ImportResult) {}})
		require.NoError(t, err)
		require.EqualValues(t, 2, result.ImportedCount)
	}
}

func TestImportStoresEverySkippedValueAgain(t *testing.T) {
	s, largest := newMemoryStore(t, model.KeyHashSlot, 1), strings.Repeat("x", model.MaxValueSize)
	var input strings.Builder
	for index := range 200 {
		key, value := fmt.Sprint("key", index), "file"
		if index%20 < 2 {
			s.runCommand("SET", key, largest)
		}
		if index == 100 {
			value = largest
		}
		fmt.Fprintf(&input, `{"key":%q,"value":%q}`+"\n", key, value)
	}
	partition := s.partitions[0]
	entryCount := len(partition.entries)
	partition.lossMark = uint64(entryCount + 1)
	result, err := Import(t.Context(), s.newCluster(), ImportOptions{
		Paths: []string{writeInput(t, input.String())}, AfterLoss: model.LossRecreateDeleted, ReportProgress: func(ImportResult) {},
	})
	require.NoError(t, err)
	require.Equal(t, []int64{180, 20}, []int64{result.ImportedCount, result.ExistingCount})
	storedKeys := map[string]bool{}
	for _, entry := range partition.entries[entryCount:] {
		for key := range entry.UserKeys() {
			storedKeys[string(key)] = true
		}
	}
	for index := range 200 {
		require.Contains(t, storedKeys, fmt.Sprint("key", index))
	}
}

func TestRepeatedBatchHasNoEffect(t *testing.T) {
	s, isLost := newMemoryStore(t, model.KeyHashSlot, 1), true
	s.filter = func(_ *router.Request, execute func() (*wire.Response, error)) (*wire.Response, error) {
		response, err := execute()
		if isLost && s.runCommand("DEL", "a") == ":1" {
			isLost = false
			return nil, router.ErrUnknown
		}
		return response, err
	}
	result, err := s.importPaths(writeInput(t, `{"key":"a","value":"file"}`))
	require.NoError(t, err)
	require.EqualValues(t, 1, result.ImportedCount)
	require.Equal(t, ":0", s.runCommand("EXISTS", "a"))
}

func startLargeList(t *testing.T) (s *memoryStore, path string) {
	s, path = newMemoryStore(t, model.KeyHashSlot, 1), writeInput(t, formatLargeList("list"))
	s.crashAfterBatches(1)
	_, err := s.importPaths(path)
	require.ErrorIs(t, err, errCrash)
	s.filter = nil
	return s, path
}

func TestUnfinishedCollectionIsNeverVisible(t *testing.T) {
	s, _ := startLargeList(t)
	for _, words := range [][]string{{"LLEN", "list"}, {"LINDEX", "list", "0"}, {"RPUSH", "list", "item"}, {"SALVOR.ACCEPT", "list"}} {
		require.Contains(t, s.runCommand(words...), "an import has not finished")
	}
	result, err := s.exportTo(t.TempDir(), FormatBinary)
	require.Error(t, err)
	require.Contains(t, result.Failures[0].Error, "an import has not finished")

	s.requireImport(writeInput(t, `{"key":"list","type":"list","value":["other"]}`))
	require.Equal(t, "*1 $5 other", s.runCommand("LRANGE", "list", "0", "-1"))
}

func TestClientThatReplacesAnUnfinishedCollectionWins(t *testing.T) {
	s, path := startLargeList(t)
	s.runCommand("DEL", "list")
	s.runCommand("RPUSH", "list", "client")
	require.EqualValues(t, 1, s.requireImport(path).ExistingCount)
	require.Equal(t, "*1 $6 client", s.runCommand("LRANGE", "list", "0", "-1"))
}

func TestImportStopsAtALostBatchAndThenRepeatsIt(t *testing.T) {
	s, path, isLost := newMemoryStore(t, model.KeyHashSlot, 1), writeInput(t, formatLargeList("list")), false
	s.filter = func(_ *router.Request, execute func() (*wire.Response, error)) (*wire.Response, error) {
		if partition := s.partitions[0]; len(partition.entries) == 2 && !isLost {
			partition.entries, isLost = partition.entries[:1], true
			partition.machine.ResetIndex()
		}
		return execute()
	}
	_, err := s.importPaths(path)
	require.ErrorContains(t, err, "no longer has batches")
	s.requireImport(path)
	require.Equal(t, ":2000", s.runCommand("LLEN", "list"))
}

func TestImportAfterALossNeedsAPolicyForDeletedKeys(t *testing.T) {
	path := writeInput(t, `{"key":"deleted","value":"file"}`+"\n"+`{"key":"lost","value":"file"}`)
	for policy, expected := range map[model.LossPolicy]string{model.LossRefuse: ":0", model.LossKeepDeleted: ":1", model.LossRecreateDeleted: ":2"} {
		s := newMemoryStore(t, model.KeyHashSlot, 1)
		s.requireImport(path)
		s.partitions[0].entries, s.partitions[0].lossMark = nil, 1
		s.partitions[0].machine.ResetIndex()
		s.runCommand("DEL", "deleted")
		_, err := Import(t.Context(), s.newCluster(), ImportOptions{Paths: []string{path}, AfterLoss: policy, ReportProgress: func(ImportResult) {}})
		require.Equal(t, policy == model.LossRefuse, err != nil, "%v", err)
		require.Equal(t, expected, s.runCommand("EXISTS", "deleted", "lost"))
		require.Equal(t, policy == model.LossRecreateDeleted, s.runCommand("EXISTS", "deleted") == ":1")
	}
}

func TestImportStartsAgainAfterALossInTheMiddleOfTheHistory(t *testing.T) {
	s, path := newMemoryStore(t, model.KeyHashSlot, 1), writeInput(t, `{"key":"lost","value":"file"}`+"\n"+formatLargeList("list"))
	s.requireImport(path)
	partition := s.partitions[0]
	partition.entries[0].Kind, partition.lossMark, partition.losses.RangeHash = model.EntryLost, 1, 1
	partition.machine.ResetIndex()
	_, err := Import(t.Context(), s.newCluster(), ImportOptions{Paths: []string{path}, AfterLoss: model.LossKeepDeleted, ReportProgress: func(ImportResult) {}})
	require.NoError(t, err)
	require.Equal(t, "$4 file", s.runCommand("GET", "lost"))
}

func TestImportGivesUpOnADeadPartition(t *testing.T) {
	s := newMemoryStore(t, model.KeyHashSlot, 1)
	s.filter = func(*router.Request, func() (*wire.Response, error)) (*wire.Response, error) {
		return nil, router.ErrUnavailable
	}
	cluster := s.newCluster()
	cluster.Wait = 0
	_, err := Import(context.Background(), cluster, ImportOptions{Paths: []string{writeInput(t, formatLargeList("a"))}, ReportProgress: func(ImportResult) {}})
	require.ErrorIs(t, err, router.ErrUnavailable)
}

func TestLargestRecordsFitTheirEntries(t *testing.T) {
	var members []string
	for index := range 600 {
		members = append(members, fmt.Sprintf(`["%04096d",%d]`, index, index))
	}
	key, value := strings.Repeat("k", model.MaxKeySize-1), strings.Repeat("v", model.MaxValueSize)
	s := newMemoryStore(t, model.KeyHashSlot, 1)
	s.requireImport(writeInput(t, fmt.Sprintf(`{"key":"%[1]sz","type":"zset","value":[%[3]s]}
{"key":"%[1]sl","type":"list","value":[%[4]s1]}
{"key":"%[1]sh","type":"hash","value":{"%[1]sa":"%[2]s","%[1]sb":"%[2]s"}}
{"key":"%[1]ss","value":"%[2]s"}`, key, value, strings.Join(members, ","), strings.Repeat("1,", 1999))))
	require.Equal(t, []string{":600", ":2000", ":2"}, []string{s.runCommand("ZCARD", key+"z"), s.runCommand("LLEN", key+"l"), s.runCommand("HLEN", key+"h")})
}
