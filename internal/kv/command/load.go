package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// NameLoad is the command of an import: `SALVOR.LOAD key attributes item...`. It creates a key that does not exist. The items are a string's
// value, a list's items, a set's members, fields and values in turn, or members and scores in turn. It is not in Table, so RESP does not offer it.
const NameLoad = "SALVOR.LOAD"

var loadSpec = newSpec(NameLoad, "key attributes item [item ...]", write, runLoad)

// LoadAttributes describes the key of a NameLoad. A large collection takes several commands, and fails every read until the last one.
type LoadAttributes struct {
	Type      model.ValueType
	ExpiresAt model.ClusterTime
	// Tag is the NextTag of the collection's previous command, and 0 in the first. NextTag is 0 in the last.
	Tag, NextTag uint64
}

// Append appends the encoding of a to buffer.
func (a LoadAttributes) Append(buffer []byte) []byte {
	for _, field := range [...]uint64{uint64(a.Type), uint64(a.ExpiresAt), a.Tag, a.NextTag} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

func decodeLoadAttributes(encoded []byte) (attributes LoadAttributes, isValid bool) {
	var fields [4]uint64
	for index := range fields {
		value, size := binary.Uvarint(encoded)
		if size <= 0 {
			return LoadAttributes{}, false
		}
		fields[index], encoded = value, encoded[size:]
	}
	attributes = LoadAttributes{model.ValueType(fields[0]), model.ClusterTime(fields[1]), fields[2], fields[3]}
	return attributes, attributes.ExpiresAt >= 0 && (attributes.Type.IsCollection() || attributes.Type == model.TypeString && fields[2]|fields[3] == 0)
}

// The replies of NameLoad. One that has had no effect is an error, so a replay omits its command. Only a key's last command counts.
const (
	replyLoaded   = ":1\r\n"
	replyPartial  = ":0\r\n"
	replyExisting = "-EXISTS\r\n"
	replyExpired  = "-EXPIRED\r\n"
	replyOmitted  = "-OMITTED\r\n"
)

var errInvalidLoad = errors.New("the attributes or items of " + NameLoad + " are malformed")

// GetItemStride returns the number of items in one element of valueType.
func GetItemStride(valueType model.ValueType) int {
	if valueType == model.TypeHash || valueType == model.TypeSortedSet {
		return 2
	}
	return 1
}

// CountLoads adds the replies of NameLoad commands to progress.
func CountLoads(replies []byte, progress *model.ImportProgress) {
	progress.ImportedCount += uint64(bytes.Count(replies, []byte(replyLoaded)))
	progress.ExistingCount += uint64(bytes.Count(replies, []byte(replyExisting)))
	progress.ExpiredCount += uint64(bytes.Count(replies, []byte(replyExpired)))
}

func runLoad(c *call) {
	attributes, isValid := decodeLoadAttributes(c.arguments[1])
	items := c.arguments[2:]
	if !isValid || len(items)%GetItemStride(attributes.Type) != 0 || attributes.Type == model.TypeString && len(items) != 1 {
		c.transaction.Fail(errInvalidLoad)
		return
	}
	key, reply := c.transaction.OpenKey(c.arguments[0]), replyLoaded
	// A first command replaces the incomplete collection of another import, which no client has been able to read.
	switch tag := key.GetImportTag(); {
	case !exists(key) && c.transaction.HasExpired(attributes.ExpiresAt):
		reply = replyExpired
	case attributes.Tag == 0 && tag == 0 && exists(key):
		key.ConfirmSkippedImport()
		reply = replyExisting
	case key.MustStayDeleted(), attributes.Tag != 0 && (attributes.Tag != tag || key.GetType() != attributes.Type):
		reply = replyExisting
	case attributes.Type == model.TypeString:
		key.SetString(items[0], attributes.ExpiresAt)
	default:
		c.loadElements(key, &attributes, items)
	}
	if attributes.NextTag != 0 && reply == replyLoaded {
		reply = replyPartial
	} else if attributes.NextTag != 0 {
		reply = replyOmitted
	}
	c.reply = append(c.reply, reply...)
}

func (c *call) loadElements(key *transaction.Key, attributes *LoadAttributes, items [][]byte) {
	if attributes.Tag == 0 {
		key.CreateCollection(attributes.Type)
	}
	key.SetImportTag(0)
	for element := range slices.Chunk(items, GetItemStride(attributes.Type)) {
		if attributes.Type == model.TypeList {
			c.pushItem(key, right, element[0])
			continue
		}
		switch stored, isFound := c.findMember(key, element[0]); attributes.Type {
		case model.TypeHash:
			c.putMember(key, element[0], element[1], isFound)
		case model.TypeSet:
			c.putMember(key, element[0], nil, isFound)
		default:
			c.putScore(key, element[0], c.requireScore(element[1], false), stored, isFound)
		}
	}
	if c.err != nil {
		c.transaction.Fail(c.err)
	}
	if key.SetImportTag(attributes.NextTag); attributes.Tag == 0 {
		key.SetExpiry(attributes.ExpiresAt)
	}
}

// AppendLoadItems appends the items for one element of a collection, which are none for a record of the score index. They refer to name and value.
func AppendLoadItems(items [][]byte, valueType model.ValueType, name, value []byte) [][]byte {
	switch {
	case valueType == model.TypeList:
		return append(items, value)
	case len(name) < hashSize || name[0] >= scoreTag:
		return items
	case valueType == model.TypeHash:
		return append(items, name[hashSize:], value)
	case valueType == model.TypeSortedSet && len(value) == scoreSize:
		return append(items, name[hashSize:], formatScore(nil, decodeScore(value)))
	default:
		return append(items, name[hashSize:])
	}
}

// IsScore reports whether text is a valid score of a sorted set.
func IsScore(text []byte) bool {
	var c call
	c.requireScore(text, false)
	return c.err == nil
}
