package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// twoPutsHistory has two acknowledged puts of one key, with the decrees 4 and 5.
const twoPutsHistory = `{"salvor_history":1,"writer":"a1","partitions":1}
{"call":1,"op":"put","key":"parcel:1","time":10}
{"return":1,"outcome":"ok","time":11,"receipt":[0,7,4]}
{"call":2,"op":"put","key":"parcel:1","time":20}
{"return":2,"outcome":"ok","time":21,"receipt":[0,7,5]}
`

func writeInputFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func writeHistoryWithRead(t *testing.T, isFinal, value string) string {
	return writeInputFile(t, twoPutsHistory+`{"call":3,"op":"get","key":"parcel:1","time":30,"final":`+isFinal+"}\n"+
		`{"return":3,"outcome":"ok","time":31,"value":"`+value+`"}`)
}

func TestCheckExitCodeFollowsTheVerdict(t *testing.T) {
	requireOutput(t, runCommandLine(t, "check", writeHistoryWithRead(t, "true", "a1.2")), exitDone, "Check passed", "0 unverified keys")
	requireOutput(t, runCommandLine(t, "check", writeInputFile(t, twoPutsHistory)), exitDone, "1 unverified key", "Repeat with --cluster")
	require.Contains(t, runCommandLine(t, "check", writeInputFile(t, twoPutsHistory)).stderr, "recorded reads only")
	requireOutput(t, runCommandLine(t, "check", writeHistoryWithRead(t, "true", "a1.1")), exitFailed, "lost_write on key parcel:1")
	requireOutput(t, runCommandLine(t, "check", writeHistoryWithRead(t, "false", "a1.1")), exitFailed, "not_linearizable on key parcel:1")
	result := runCommandLine(t, "check", "--json", "--timeout=1ns", writeHistoryWithRead(t, "true", "a1.2"))
	require.Equal(t, exitFailed, result.exitCode)
	require.Equal(t, "inconclusive", result.decodeDocument(t)["verdict"])
}

func TestCheckListsTheWritesToSendAgain(t *testing.T) {
	path := writeHistoryWithRead(t, "true", "a1.1")
	covering := writeInputFile(t, `{"partitions":[{"id":0,"loss":{"first_decree":5,"last_decree":9}}]}`)
	requireOutput(t, runCommandLine(t, "check", path, "--loss-report", covering), exitDone, "1 write to send again", "[0 7 5]")
	later := writeInputFile(t, `{"partitions":[{"id":0,"loss":{"first_decree":6,"last_decree":9}}]}`)
	requireOutput(t, runCommandLine(t, "check", path, "--loss-report", later), exitFailed, "1 lost write")
}

func TestCheckPassesAReturnedValueOnlyWithItsReplay(t *testing.T) {
	path := writeInputFile(t, twoPutsHistory+`{"call":3,"op":"get","key":"parcel:1","time":30}
{"return":3,"outcome":"ok","time":31,"value":"a1.1"}
{"call":4,"op":"get","key":"parcel:1","time":40,"final":true}
{"return":4,"outcome":"ok","time":41,"value":"a1.2"}`)
	report := writeInputFile(t, `{"partitions":[{"id":0,"loss":{"first_decree":5,"last_decree":9}}]}`)
	requireOutput(t, runCommandLine(t, "check", path, "--loss-report", report), exitFailed, "not_linearizable")
	for ending, expectedCode := range map[string]int{
		`"applied"}]}`: exitDone, `"already_present"}],"dry_run":true}`: exitDone, `"applied"}],"dry_run":true}`: exitFailed, `"unproven"}]}`: exitFailed,
	} {
		replayed := writeInputFile(t, `{"in_flight":{},"writes":[{"key":"parcel:1","decree":5,"outcome":`+ending)
		require.Equal(t, expectedCode, runCommandLine(t, "check", path, "--loss-report", report, "--replay", replayed).exitCode, ending)
	}
	require.Contains(t, runCommandLine(t, "check", path, "--replay", report).stderr, "expected the output of `salvor quarantine replay")
}

func TestCheckRefusesInputWithoutOperations(t *testing.T) {
	header, _, _ := strings.Cut(twoPutsHistory, "\n")
	for content, expected := range map[string]string{header: "hold no operation", "version: 1\n": "not a history file"} {
		result := runCommandLine(t, "check", writeInputFile(t, content))
		require.Equal(t, exitFailed, result.exitCode)
		require.Contains(t, result.stderr, expected)
	}
}
