package process

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
)

// tableGenerator draws any command of command.Table from its usage, on keys of one hash tag.
type tableGenerator struct{ *commandGenerator }

var (
	// usageElement matches a required word, or the content of brackets.
	usageElement = regexp.MustCompile(`\[([^]]*)]|(\S+)`)
	// ownCommands have no equivalent in Valkey.
	ownCommands = regexp.MustCompile(`^(SALVOR\.|PUT$)`)
	// growingCommands are drawn more often, so that collections are seldom empty.
	growingCommands = []string{"HSET", "RPUSH", "LPUSH", "SADD", "ZADD", "ZADD"}
)

func (g tableGenerator) drawCommand() []string {
	spec := command.Table[g.random.IntN(len(command.Table))]
	if g.random.IntN(4) == 0 {
		name := g.pickWord(growingCommands...)
		spec = command.Table[slices.IndexFunc(command.Table, func(spec *command.Spec) bool { return spec.Name == name })]
	}
	if ownCommands.MatchString(spec.Name) {
		return []string{"ZADD", g.prefix + "lex", "0", g.drawMember()}
	}
	words := []string{spec.Name}
	for _, match := range usageElement.FindAllStringSubmatch(spec.Usage, -1) {
		repeatCount := 1
		if strings.HasSuffix(match[1], "...") {
			repeatCount = g.random.IntN(4)
		} else if match[1] != "" && g.random.IntN(3) > 0 {
			continue
		}
		for range repeatCount {
			words = g.appendElement(words, strings.TrimSuffix(match[1]+match[2], "..."))
		}
	}
	return g.adaptCommand(words)
}

// appendElement takes names of arguments, and keywords. Of those that | separates, it draws one.
func (g tableGenerator) appendElement(words []string, element string) []string {
	for field := range strings.FieldsSeq(element) {
		switch name := g.pickWord(strings.Split(field, "|")...); {
		case name == strings.ToUpper(name):
			words = append(words, name)
		case name == "expiry" && strings.HasPrefix(element, "EX|"):
			words = append(words, g.drawExpiryFor(words[len(words)-1]))
		default:
			words = append(words, g.drawArgument(words[0], name))
		}
	}
	return words
}

// adaptCommand avoids the replies that Valkey leaves undefined, and makes some commands malformed.
func (g tableGenerator) adaptCommand(words []string) []string {
	switch name := words[0]; {
	case strings.Contains(name, "LEX") || slices.Contains(words, "BYLEX"):
		words[1], words[2], words[3] = g.prefix+"lex", g.drawMemberBound(), g.drawMemberBound()
	case slices.Contains(words, "BYSCORE"):
		words[2], words[3] = g.drawArgument(name, "min"), g.drawArgument(name, "max")
	case name == "LSET" && len(words[2]) > len("-2147483648"): // Valkey 9.1 truncates the index to 32 bits.
		words[2] = "1000"
	case strings.Contains(name, "RAND"):
		return slices.Concat(words[:2], []string{g.pickWord("100", "0", "x")}, slices.DeleteFunc(words[2:], func(word string) bool { return !strings.HasPrefix(word, "WITH") }))
	case name == "SPOP":
		return []string{name, words[1], g.pickWord("100", "0", "-1", "x")}
	case strings.HasSuffix(name, "SCAN"):
		return append(words, "COUNT", "1000")
	}
	switch g.random.IntN(30) {
	case 0:
		return words[:max(1, len(words)-1)]
	case 1:
		return append(words, g.prefix+"surplus")
	}
	return words
}

func (g tableGenerator) drawMember() string {
	return g.pickWord("a", "b", "c", "d", "e", "f", "g", "ab", "", "a\x00", "\xff\r\n")
}

func (g tableGenerator) drawMemberBound() string {
	return g.pickWord("-", "+", "["+g.drawMember(), "("+g.drawMember(), "["+g.drawMember(), "("+g.drawMember(), g.drawMember())
}

// drawRarely returns one of rare for a tenth of the calls.
func (g tableGenerator) drawRarely(usual string, rare ...string) string {
	if g.random.IntN(10) == 0 {
		return g.pickWord(rare...)
	}
	return usual
}

func (g tableGenerator) drawInteger() string {
	return g.drawRarely(g.pickWord("0", "0", "1", "1", "2", "3", "5", "20", "-1", "-1", "-2", "-4", "-20"),
		"9223372036854775807", "-9223372036854775808", "9223372036854775808", "x", "", "1.5", "+1", "01")
}

func (g tableGenerator) drawScore() string {
	return g.drawRarely(g.pickWord("0", "1", "2", "3", "-1", "1.5", "0.1", "0.2", "-2.25"),
		"inf", "-inf", "+inf", "nan", "x", "1e3", "1e21", "1e-7", "0.00001234", "123456789.125", "1234567890123456", " 1", "1e99999")
}

func (g tableGenerator) drawArgument(commandName, name string) string {
	switch name {
	case "key", "source", "destination":
		return g.prefix + g.drawRarely(getFamily(commandName), "hash", "list", "set", "zset", "string") + g.pickWord("0", "1")
	case "field", "member", "item", "pivot", "message":
		return g.drawMember()
	case "value":
		return g.pickWord(g.drawInteger(), g.drawScore(), g.drawMember())
	case "expiry":
		return g.drawExpiryFor(commandName)
	case "cursor":
		return g.drawRarely("0", "x")
	case "pattern":
		return g.pickWord("a*", "?", "[b-e]")
	case "min", "max":
		return g.pickWord("", "", "(") + g.pickWord(g.drawScore(), g.drawScore(), "-inf", "+inf")
	case "score":
		return g.drawScore()
	case "increment":
		if strings.HasSuffix(commandName, "FLOAT") || commandName == "ZINCRBY" {
			return g.drawScore()
		}
	case "offset":
		if commandName == "SETRANGE" { // The limits on a value differ.
			return g.pickWord("0", "1", "7", "-1", "x")
		}
	}
	return g.drawInteger()
}

var familyPatterns = map[string]*regexp.Regexp{
	"hash": regexp.MustCompile("^H"), "list": regexp.MustCompile("^[LR]"), "zset": regexp.MustCompile("^Z"),
	"set": regexp.MustCompile("^S(ADD|R|POP|M|I|UNION|DIFF|CARD|SCAN)"),
}

func getFamily(commandName string) string {
	for family, pattern := range familyPatterns {
		if pattern.MatchString(commandName) {
			return family
		}
	}
	return "string"
}

// drawPipeline returns count commands and transactions.
func (g tableGenerator) drawPipeline(count int, hasTransactions bool) (commands [][]string) {
	for range count {
		if !hasTransactions || g.random.IntN(8) > 0 {
			commands = append(commands, g.drawCommand())
			continue
		}
		if g.random.IntN(3) == 0 { // Only writes of which both servers agree whether they change the key may follow.
			key := g.prefix + "watched"
			commands = append(commands, []string{"WATCH", key}, strings.Fields(g.pickWord("INCR ", "GET ", "INCR other", "SET ")+key), []string{g.pickWord("PING", "PING", "UNWATCH")})
		}
		commands = append(append(commands, []string{"MULTI"}), g.drawPipeline(g.random.IntN(6), false)...)
		commands = append(commands, []string{g.drawRarely("EXEC", "DISCARD")})
	}
	return commands
}
