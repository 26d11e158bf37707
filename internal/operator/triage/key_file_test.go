package triage

import (
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestKeyFileRefusesEmptyReceiptColumns(t *testing.T) {
	for _, line := range []string{"parcel:17,,,", "parcel:17;;;", "parcel:17, , , ", "parcel:17,"} {
		_, err := testKeyFile.ReadQueries(strings.NewReader(line))
		require.ErrorContains(t, err, "a separator without a valid receipt", line)
	}
	queries, err := KeyFile{KeyMap: model.KeyMap{PartitionCount: 8}, Escaping: EscapingGo}.ReadQueries(strings.NewReader(`parcel:17\x2c`))
	require.NoError(t, err)
	require.Equal(t, "parcel:17,", string(queries[0].Key))
}

func TestKeyFileWithoutAFormatRefusesOtherFormats(t *testing.T) {
	for _, line := range []string{
		"parcel:Z\xfcrich", `"parcel:Z\xc3\xbcrich"`, `parcel:Z\xc3\xbcrich`, `key,7,"2,000,001",5`, "key,7.0,2000001.0,5.0", "key,delivered",
		"key;delivered", "key|delivered", `1) "key"`, `["a", "b"]`, "[", `{"key":"a"}`, "'key'", "“key”", "key\u00a0", "a b", "1.23457E+11",
	} {
		_, err := testKeyFile.ReadQueries(strings.NewReader("{depot}:Zürich's\n" + line))
		require.ErrorContains(t, err, "line 2", line)
	}
}

func TestKeyFileReadsCSVAndJSON(t *testing.T) {
	expected := []KeyQuery{{Key: api.Text(`a "b", é`)}, {Key: api.Text("c"), Receipt: &api.Point{Ballot: 2000001, Decree: 9}}}
	for content, file := range map[string]KeyFile{
		"\uFEFFStatus,Key,Partition,Ballot,Decree\r\nlost,\"a \"\"b\"\", é\",,,\r\n,,,,\r\n,c,0,2000001,9\r\n":   {Format: FormatCSV},
		"key;decree;ballot\n\"a \"\"b\"\", é\";;\n\nc;9;2000001":                                                 {Format: FormatCSV, Delimiter: ';'},
		`["a \"b\", \u00e9", {"key": "c", "ballot": 2000001, "decree": 9}]`:                                      {Format: FormatJSON},
		`{"key": "a \"b\", é", "tags": []}` + "\n" + `{"key": "c", "receipt": {"ballot": 2000001, "decree": 9}}`: {Format: FormatJSON},
	} {
		file.KeyMap.PartitionCount = 1
		actual, err := file.ReadQueries(strings.NewReader(content))
		require.NoError(t, err, content)
		require.Equal(t, expected, actual, content)
	}
}

func TestPrintedKeysReadBack(t *testing.T) {
	for _, key := range []string{"a ", " ", "a  ", "1.2E+11", "a\uFFFD", "a\xff", "a\u200b", `="1"`, `a\ `} {
		var output strings.Builder
		require.NoError(t, csv.NewWriter(&output).WriteAll([][]string{{"key", "at_risk"}, {FormatTextCell(api.Text(key)), "true"}}))
		document, err := json.Marshal(KeyRisk{KeyQuery: KeyQuery{Key: api.Text(key)}})
		require.NoError(t, err)
		for format, content := range map[KeyFormat]string{FormatCSV: output.String(), FormatJSON: string(document)} {
			queries, err := KeyFile{KeyMap: model.KeyMap{PartitionCount: 1}, Format: format}.ReadQueries(strings.NewReader(content))
			require.NoError(t, err, content)
			require.Equal(t, []KeyQuery{{Key: api.Text(key)}}, queries)
		}
	}
}

func TestCSVAndJSONErrorsNameTheLine(t *testing.T) {
	for format, contents := range map[KeyFormat][]string{
		FormatCSV: {
			"\na,delivered", "\nkey;status", "\nkey,status\ra,b\r", "key\nZ\xfcrich", "key\na,b", "key\n a", "key\na\x00",
			"key\n1.2E+11", "key\n1E+11", "key\n1.2e+11", "key\n\uFEFFa", "key\na\u200b", "key\n" + `"=""0012"""`,
			"key\n\"a", "key\na\\x00",
			"key,ballot,decree\na,\"2,000,001\",5", "key,ballot,decree\na,2000001.0,5", "key,ballot\na,2000001", "key,partition\na,64", "key,status\n,lost",
		},
		FormatJSON: {"[\n17]", "[\nnull]", "[\n\"Z\xfcrich\"]", "[\n{\"id\": \"a\"}]", "\"a\"\nb", "[\"a\",\n\"b\"", "{\"keys\": [\n{\"key\": \"a\", \"partition\": 64}]}"},
	} {
		for _, content := range contents {
			_, err := KeyFile{KeyMap: model.KeyMap{PartitionCount: 64}, Format: format}.ReadQueries(strings.NewReader(content))
			require.ErrorContains(t, err, "line 2", content)
		}
	}
}
