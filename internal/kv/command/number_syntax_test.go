package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// The expected replies are those of Valkey.
func TestNumbersHaveTheSyntaxOfValkey(t *testing.T) {
	for line, expected := range map[string]string{
		"INCRBYFLOAT k 1p2": "ERR", "INCRBYFLOAT k 0x10": "16", "INCRBYFLOAT k 0x1p3": "8", "INCRBYFLOAT k 0x_1": "ERR", "INCRBYFLOAT k 0b1": "ERR",
		"ZADD zset 0x1p3 m": "ERR", "ZADD zset 1e-400 m": "ERR", "ZADD zset 0e-400 m": "1", "ZADD zset 5e-324 m": "1", "ZADD zset  m": "ERR",
		"ZCOUNT zset 0x1p3 9": "ERR", "ZCOUNT zset 1e-400 1e400": "2", "ZCOUNT zset  9": "2", "ZCOUNT zset ( 9": "1",
		"SSCAN set 0 MATCH m0 MATCH m1": "0 m1", "ZINCRBY zset -0 new": "-0", "ZINCRBY zset -0 m0": "0",
	} {
		s := newStore(t)
		s.fillCollections(2)
		reply := strings.Join(s.runCommand("%s", line), " ")
		if expected == "ERR" {
			reply, _, _ = strings.Cut(reply, " ")
		}
		require.Equal(t, expected, reply, line)
	}
}

func TestManyPopsFromTheEndOfASortedSet(t *testing.T) {
	var members strings.Builder
	for index := range 2400 {
		fmt.Fprintf(&members, " %[1]d m%[1]d", index)
	}
	s := newStore(t)
	require.NoError(t, s.tryCommands(slices.Concat(
		[]string{"ZADD zset" + members.String()}, slices.Repeat([]string{"ZPOPMAX zset"}, 2398), []string{"ZADD zset 9000 late", "ZPOPMAX zset"})...))
	require.Equal(t, []string{"m0", "m1"}, s.runCommand("ZRANGE zset 0 -1"))
}

func TestManySamplesOfASet(t *testing.T) {
	s := newStore(t)
	s.fillCollections(100)
	knownbug.ExpectSymptom(t, 4507, s.tryCommands(slices.Repeat([]string{"SRANDMEMBER set"}, 4800)...) != nil, "each sample reads 32 members")
}
