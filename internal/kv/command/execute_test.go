package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// store counts the elements that commands read from it.
type store struct {
	transaction.Memory
	t         require.TestingT
	readCount int
}

func newStore(t require.TestingT) *store { return &store{Memory: transaction.Memory{Time: 1}, t: t} }

func (s *store) FindElement(collection transaction.Collection, name []byte) ([]byte, bool) {
	s.readCount++
	return s.Memory.FindElement(collection, name)
}

func (s *store) ListElements(collection transaction.Collection, selected transaction.Range) []transaction.Element {
	elements := s.Memory.ListElements(collection, selected)
	s.readCount += len(elements)
	return elements
}

func splitWords(line string) [][]byte { return bytes.Split([]byte(line), []byte(" ")) }

// tryCommands runs one transaction.
func (s *store) tryCommands(lines ...string) error {
	var commands [][][]byte
	for _, line := range lines {
		commands = append(commands, splitWords(line))
	}
	return s.Run(func(t *transaction.Transaction) { Execute(t, commands, 2, nil) })
}

// runCommand returns the scalars of the reply.
func (s *store) runCommand(format string, arguments ...any) (texts []string) {
	var reply []byte
	require.NoError(s.t, s.Run(func(t *transaction.Transaction) {
		reply = Execute(t, [][][]byte{splitWords(fmt.Sprintf(format, arguments...))}, 2, nil)
	}))
	for token, rest := CutToken(reply); token.Prefix != 0; token, rest = CutToken(rest) {
		if token.Prefix != arrayPrefix {
			texts = append(texts, string(token.Text))
		}
	}
	return texts
}

// fillCollections gives the keys hash, list, set and zset the members m0, m1 and so on.
func (s *store) fillCollections(memberCount int) (members []string) {
	for index := range memberCount {
		members = append(members, fmt.Sprint("m", index))
		for _, format := range []string{"HSET hash m%d %[1]d", "RPUSH list m%d", "SADD set m%d", "ZADD zset %d m%[1]d"} {
			s.runCommand(format, index)
		}
	}
	return members
}

// requireConsistentCollections compares each header with the elements.
func (s *store) requireConsistentCollections() {
	for key, record := range s.Records {
		if header, _ := model.DecodeCollectionHeader(record.Value); record.Type.IsCollection() {
			collection := transaction.Collection{Owner: []byte(key), Prefix: model.AppendElementPrefix(nil, []byte(key), header.Incarnation), Type: record.Type}
			require.True(s.t, s.IsComplete(collection, header.Checksum), "checksum of %q", key)
			elements, expectedCount := s.ListElements(collection, transaction.Range{}), int(header.Length)
			if record.Type == model.TypeSortedSet {
				expectedCount *= 2
			}
			if record.Type == model.TypeList {
				require.Equal(s.t, AppendPosition(nil, header.Head), elements[0].Name)
				require.Equal(s.t, AppendPosition(nil, header.Head+header.Length-1), elements[len(elements)-1].Name)
			}
			require.Positive(s.t, expectedCount)
			require.Len(s.t, elements, expectedCount, "elements of %q", key)
		}
	}
}

func (s *store) deleteElements(isDeleted func() bool) {
	for _, key := range slices.Sorted(maps.Keys(s.Records)) {
		if s.Records[key].Type == model.TypeElement && isDeleted() {
			delete(s.Records, key)
		}
	}
}

// hasMember reports whether any element of key has member.
func (s *store) hasMember(key, member string) bool {
	for name, record := range s.Records {
		if string(model.GetOwner([]byte(name))) == key && record.Type == model.TypeElement && (strings.HasSuffix(name, member) || string(record.Value) == member) {
			return true
		}
	}
	return false
}

func FuzzExecute(f *testing.F) {
	for _, spec := range Table {
		for _, key := range []string{"hash", "list", "set", "zset", "string"} {
			f.Add(strings.Join(slices.Concat([]string{spec.Name, key}, slices.Repeat([]string{"1"}, max(0, spec.MinArguments-1))), " "))
		}
	}
	f.Add("SET k v IFEQ w GET PX 5\nZRANGE zset (1 +inf BYSCORE REV LIMIT 1 2 WITHSCORES\nLREM list -1 m1\nLINSERT list AFTER m2 x\nLMOVE list list LEFT RIGHT")
	f.Add("PUT k v nx keepttl\nSETEX k 1 v\nPEXPIREAT k -1 XX LT\nDELIFEQ k v\nPERSIST k")
	f.Add("ZADD zset XX GT CH INCR 1e3 m1\nZRANGEBYLEX zset [a +\nHSCAN hash 0 MATCH m[1-2]* COUNT 2 NOVALUES\nSPOP set 3\nINCRBYFLOAT n 1e400\nSDIFFSTORE set set s")
	f.Fuzz(func(t *testing.T, input string) {
		s, lines := newStore(t), strings.Split(input, "\n")
		s.fillCollections(4)
		// A speculative run finds headers without their elements.
		incomplete := newStore(t)
		incomplete.fillCollections(4)
		incomplete.deleteElements(func() bool { return true })
		_ = incomplete.tryCommands(lines...)

		together := newStore(t)
		together.fillCollections(4)
		_ = together.tryCommands(lines...)
		together.requireConsistentCollections()
		for _, line := range lines {
			before := maps.Clone(s.Records)
			spec, err := FindSpec(splitWords(line))
			if err != nil {
				continue
			}
			if options, _, err := spec.ParseOptions(splitWords(line)[1:]); err == nil {
				require.NoError(t, options.Validate(spec.Operation))
			}
			var reply []byte
			if s.Run(func(t *transaction.Transaction) { reply = Execute(t, [][][]byte{splitWords(line)}, 3, nil) }) != nil {
				continue
			}
			first, _ := CutReplies(append(reply, "+next\r\n"...), 1)
			require.Equal(t, reply, first)
			if reply[0] == '-' || !spec.Operation.IsWrite() {
				require.Equal(t, before, s.Records)
			}
			s.requireConsistentCollections()
		}
	})
}

func FuzzNumbers(f *testing.F) {
	for _, text := range []string{"0", "-0", "-9223372036854775808", "9223372036854775808", "+1", "1e-7", "0.1", "-1e21", "inf"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := strconv.ParseInt(text, 10, 64)
		number, isValid := parseInteger([]byte(text))
		require.Equal(t, err == nil && strconv.FormatInt(expected, 10) == text, isValid)
		require.True(t, !isValid || number == expected)
		c := &call{}
		if score := c.requireScore([]byte(text), false); c.err == nil {
			require.True(t, score == c.requireScore(formatScore(nil, score), false))
			require.True(t, score == decodeScore(binary.BigEndian.AppendUint64(nil, encodeScore(score))))
		}
	})
}

func FuzzCutReplies(f *testing.F) {
	f.Add([]byte("*2\r\n$1\r\na\r\n%1\r\n:1\r\n_\r\n$-1\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		first, rest := CutReplies(input, 1)
		require.Equal(t, string(input), string(first)+string(rest))
	})
}

func TestManualListsEveryCommand(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/data-types.md")
	require.NoError(t, err)
	for _, spec := range Table {
		if spec.KeyCount > 0 {
			require.Regexp(t, "`"+spec.Name+"[` ]", string(manual))
		}
	}
}

func TestCostDoesNotGrowWithTheCollection(t *testing.T) {
	s := newStore(t)
	s.fillCollections(200)
	for _, line := range []string{
		"HSET hash m7 x", "HINCRBY hash m8 1", "HDEL hash m9", "HLEN hash", "RPUSH list x", "LPUSH list x", "LPOP list", "RPOP list", "LINDEX list 100",
		"LRANGE list -2 -1", "LTRIM list 1 -1", "SADD set x", "SPOP set", "ZADD zset 5 m100", "ZPOPMIN zset", "ZPOPMAX zset", "ZRANGE zset -2 -1",
		"ZRANGEBYSCORE zset 50 +inf LIMIT 0 2", "DEL list", "EXPIRE zset 5",
	} {
		var run transaction.Transaction
		run.Reset(s, 1<<20)
		s.readCount = 0
		require.NotEqual(t, byte('-'), Execute(&run, [][][]byte{splitWords(line)}, 2, nil)[0], line)
		operationCount := 0
		run.VisitOperations(func(model.Operation, bool) { operationCount++ })
		require.LessOrEqual(t, max(s.readCount, operationCount), 4, line)
	}
}

func TestScanAndPopReturnEachMemberOnce(t *testing.T) {
	s := newStore(t)
	members := s.fillCollections(100)
	// These two members have the same hash.
	seen := map[string]string{}
	for index := 0; len(members) == 100; index++ {
		member := fmt.Sprint("c", index)
		hash := string((&call{}).encodeMember([]byte(member))[:hashSize])
		if other, isSeen := seen[hash]; isSeen {
			members = append(members, other, member)
			s.runCommand("SADD set %s %s", other, member)
		}
		seen[hash] = member
	}
	for _, count := range []int{1, 2, 3, 7, 1000} {
		var found []string
		for cursor := ""; cursor != "0"; {
			page := s.runCommand("SSCAN set 0%s COUNT %d", cursor, count)
			cursor, found = page[0], append(found, page[1:]...)
		}
		require.ElementsMatch(t, members, found, "COUNT %d", count)
	}
	var popped []string
	for len(popped) < len(members) {
		popped = slices.Concat(popped, s.runCommand("SPOP set"), s.runCommand("SPOP set 5"))
	}
	require.ElementsMatch(t, members, popped)
	require.Equal(t, []string{"0"}, s.runCommand("EXISTS set"))
}

func TestRandomMembersAreAboutUniform(t *testing.T) {
	for _, memberCount := range []int{3, 2 * minSampleSize} {
		s, counts := newStore(t), map[string]int{}
		members := s.fillCollections(memberCount)
		const expectedCount = 60
		for seed := range uint64(expectedCount * memberCount) {
			require.NoError(t, s.Run(func(run *transaction.Transaction) {
				run.Seed = seed
				token, _ := CutToken(Execute(run, [][][]byte{splitWords("SRANDMEMBER set")}, 2, nil))
				counts[string(token.Text)]++
			}))
		}
		for _, member := range members {
			require.InDelta(t, expectedCount, counts[member], expectedCount*2/3, member)
		}
		require.Len(t, s.runCommand("HRANDFIELD hash -100 WITHVALUES"), 200)
		require.Subset(t, members, s.runCommand("ZRANDMEMBER zset -100"))
		require.ErrorIs(t, s.tryCommands("SRANDMEMBER set -9223372036854775807"), transaction.ErrReadLimit)
	}
}

func TestAcceptedLossKeepsWhatRemains(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		s := newStore(t)
		members := s.fillCollections(8)
		s.deleteElements(func() bool { return rapid.IntRange(0, 3).Draw(t, "loss") == 0 })
		s.LossMark++
		for key, listing := range map[string]string{"hash": "HKEYS hash", "list": "LRANGE list 0 -1", "set": "SMEMBERS set", "zset": "ZRANGE zset 0 -1"} {
			err := s.tryCommands(listing)
			expected := slices.DeleteFunc(slices.Clone(members), func(member string) bool { return !s.hasMember(key, member) })
			require.Equal(t, []string{map[bool]string{false: "0", true: "1"}[err != nil]}, s.runCommand("SALVOR.ACCEPT %s", key))
			if found := s.runCommand("%s", listing); key == "list" || key == "zset" {
				require.Equal(t, strings.Join(expected, ","), strings.Join(found, ","))
			} else {
				require.ElementsMatch(t, expected, found)
			}
		}
		s.requireConsistentCollections()
	})
}
