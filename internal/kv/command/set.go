package command

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func (c *call) addSetMember(key *transaction.Key, member []byte) {
	if _, isFound := c.findMember(key, member); !isFound {
		c.putMember(key, member, nil, false)
	} else {
		key.ConfirmElement(c.encodeMember(member))
	}
}

func runSetAdd(c *call) {
	key := c.openCollection(0, model.TypeSet)
	length := key.GetLength()
	for _, member := range c.arguments[1:] {
		c.addSetMember(key, member)
	}
	c.appendInteger(key.GetLength() - length)
}

func runSetMove(c *call) {
	source, member := c.openKey(0, model.TypeSet), c.arguments[2]
	_, isFound := c.findMember(source, member)
	if exists(source) && c.openKey(1, model.TypeSet) != source && c.err == nil && isFound {
		c.deleteMember(source, member, nil)
		c.addSetMember(c.openCollection(1, model.TypeSet), member)
	}
	c.appendBoolean(isFound)
}

type setOperator uint8

const (
	union setOperator = iota
	intersection
	difference
)

// newSetOperation returns the function of `key [key ...]`, and of the write `destination key [key ...]`.
func newSetOperation(operator setOperator) func(*call) {
	return func(c *call) {
		first := 0
		if c.spec.access == write {
			first = 1
		}
		result := listMembers(c.openKey(first, model.TypeSet), 0, hashCount, 0)
		var others []transaction.Element
		for index := first + 1; index < len(c.arguments); index++ {
			if members := listMembers(c.openKey(index, model.TypeSet), 0, hashCount, 0); operator == intersection {
				result = filterMembers(result, members, true)
			} else {
				others = append(others, members...)
			}
		}
		if operator == union {
			result = sortMembers(append(result, others...))
		} else {
			result = filterMembers(result, sortMembers(others), false)
		}
		if c.spec.access == read {
			c.appendHeader(setPrefix, len(result))
			for _, element := range result {
				c.appendBulk(getMember(element))
			}
		} else if c.err == nil {
			destination := c.transaction.OpenKey(c.arguments[0])
			var inheritance model.Inheritance
			if slices.ContainsFunc(c.arguments[1:], func(name []byte) bool { return bytes.Equal(name, c.arguments[0]) }) {
				inheritance.Value = destination.GetInheritance().Value
			}
			c.storeSet(destination, result)
			destination.SetInheritance(inheritance)
		}
	}
}

// filterMembers keeps the members that are in sorted or, without keepsShared, those that are not.
func filterMembers(members, sorted []transaction.Element, keepsShared bool) []transaction.Element {
	return slices.DeleteFunc(members, func(member transaction.Element) bool {
		_, isShared := slices.BinarySearchFunc(sorted, member, compareNames)
		return isShared != keepsShared
	})
}

// sortMembers also removes repetitions.
func sortMembers(members []transaction.Element) []transaction.Element {
	slices.SortFunc(members, compareNames)
	return slices.CompactFunc(members, func(a, b transaction.Element) bool { return compareNames(a, b) == 0 })
}

func compareNames(a, b transaction.Element) int { return bytes.Compare(a.Name, b.Name) }

func (c *call) storeSet(key *transaction.Key, elements []transaction.Element) {
	if c.appendInteger(int64(len(elements))); len(elements) == 0 {
		key.Delete()
		return
	}
	key.CreateCollection(model.TypeSet)
	c.transaction.CountRead(len(elements), 0) // An insertion takes longer than a read.
	for _, element := range elements {
		key.InsertElement(element.Name, nil)
	}
	key.SetLength(int64(len(elements)))
}
