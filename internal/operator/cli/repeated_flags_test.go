package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestRepeatedDataDirectoryIsAUsageError(t *testing.T) {
	for _, role := range []string{"node", "meta"} {
		result := runCommandLine(t, role, "--name", "n0", "--data-dir", "a", "--data-dir=b")
		require.Equal(t, exitUsage, result.exitCode)
		require.Contains(t, result.stderr, `--data-dir is given twice, and takes one value: found ["a" "b"]`)
	}
}

func TestEverySingleValuedFlagIsRefusedWhenRepeated(t *testing.T) {
	root := newRootCommand()
	classifyErrors(root)
	checkedCount := 0
	for commands := root.Commands(); len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = slices.Concat(commands, command.Commands())
		require.NoError(t, command.ParseFlags(nil))
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if _, isList := flag.Value.(pflag.SliceValue); isList {
				return
			}
			checkedCount++
			require.IsType(t, &recordedValue{}, flag.Value, "%s --%s", command.CommandPath(), flag.Name)
		})
	}
	require.Greater(t, checkedCount, 100)
	require.Contains(t, runCommandLine(t, "status", "--json", "--json=false").stderr, "given twice")
	require.NotContains(t, runCommandLine(t, "status", "--json", "--json").stderr, "given twice")
	completion := runCommandLine(t, cobra.ShellCompRequestCmd, "local", "up", "--nodes", "3", "--recovery", "")
	require.True(t, strings.HasPrefix(completion.stdout, "auto\n"), completion.stdout+completion.stderr)
}
