package cli

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func parseCSV(t *testing.T, result commandResult) [][]string {
	require.Equal(t, exitNotAllWell, result.exitCode, result.stderr)
	rows, err := csv.NewReader(strings.NewReader(result.stdout)).ReadAll()
	require.NoError(t, err)
	return rows
}

func TestReportTableHasTheWorstFirstWithOneApprovalEach(t *testing.T) {
	partitions := []api.PartitionDiagnosis{{ID: 9, State: "dead", Verdict: "proven"}}
	for id, likelyLast := range []model.Decree{1234, 1300, 1400, 1300} {
		partition := newUnprovenPartition(id)
		loss := partition.Loss
		loss.Ballot, loss.LikelyLastDecree, loss.LikelyToTime = 7, likelyLast, loss.FromTime.Add(2*time.Second)
		partitions = append(partitions, partition)
	}
	partitions[1].Loss.CommittedThrough, partitions[1].Survivors[0].Witness = 1234, true
	partitions[4].Loss.BestCopy, partitions[4].Loss.FirstDecree = api.Point{}, 1
	startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{Partitions: partitions}})
	var actual []string
	for _, row := range parseCSV(t, runCommandLine(t, "diagnose", "--csv"))[1:] {
		require.Equal(t, "salvor recover --partition "+row[0]+" --accept-loss 17-abc", row[slices.Index(reportColumns, "approval_command")])
		actual = append(actual, strings.Join(row[:6], ","))
	}
	require.Equal(t, []string{
		"3,restarts empty,1290,1300,3400,2.0", "2,loses seconds,56,166,2166,2.0", "1,loses seconds,56,66,2166,2.0",
		"0,likely loses nothing,0,0,2166,2.0",
	}, actual)
	require.Equal(t, exitUsage, runCommandLine(t, "diagnose", "--csv", "--json").exitCode)
}

func TestKeysStayInertInEveryOutput(t *testing.T) {
	var diagnosis api.Diagnosis
	for id := range 64 {
		diagnosis.Partitions = append(diagnosis.Partitions, newUnprovenPartition(id))
	}
	startFakeLeader(t, map[string]any{api.PathDiagnose: diagnosis})
	keys := []string{"=1+1", "+1", "-1", "@A1", "＝1", `"=1`, "a;=1", "a,=1", "a\x1b[2J", "a\u202eb", "a\u009b\xff", `\x3d`}
	path := filepath.Join(t.TempDir(), "keys.txt")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(keys, "\n")), 0o600))
	for _, format := range []string{"--json", "--csv", "--json=false"} {
		result := runCommandLine(t, "diagnose", "--keys", path, "--keys-format=text", format)
		if outputPath := path + format; format != "--json=false" {
			require.NoError(t, os.WriteFile(outputPath, []byte(result.stdout), 0o600))
			require.Equal(t, result.stdout, runCommandLine(t, "diagnose", "--keys", outputPath, format).stdout, "the output reads back")
		}
		require.Contains(t, result.stderr, "At risk: 12 of 12 keys")
		require.False(t, strings.ContainsAny(result.stdout, "\x1b\u202e\u009b\uFFFD"), result.stdout)
	}
	for index, row := range parseCSV(t, runCommandLine(t, "diagnose", "--keys", path, "--keys-format=text", "--csv"))[1:] {
		require.Regexp(t, `^[a\\][^;]*$`, row[0])
		var key api.Text
		require.NoError(t, key.UnmarshalText([]byte(row[0])))
		require.Equal(t, keys[index], string(key))
	}
}
