// Package command has the commands on keys, with the syntax, replies and errors of Valkey. Table describes each once, for its
// execution on the primary, for routing, for access checks and for COMMAND.
//
// A collection's elements have these names, in which hash is 4 bytes of the field's or member's XXH3:
//
//	hash        hash, field               the value
//	set         hash, member              nothing
//	sorted set  hash, member              the score
//	            scoreTag, score, member   nothing
//	list        position                  the item
//
// No hash begins with scoreTag. A score and a position are 8 bytes whose order is that of the numbers.
package command

import (
	"bytes"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type access uint8

const (
	read access = iota
	write
	// readWrite is a write whose reply has stored values.
	readWrite
)

// Spec describes one command. Argument counts and indexes exclude the name.
type Spec struct {
	Name, Usage string
	// MinArguments is the only valid count, unless IsVariadic is set.
	MinArguments int
	IsVariadic   bool
	// The first KeyCount arguments are keys. If KeyStep is not 0, so is every KeyStep-th argument.
	KeyCount, KeyStep int
	// Operation is the request of the command outside a transaction. It is a plain one for each key, or else has a model.Transaction.
	Operation wire.Operation
	Reply     ReplyKind
	usesSeed  bool
	access    access
	parse     optionParser
	run       func(*call)
}

var optionalUsage = regexp.MustCompile(`\[[^]]*]`)

// newSpec takes the arity and the keys from usage, in which brackets enclose optional arguments, and a key is named key, source or destination.
func newSpec(name, usage string, access access, run func(*call)) *Spec {
	required := strings.Fields(optionalUsage.ReplaceAllString(usage, ""))
	spec := &Spec{
		Name: name, Usage: usage, MinArguments: len(required), IsVariadic: strings.Contains(usage, "["),
		Operation: wire.OperationTransaction, access: access, run: run,
	}
	for spec.KeyCount < len(required) && slices.Contains([]string{"key", "source", "destination"}, required[spec.KeyCount]) {
		spec.KeyCount++
	}
	if _, repeated, hasManyKeys := strings.Cut(usage, "[key "); hasManyKeys {
		spec.KeyStep = len(strings.Fields(repeated))
	}
	if access == read {
		spec.Operation = wire.OperationQuery
	}
	return spec
}

func newPlainSpec(name, usage string, operation wire.Operation, reply ReplyKind, parse optionParser) *Spec {
	spec := newSpec(name, usage, read, runPlain).withReply(reply)
	if spec.Operation, spec.parse = operation, parse; operation.IsWrite() {
		spec.access = write
	}
	return spec
}

func (s *Spec) withReply(reply ReplyKind) *Spec {
	s.Reply = reply
	return s
}

func (s *Spec) withSeed() *Spec {
	s.usesSeed = true
	return s
}

var specsByName = func() map[string]*Spec {
	specs := map[string]*Spec{NameLoad: loadSpec}
	for _, spec := range Table {
		specs[spec.Name] = spec
	}
	return specs
}()

// MaxNameSize is at least the length of every command's name.
const MaxNameSize = 16

// FindByName returns the entry of specs, whose keys are in upper case, for a name in any case.
func FindByName[Entry any](specs map[string]*Entry, name []byte) *Entry {
	var upper [MaxNameSize]byte
	if len(name) > len(upper) {
		return nil
	}
	for index, character := range name {
		if upper[index] = character; 'a' <= character && character <= 'z' {
			upper[index] -= 'a' - 'A'
		}
	}
	return specs[string(upper[:len(name)])]
}

// FindSpec takes the name and the arguments of a command. It refuses an unknown name and a wrong number of arguments.
func FindSpec(words [][]byte) (*Spec, error) {
	if len(words) == 0 {
		return nil, errSyntax
	}
	spec := FindByName(specsByName, words[0])
	switch count := len(words) - 1; {
	case spec == nil:
		return nil, fmt.Errorf("ERR unknown command %.64q", words[0])
	case count < spec.MinArguments || count > spec.MinArguments && !spec.IsVariadic:
		return nil, NewArityError(spec.Name, spec.Usage)
	}
	return spec, nil
}

// NewArityError returns the refusal of a wrong number of arguments.
func NewArityError(name, usage string) error {
	return fmt.Errorf("ERR wrong number of arguments or unsupported option: expected %s", strings.TrimSpace(name+" "+usage))
}

// IsKey reports whether the argument at index is a key.
func (s *Spec) IsKey(index int) bool {
	return index < s.KeyCount || s.KeyStep != 0 && index%s.KeyStep == 0
}

// IterateKeys yields the keys among arguments, with their indexes.
func (s *Spec) IterateKeys(arguments [][]byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for index := 0; index < len(arguments) && s.IsKey(index) && yield(index, arguments[index]); {
			index += max(s.KeyStep, 1)
		}
	}
}

// ReturnsValues reports whether the reply may have stored values.
func (s *Spec) ReturnsValues() bool {
	return s.access != write && s.Reply != ReplyReceipt || s.Operation == wire.OperationSet || s.Reply == ReplyValue
}

// ListKeys returns the keys of the commands of transaction and then those of its watches, and whether it may write.
func ListKeys(transaction *model.Transaction, keys [][]byte) (_ [][]byte, isWrite bool, err error) {
	for _, words := range transaction.Commands {
		spec, err := FindSpec(words)
		if err != nil {
			return nil, false, err
		}
		for _, key := range spec.IterateKeys(words[1:]) {
			keys = append(keys, key)
		}
		isWrite = isWrite || spec.Operation.IsWrite()
	}
	for _, watch := range transaction.Watches {
		keys = append(keys, watch.Key)
	}
	return keys, isWrite, nil
}

// FindUnusedValues returns a map that is true for each key of transaction whose string value no command uses.
func FindUnusedValues(transaction *model.Transaction) map[string]bool {
	isUnused := make(map[string]bool)
	for _, words := range transaction.Commands {
		spec, err := FindSpec(words)
		if err != nil {
			continue
		}
		ignoresValues := slices.Contains([]string{"DEL", "UNLINK", "EXISTS", "TYPE", "TTL", "PTTL", NameVersion}, spec.Name)
		for _, key := range spec.IterateKeys(words[1:]) {
			if _, isKnown := isUnused[string(key)]; !isKnown || !ignoresValues {
				isUnused[string(key)] = ignoresValues
			}
		}
	}
	for _, watch := range transaction.Watches {
		if _, isKnown := isUnused[string(watch.Key)]; !isKnown {
			isUnused[string(watch.Key)] = true
		}
	}
	return isUnused
}

// NeedsSeed reports whether a command of transaction makes a random choice.
func NeedsSeed(transaction *model.Transaction) bool {
	return slices.ContainsFunc(transaction.Commands, func(words [][]byte) bool {
		spec, err := FindSpec(words)
		return err == nil && spec.usesSeed
	})
}

// IsKeyword compares argument with an ASCII keyword, ignoring case.
func IsKeyword(argument []byte, keyword string) bool {
	return len(argument) == len(keyword) && bytes.EqualFold(argument, []byte(keyword))
}
