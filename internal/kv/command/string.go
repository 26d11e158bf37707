package command

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func runGetAndExpire(c *call) {
	if options, err := parseGetAndExpire(c.spec, c.arguments[1:]); c.failUnless(err == nil, err) {
		key := c.openKey(0, model.TypeString)
		c.appendOptional(key.GetString(), exists(key))
		if len(c.arguments) > 1 {
			key.SetExpiry(c.computeExpiry(key, options))
		}
	}
}

func runSetMany(c *call) {
	c.appendOK()
	c.setPairs()
}

func runSetManyIfAbsent(c *call) {
	isAbsent := c.checkArity(len(c.arguments)%2 == 0)
	for _, name := range c.spec.IterateKeys(c.arguments) {
		isAbsent = !exists(c.transaction.OpenKey(name)) && isAbsent
	}
	if c.appendBoolean(isAbsent); isAbsent {
		c.setPairs()
		return
	}
	for _, name := range c.spec.IterateKeys(c.arguments) {
		if key := c.transaction.OpenKey(name); exists(key) && c.err == nil {
			key.ConfirmCondition(true)
		}
	}
}

func (c *call) setPairs() {
	if c.checkArity(len(c.arguments)%2 == 0) {
		for index, name := range c.spec.IterateKeys(c.arguments) {
			c.transaction.OpenKey(name).SetString(c.arguments[index+1], 0)
		}
	}
}

func runAppend(c *call) {
	key := c.openKey(0, model.TypeString)
	value := slices.Concat(key.GetString(), c.arguments[1])
	key.UpdateString(value)
	c.appendInteger(int64(len(value)))
}

func runGetRange(c *call) {
	start, end := c.getInteger(1), c.getInteger(2)
	value := c.openKey(0, model.TypeString).GetString()
	length := int64(len(value))
	if start >= 0 || start <= end { // Unlike the end of a list's range, one before the start of the string selects the first byte.
		end = max(end, -length)
	}
	first, count := clampIndexes(start, end, length)
	c.appendBulk(value[first : first+count])
}

var errNegativeOffset = errors.New("ERR offset is out of range")

func runSetRange(c *call) {
	offset, patch := c.getInteger(1), c.arguments[2]
	c.failUnless(offset >= 0, errNegativeOffset)
	key := c.openKey(0, model.TypeString)
	stored := key.GetString()
	switch {
	case c.err != nil || len(patch) == 0:
		c.appendInteger(int64(len(stored)))
	case offset > model.MaxValueSize:
		c.transaction.Fail(fmt.Errorf("offset %d exceeds the limit of %d bytes for a value", offset, model.MaxValueSize))
	default:
		value := make([]byte, max(len(stored), int(offset)+len(patch)))
		copy(value, stored)
		copy(value[offset:], patch)
		key.UpdateString(value)
		c.appendInteger(int64(len(value)))
	}
}

var errDecrementOverflow = errors.New("ERR decrement would overflow")

// newIncrement returns the function of `key [amount]`, which adds sign times the amount.
func newIncrement(sign int64) func(*call) {
	return func(c *call) {
		amount := int64(1)
		if len(c.arguments) > 1 {
			amount = c.getInteger(1)
		}
		c.failUnless(sign > 0 || amount != math.MinInt64, errDecrementOverflow)
		key := c.openKey(0, model.TypeString)
		if sum, isValid := c.addInteger(key.GetString(), exists(key), sign*amount, errNotInteger); isValid {
			key.UpdateString(strconv.AppendInt(c.nameBuffer[:0], sum, 10))
			c.appendInteger(sum)
		}
	}
}

func runIncrementByFloat(c *call) {
	key := c.openKey(0, model.TypeString)
	if sum, isValid := c.addFloat(key.GetString(), exists(key), c.requireCounter(c.arguments[1], errNotFloat), errNotFloat); isValid {
		key.UpdateString(sum)
		c.appendBulk(sum)
	}
}
