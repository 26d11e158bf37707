package process

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// splitElements returns the elements of an aggregate, given as the result of readReply.
func splitElements(reply []string) (elements [][]string) {
	for rest := reply[1:]; len(rest) > 0; {
		size := 0
		for remainingCount := 1; remainingCount > 0; remainingCount-- {
			line := rest[size]
			remainingCount, size = remainingCount+countChildren(line), size+1
			if line[0] == '$' && line != "$-1" {
				size++
			}
		}
		elements, rest = append(elements, rest[:size]), rest[size:]
	}
	return elements
}

var unorderedCommands = regexp.MustCompile(`^(HKEYS|HVALS|SMEMBERS|SINTER|SUNION|SDIFF|SPOP|.RAND.*)$`)

// sortGroups orders the elements of an aggregate, in groups of groupSize.
func sortGroups(reply []string, groupSize int) []string {
	var groups []string
	for group := range slices.Chunk(splitElements(reply), groupSize) {
		groups = append(groups, fmt.Sprintf("%q", group))
	}
	slices.Sort(groups)
	return append(reply[:1:1], groups...)
}

// normalizeExpiryTime is normalizeReply for the Unix time of an expiry.
func normalizeExpiryTime(commandName, text string) []string {
	milliseconds, _ := strconv.ParseFloat(text, 64)
	if commandName == "EXPIRETIME" {
		milliseconds *= 1000
	}
	return []string{fmt.Sprint(math.Round((milliseconds - float64(time.Now().UnixMilli())) / float64(expiryStep.Milliseconds())))}
}

// normalizeReplies is normalizeReply for a pipeline. It also removes the orders that are undefined.
func normalizeReplies(commands, replies [][]string) (normalized [][]string) {
	var queued [][]string
	for index, words := range commands {
		for position, part := range replies[index] { // Two texts of 17 digits can name the same score.
			if score, err := strconv.ParseFloat(strings.TrimPrefix(part, ","), 64); err == nil && words[0][0] == 'Z' && len(part) > 17 {
				replies[index][position] = fmt.Sprintf("%c%v", part[0], score)
			}
		}
		switch reply, name := replies[index], words[0]; {
		case reply[0] == "+QUEUED":
			queued = append(queued, words)
		case name == "MULTI":
			queued = nil
		case strings.HasSuffix(name, "EXPIRETIME") && len(reply[0]) > len(":-2") && reply[0][0] == ':':
			replies[index] = normalizeExpiryTime(name, reply[0][1:])
		case countChildren(reply[0]) == 0:
			replies[index] = normalizeReply(words, reply)
		case name == "EXEC" && countChildren(reply[0]) == len(queued):
			replies[index] = slices.Concat(normalizeReplies(queued, splitElements(reply))...)
		case name == "HGETALL" || strings.Contains(name, "RAND") && len(words) > 3 && reply[1][0] == '$':
			replies[index] = sortGroups(reply, 2)
		case unorderedCommands.MatchString(name):
			replies[index] = sortGroups(reply, 1)
		case name == "SSCAN" || slices.Contains(words, "NOVALUES") || slices.Contains(words, "NOSCORES"):
			replies[index] = append(reply[:3:3], sortGroups(reply[3:], 1)...)
		case strings.HasSuffix(name, "SCAN"):
			replies[index] = append(reply[:3:3], sortGroups(reply[3:], 2)...)
		}
	}
	return replies
}

// requireEqualReplies returns false if a failover has ended the sequence early.
func requireEqualReplies(t *testing.T, commands, expected, actual [][]string) bool {
	if slices.ContainsFunc(actual, func(reply []string) bool { return transientError.MatchString(reply[0]) }) {
		return false
	}
	expected, actual = normalizeReplies(commands, expected), normalizeReplies(commands, actual)
	for index, words := range commands {
		if !slices.Equal(expected[index], actual[index]) {
			t.Errorf("%q: expected %q, found %q\nafter %q", words, expected[index], actual[index], commands[max(0, index-8):index])
			break
		}
	}
	return true
}

func TestCommandTableRepliesEqualThoseOfValkey(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t)
	for seed := range 5 * *sequenceCount {
		generator, protocol := tableGenerator{newCommandGenerator(seed, fmt.Sprintf("{%d}", seed))}, uint8(2+seed%2)
		valkey.runPipeline([]string{"HELLO", strconv.Itoa(int(protocol))})
		commands := generator.drawPipeline(1000, false)
		memory := transaction.Memory{Time: model.ClusterTime(time.Now().UnixMilli())}
		var actual [][]string
		for _, words := range commands {
			var converted [][]byte
			for _, word := range words {
				converted = append(converted, []byte(word))
			}
			var reply []byte
			if err := memory.Run(func(run *transaction.Transaction) { reply = command.Execute(run, [][][]byte{converted}, protocol, nil) }); err != nil {
				reply = fmt.Appendf(nil, "-%v\r\n", err)
			}
			actual = append(actual, (&lineConn{t: t, reader: bufio.NewReader(bytes.NewReader(reply))}).readReply())
		}
		requireEqualReplies(t, commands, valkey.runPipeline(commands...), actual)
	}
}

func TestTransactionRepliesEqualThoseOfValkey(t *testing.T) {
	t.Parallel()
	valkey, c := startValkey(t), startSmallCluster(t)
	salvor := c.dialAddress(c.Config.Nodes[0].ClientAddress)
	compareSequence := func(generator tableGenerator) bool {
		hello := []string{"HELLO", generator.pickWord("2", "3")}
		salvor.runPipeline(hello)
		valkey.runPipeline(hello)
		for round := range 12 {
			commands := generator.drawPipeline(1<<generator.random.IntN(7), true)
			if !requireEqualReplies(t, commands, valkey.runPipeline(commands...), salvor.runPipeline(commands...)) {
				return false
			}
			if round%6 == 3 { // Later commands find the elements in tables.
				_, _ = admin.NewClient(c.Config).Checkpoint(c.newContext(), nil)
			}
		}
		options := []string{"TYPE", generator.pickWord("string", "hash", "list", "set", "zset")}
		expected, actual := valkey.scanKeys(generator.prefix+"*", options...), salvor.scanKeys(generator.prefix+"*", options...)
		return requireEqualReplies(t, [][]string{options}, [][]string{expected}, [][]string{actual})
	}
	for seed := range *sequenceCount {
		for attempt := 0; !compareSequence(tableGenerator{newCommandGenerator(seed, fmt.Sprintf("{%d.%d}", seed, attempt))}); attempt++ {
			require.Less(t, attempt, 5, "seed %d is refused repeatedly", seed)
			c.waitUntilHealthy()
		}
	}
}
