package process

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

var sequenceCount = flag.Uint64("sequences", 20, "number of seeds of TestRepliesEqualThoseOfValkey")

// expiryStep separates any two expiries of a sequence, so that no reply depends on how fast it runs.
const expiryStep = time.Hour

// commandGenerator draws the valid and invalid commands of one seed.
type commandGenerator struct {
	random *rand.Rand
	prefix string
	// stepCounts holds the unused multiples of expiryStep.
	stepCounts []int
}

func newCommandGenerator(seed uint64, prefix string) *commandGenerator {
	random := rand.New(rand.NewPCG(seed, 0))
	return &commandGenerator{random, prefix, random.Perm(4096)}
}

func (g *commandGenerator) pickWord(words ...string) string { return words[g.random.IntN(len(words))] }

func (g *commandGenerator) drawKey() string { return g.prefix + strconv.Itoa(g.random.IntN(4)) }

func (g *commandGenerator) drawValue() string {
	return g.pickWord("a", "b", "", "NX", "\x00\r\n\xff", strings.Repeat("v", 5000))
}

// drawExpiry returns a future time or a duration in unit, or else a past, extreme or malformed one.
func (g *commandGenerator) drawExpiry(unit time.Duration, isAbsolute bool) string {
	switch draw := g.random.IntN(8); {
	case draw == 0:
		return g.pickWord("0", "-1", "-9223372036854775808", "9223372036854775808", "x", "", "1.5", "+7", "007", "-0", " 1")
	case draw == 1 && isAbsolute:
		return g.pickWord("1", strconv.FormatInt(time.Now().Add(-time.Minute).UnixNano()/int64(unit), 10))
	case draw == 2 && (unit == time.Second || !isAbsolute):
		return "9223372036854775807"
	}
	expiry := time.Duration(1+g.stepCounts[0]) * expiryStep
	if g.stepCounts = g.stepCounts[1:]; isAbsolute {
		expiry += time.Duration(time.Now().UnixNano())
	}
	return strconv.FormatInt(int64(expiry/unit), 10)
}

// drawExpiryFor derives the unit and the kind from the name of a command or option.
func (g *commandGenerator) drawExpiryFor(name string) string {
	if name[0] == 'P' {
		return g.drawExpiry(time.Millisecond, strings.HasSuffix(name, "AT"))
	}
	return g.drawExpiry(time.Second, strings.HasSuffix(name, "AT"))
}

func (g *commandGenerator) drawCommand() []string {
	command := g.drawWellFormedCommand()
	if command[0] == "SELECT" {
		return command // Unlike Valkey, Salvor runs no command after a refused SELECT.
	}
	switch g.random.IntN(24) {
	case 0:
		return command[:max(1, len(command)-1)]
	case 1:
		return append(command, "surplus")
	case 2:
		for index := range command {
			if len(command[index]) > 1 && command[index][0] >= 'A' {
				command[index] = strings.ToLower(command[index])
			}
		}
	}
	return command
}

func (g *commandGenerator) drawWellFormedCommand() []string {
	name := g.pickWord("SET", "SET", "SET", "SET", "SET", "SET", "SET", "SETNX", "SETEX", "PSETEX", "DELIFEQ", "DELIFEQ", "DEL",
		"EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST", "TTL", "PTTL", "GET", "GET", "MGET", "EXISTS", "")
	command := []string{name, g.drawKey()}
	switch name {
	case "SET":
		return g.appendSetOptions(append(command, g.drawValue()))
	case "SETNX", "DELIFEQ":
		return append(command, g.drawValue())
	case "SETEX", "PSETEX":
		return append(command, g.drawExpiryFor(name), g.drawValue())
	case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT":
		command = append(command, g.drawExpiryFor(name))
		for range g.random.IntN(3) {
			command = append(command, g.pickWord("NX", "XX", "GT", "LT"))
		}
	case "DEL", "MGET", "EXISTS":
		for range g.random.IntN(3) {
			command = append(command, g.drawKey())
		}
	case "":
		return strings.Fields(g.pickWord("PING", "PING a", "ECHO a", "SELECT 0", "DISCARD", "CLIENT SETNAME a", "CLIENT GETNAME"))
	}
	return command
}

func (g *commandGenerator) appendSetOptions(command []string) []string {
	for range g.random.IntN(4) {
		option := g.pickWord("NX", "XX", "IFEQ", "IFEQ", "GET", "GET", "KEEPTTL", "EX", "PX", "EXAT", "PXAT")
		switch command = append(command, option); option {
		case "IFEQ":
			command = append(command, g.drawValue())
		case "EX", "PX", "EXAT", "PXAT":
			command = append(command, g.drawExpiryFor(option))
		}
	}
	return command
}
