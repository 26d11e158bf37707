package command

import (
	"errors"
	"math/rand/v2"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ErrWrongType is the reply to a command on a key of another type.
var ErrWrongType = errors.New("WRONGTYPE Operation against a key holding the wrong kind of value")

// call is one run of one command.
type call struct {
	transaction *transaction.Transaction
	spec        *Spec
	arguments   [][]byte
	protocol    uint8
	reply       []byte
	// err replaces the reply. A command with an error writes nothing: it parses its arguments first, and openKey then isolates it.
	err error
	// random is nil until its first use.
	random *rand.Rand
	// nameBuffer backs the name of the current element.
	nameBuffer [96]byte
}

// Execute runs commands in order, and appends their replies in the RESP version protocol. As in Valkey, a command whose reply is an error
// changes nothing, and the others take effect. An unknown command or an exceeded limit fails t. Commands without a key need no source.
func Execute(t *transaction.Transaction, commands [][][]byte, protocol uint8, reply []byte) []byte {
	c := &call{transaction: t, protocol: protocol, reply: reply}
	for _, words := range commands {
		spec, err := FindSpec(words)
		if err != nil {
			t.Fail(err)
		}
		if t.GetError() != nil {
			break
		}
		start := len(c.reply)
		c.spec, c.arguments, c.err = spec, words[1:], nil
		if spec.run(c); c.err != nil {
			c.reply = redcon.AppendError(c.reply[:start], c.err.Error())
		}
	}
	return c.reply
}

// failUnless keeps the first error of the command, and reports whether there is none.
func (c *call) failUnless(isValid bool, err error) bool {
	if !isValid && c.err == nil {
		c.err = err
	}
	return c.err == nil
}

// checkArity is failUnless for the number of arguments.
func (c *call) checkArity(isValid bool) bool {
	return c.err == nil && isValid || c.failUnless(false, NewArityError(c.spec.Name, c.spec.Usage))
}

// openKey returns the key at index, which is absent or has valueType. Once the command has an error, it returns an absent key of
// a transaction that is never applied.
func (c *call) openKey(index int, valueType model.ValueType) *transaction.Key {
	if c.err == nil {
		key := c.transaction.OpenKey(c.arguments[index])
		if c.failUnless(key.GetType() == valueType || !exists(key), ErrWrongType) {
			return key
		}
	}
	discarded := &transaction.Transaction{}
	discarded.Reset(&transaction.Memory{}, 1)
	return discarded.OpenKey(nil)
}

// openCollection is openKey that creates an absent key. The command must then add an element, or set the length to 0.
func (c *call) openCollection(index int, valueType model.ValueType) *transaction.Key {
	key := c.openKey(index, valueType)
	if !exists(key) {
		key.CreateCollection(valueType)
	}
	return key
}

func exists(key *transaction.Key) bool { return key.GetType() != model.TypeNone }

func runPing(c *call) {
	if c.checkArity(len(c.arguments) <= 1); len(c.arguments) == 0 {
		c.reply = redcon.AppendString(c.reply, "PONG")
	} else {
		c.appendBulk(c.arguments[0])
	}
}

// newExpiryTime returns the function that replies with a key's expiry as a Unix time.
func newExpiryTime(format expiryFormat) func(*call) {
	return func(c *call) {
		var outcome Outcome
		key := c.transaction.OpenKey(c.arguments[0])
		if c.readPlain(key, &wire.Options{}, &outcome); key.GetExpiry() != 0 {
			outcome.TimeToLive = int64(key.GetExpiry())
		}
		c.appendInteger(outcome.getTimeToLive(format))
	}
}

func runVersion(c *call) {
	c.appendHeader(arrayPrefix, len(c.arguments))
	for _, name := range c.arguments {
		c.appendInteger(int64(c.transaction.OpenKey(name).GetVersion()))
	}
}

// runAcceptLoss keeps what an approved loss has left of a collection. It replies 1, or 0 for a key that is complete.
func runAcceptLoss(c *call) {
	key := c.transaction.OpenKey(c.arguments[0])
	elements, wasIncomplete := key.AcceptLoss()
	switch c.appendBoolean(wasIncomplete); {
	case !wasIncomplete:
	case key.GetType() == model.TypeList:
		closeListGaps(key, elements)
	case key.GetType() == model.TypeSortedSet:
		c.repairScoreIndex(key, elements)
	default:
		key.SetLength(int64(len(elements)))
	}
}
