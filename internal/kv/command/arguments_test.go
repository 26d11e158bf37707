package command

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestNegativeSampleCountOnAnAbsentKey(t *testing.T) {
	for _, line := range []string{"SRANDMEMBER absent -1", "HRANDFIELD absent -2 WITHVALUES", "ZRANDMEMBER absent -3"} {
		require.Empty(t, newStore(t).runCommand("%s", line))
	}
}

// A panic would stop the primary, and then each successor that gets the retry.
func TestNoCommandPanicsOnBoundaryArguments(t *testing.T) {
	const runsPerCommand = 300
	keys := []string{"hash", "list", "set", "zset", "string", "absent"}
	values := strings.Fields(fmt.Sprint("0 1 -1 2 -2 50 -50 m1 inf -inf (1 [m1 - + ", math.MaxInt64, math.MinInt64, math.MinInt64+1))
	complete := newStore(t)
	complete.fillCollections(minSampleSize + 2)
	complete.runCommand("SET string 12")
	random := rand.New(rand.NewPCG(1, 0))
	choose := func(choices []string) string { return choices[random.IntN(len(choices))] }
	for _, spec := range Table {
		usage := strings.Fields(strings.NewReplacer("[", "", "]", "", "...", "").Replace(spec.Usage))
		for range runsPerCommand {
			words := []string{spec.Name}
			for index, word := range usage {
				switch {
				case index >= spec.MinArguments && random.IntN(3) == 0:
				case spec.IsKey(index):
					words = append(words, choose(keys))
				case word == strings.ToUpper(word):
					words = append(words, choose(strings.Split(word, "|")))
				default:
					words = append(words, choose(values))
				}
			}
			s, line := newStore(t), strings.Join(words, " ")
			s.Records, s.Decree = maps.Clone(complete.Records), complete.Decree
			// A speculative run lacks any of the elements.
			missingHalfCount := random.IntN(3)
			maps.DeleteFunc(s.Records, func(key string, record transaction.Record) bool {
				return record.Type == model.TypeElement && int(key[len(key)-1])%2 < missingHalfCount
			})
			require.NotPanics(t, func() { _ = s.tryCommands(line, line) }, line)
		}
	}
}
