package process

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// In a template, "#" is a random digit.
var commandTemplates = []string{
	"RPUSH @l x# y#", "RPUSH @l x#", "LPUSH @l x#", "LPOP @l", "RPOP @l", "LSET @l 0 z#", "LTRIM @l 0 #", "LREM @l 0 x#", "LINSERT @l BEFORE x# w", "DEL @l",
	"HSET @h f# v#", "HDEL @h f#", "HINCRBY @h n# 1#", "HSETNX @h f# w", "DEL @h", "SADD @s m# m#", "SREM @s m#", "SPOP @s",
	"ZADD @z # m#", "ZINCRBY @z 1.# m#", "ZREM @z m#", "ZADD @z NX # m#", "ZPOPMIN @z", "INCR @n", "SET @n #", "DEL @n", "APPEND @t #", "SETNX @t x",
	"PEXPIREAT @l 400000000000#", "PERSIST @l", "PEXPIREAT @n 400000000000#",
}

const stateQuery = "LRANGE @l 0 -1; HGETALL @h; SMEMBERS @s; ZRANGE @z 0 -1 WITHSCORES; GET @n; GET @t; PEXPIRETIME @l; PEXPIRETIME @n"

func drawTransaction(random *rand.Rand) string {
	commands := make([]string, 1+random.IntN(3))
	for index := range commands {
		commands[index] = strings.Map(func(character rune) rune {
			if character == '#' {
				return '1' + random.Int32N(3)
			}
			return character
		}, commandTemplates[random.IntN(len(commandTemplates))])
	}
	text := strings.Join(commands, "; ")
	if random.IntN(2) == 0 {
		return fmt.Sprintf("%x: %s", random.Uint64(), text)
	}
	return text
}

func TestReplayOnUnchangedKeysRestoresTheLostStateOrListsIt(t *testing.T) {
	t.Parallel()
	const tagCount = 300
	for _, source := range []string{"log", "checkpoint"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			s, scripts, states := newLossScript(t), make([][]string, tagCount), make([]string, tagCount)
			runTransactions := func(seed uint64, count int) {
				var tags sync.WaitGroup
				for index := range tagCount {
					tags.Go(func() {
						random := rand.New(rand.NewPCG(seed, uint64(index)))
						for range count {
							scripts[index] = append(scripts[index], drawTransaction(random))
							s.runTransaction(fmt.Sprint(index), scripts[index][len(scripts[index])-1])
						}
						states[index] = s.runTransaction(fmt.Sprint(index), stateQuery)
					})
				}
				tags.Wait()
			}
			runTransactions(1, 10)
			s.killStaleCopy()
			runTransactions(2, 4)
			if source == "checkpoint" {
				waitForCommand[api.TaskState](s.cluster, 0, nil, "checkpoint")
			}
			runTransactions(3, 2)
			s.approveLoss()
			outcomes, listedCount := s.runReplay(), 0
			for index, expected := range states {
				if tag := fmt.Sprint(index); source == "checkpoint" && strings.Contains(outcomes[tag], "undecidable") {
					listedCount++
				} else {
					require.Equal(t, expected, s.runTransaction(tag, stateQuery), "%s after %q", outcomes[tag], scripts[index])
				}
			}
			t.Logf("%d of %d hash tags are listed", listedCount, tagCount)
			require.Less(t, listedCount, tagCount*2/3)
		})
	}
}
