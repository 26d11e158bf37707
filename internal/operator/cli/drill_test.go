package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadAndDrillRefuseInvalidArguments(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"load --rate 0": "rate is 0",
		"load --read-share 0.9 --delete-share 0.2": "their sum at most 1",
		"load --skew 0.5":                          "skew is 0.5",
		"load --value-size 8":                      "value size is 8",
		"load --interval 0":                        "--interval is 0s",
		"load --protocol http":                     "expected one of: go resp",
		"load --history h --no-history":            "none of the others",
		"drill":                                    "accepts 1 arg",
		"drill power":                              "one of bad-sectors, chaos, dark-site, lone-survivor, long-outage, power-event, racks-destroyed, rebuild-storm, rolling-restart",
		"drill chaos --nodes 2":                    "invalid cluster",
		"drill chaos --rate 1000000000":            "rate is 1000000000",
	} {
		result := runCommandLine(t, strings.Fields(commandLine)...)
		require.Equal(t, exitUsage, result.exitCode, commandLine)
		require.Contains(t, result.stderr, expected)
	}
}

func TestDrillLeavesAnOccupiedDirectoryAlone(t *testing.T) {
	path := writeInputFile(t, "content")
	result := runCommandLine(t, "drill", "chaos", "--dir", filepath.Dir(path))
	require.Equal(t, exitFailed, result.exitCode)
	require.Contains(t, result.stderr, "is not empty")
	require.FileExists(t, path)
}

func TestLoadNeverOverwritesAHistory(t *testing.T) {
	_, err := createHistoryFile(writeInputFile(t, twoPutsHistory))
	require.ErrorIs(t, err, os.ErrExist)
}
