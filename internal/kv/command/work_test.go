package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
)

func TestCostlyCommandsCountTowardTheLimits(t *testing.T) {
	s := newStore(t)
	s.runCommand("SADD set member")
	for index := range 1000 {
		s.runCommand("SADD long %04000d", index)
	}
	for _, line := range []string{"SSCAN set 0 MATCH " + strings.Repeat("a", 1000), "INCRBYFLOAT counter 1e4900"} {
		require.NoError(t, s.tryCommands(line))
		require.ErrorIs(t, s.tryCommands(slices.Repeat([]string{line}, 100)...), transaction.ErrReadLimit, "%.20s", line)
	}
	require.ErrorIs(t, s.tryCommands("SUNIONSTORE copy long"), transaction.ErrWriteLimit, "the run itself ends")
	require.Equal(t, []string{"0"}, s.runCommand("INCRBYFLOAT small 1e-4900"))
}

func TestRangeCountsOnlyTheChangesThatItPasses(t *testing.T) {
	var members strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&members, " %[1]d m%[1]d", index)
	}
	s := newStore(t)
	require.NoError(t, s.tryCommands(append([]string{"ZADD queue" + members.String()}, slices.Repeat([]string{"ZPOPMIN queue"}, 1500)...)...))
	require.Equal(t, []string{"m1500"}, s.runCommand("ZRANGE queue 0 0"))
}

func TestRandomFieldOfLargeValues(t *testing.T) {
	s := newStore(t)
	for index := range 40 {
		s.runCommand("HSET hash f%d %s", index, strings.Repeat("v", 600_000))
	}
	require.Len(t, s.runCommand("HRANDFIELD hash"), 1)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(s.runCommand("HRANDFIELD hash 12")))), 12)
}
