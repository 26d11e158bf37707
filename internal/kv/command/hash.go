package command

import (
	"errors"
	"slices"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/model"
)

var (
	errFieldNotInteger = errors.New("ERR hash value is not an integer")
	errFieldNotFloat   = errors.New("ERR hash value is not a float")
	errInfiniteValue   = errors.New("ERR value is NaN or Infinity")
)

func runHashSet(c *call) {
	if !c.checkArity(len(c.arguments)%2 == 1) {
		return
	}
	key := c.openCollection(0, model.TypeHash)
	length := key.GetLength()
	for pair := range slices.Chunk(c.arguments[1:], 2) {
		_, isFound := c.findMember(key, pair[0])
		c.putMember(key, pair[0], pair[1], isFound)
	}
	if c.spec.Reply == ReplyOK {
		c.appendOK()
	} else {
		c.appendInteger(key.GetLength() - length)
	}
}

func runHashSetIfAbsent(c *call) {
	key := c.openCollection(0, model.TypeHash)
	_, isFound := c.findMember(key, c.arguments[1])
	if c.appendBoolean(!isFound); !isFound {
		c.putMember(key, c.arguments[1], c.arguments[2], false)
	} else {
		key.ConfirmElementCondition(c.encodeMember(c.arguments[1]))
	}
}

func runHashIncrement(c *call) {
	increment := c.getInteger(2)
	stored, isFound := c.findMember(c.openKey(0, model.TypeHash), c.arguments[1])
	if sum, isValid := c.addInteger(stored, isFound, increment, errFieldNotInteger); isValid {
		c.updateField(strconv.AppendInt(nil, sum, 10), isFound)
		c.appendInteger(sum)
	}
}

func runHashIncrementByFloat(c *call) {
	increment := c.requireCounter(c.arguments[2], errNotFloat)
	c.failUnless(!increment.IsInf(), errInfiniteValue)
	stored, isFound := c.findMember(c.openKey(0, model.TypeHash), c.arguments[1])
	if sum, isValid := c.addFloat(stored, isFound, increment, errFieldNotFloat); isValid {
		c.updateField(sum, isFound)
		c.appendBulk(sum)
	}
}

// updateField gives the field of `key field ...` a value that builds on its present one.
func (c *call) updateField(value []byte, isFound bool) {
	annotations := c.openKey(0, model.TypeHash).GetElementAnnotations(c.encodeMember(c.arguments[1]))
	key := c.openCollection(0, model.TypeHash)
	c.putMember(key, c.arguments[1], value, isFound)
	key.SetElementAnnotations(c.encodeMember(c.arguments[1]), annotations)
}

func newHashListing(hasFields, hasValues bool) func(*call) {
	return func(c *call) {
		elements := listMembers(c.openKey(0, model.TypeHash), 0, hashCount, 0)
		if hasFields && hasValues {
			c.appendHeader(mapPrefix, len(elements))
		} else {
			c.appendHeader(arrayPrefix, len(elements))
		}
		for _, element := range elements {
			if hasFields {
				c.appendBulk(getMember(element))
			}
			if hasValues {
				c.appendBulk(element.Value)
			}
		}
	}
}
