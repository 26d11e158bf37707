package command

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Effect tells how a write combines with the later writes of its key, if a replay applies it after them.
type Effect uint8

// Effects.
const (
	// EffectDependent is a write whose effect depends on what it reads.
	EffectDependent Effect = iota
	// EffectAppend and EffectIncrement add to any value.
	EffectAppend
	EffectIncrement
	// EffectAssignment replaces or removes a key or an element, so a later write of that supersedes it.
	EffectAssignment
	EffectExpiry
)

// Change is the part of a command that concerns one key or element.
type Change struct {
	Effect Effect
	// Words is a command that has only this change, and whose first argument is the key.
	Words [][]byte
	// ElementName is nil unless the change concerns one field or member.
	ElementName []byte
}

// IsRemoval reports whether the change leaves its key or element absent.
func (c *Change) IsRemoval() bool {
	return slices.ContainsFunc([]string{"DEL", "UNLINK", "HDEL", "SREM", "ZREM"}, func(name string) bool { return IsKeyword(c.Words[0], name) })
}

// changeShape describes the arguments of a command. They repeat in groups of stride, after the key if the command has elements.
type changeShape struct {
	effect Effect
	// stride is 0 for a command that is one change. memberIndex is 1 more than the index of the member in a group, or 0.
	stride, memberIndex int
}

var changeShapes = map[string]changeShape{
	"LPUSH": {effect: EffectAppend}, "RPUSH": {effect: EffectAppend}, "APPEND": {effect: EffectAppend},
	"INCR": {effect: EffectIncrement}, "INCRBY": {effect: EffectIncrement}, "INCRBYFLOAT": {effect: EffectIncrement},
	"DECR": {effect: EffectIncrement}, "DECRBY": {effect: EffectIncrement},
	"HINCRBY": {EffectIncrement, 2, 1}, "HINCRBYFLOAT": {EffectIncrement, 2, 1}, "ZINCRBY": {EffectIncrement, 2, 2},
	"HSET": {EffectAssignment, 2, 1}, "HMSET": {EffectAssignment, 2, 1}, "HDEL": {EffectAssignment, 1, 1},
	"SADD": {EffectAssignment, 1, 1}, "SREM": {EffectAssignment, 1, 1}, "ZADD": {EffectAssignment, 2, 2}, "ZREM": {EffectAssignment, 1, 1},
	"MSET": {EffectAssignment, 2, 0}, "DEL": {EffectAssignment, 1, 0}, "UNLINK": {EffectAssignment, 1, 0},
	"SET": {effect: EffectAssignment}, "PUT": {effect: EffectAssignment}, "SETEX": {effect: EffectAssignment}, "PSETEX": {effect: EffectAssignment},
	NameLoad: {effect: EffectAssignment},
	"EXPIRE": {effect: EffectExpiry}, "PEXPIRE": {effect: EffectExpiry}, "EXPIREAT": {effect: EffectExpiry}, "PEXPIREAT": {effect: EffectExpiry},
	"PERSIST": {effect: EffectExpiry}, "GETEX": {effect: EffectExpiry},
}

// SplitChanges returns the changes of a command. It has none if it only reads.
func SplitChanges(words [][]byte) (changes []Change) {
	spec, err := FindSpec(words)
	if err != nil || !spec.Operation.IsWrite() || spec.Name == NameOnce {
		return nil
	}
	shape := changeShapes[spec.Name]
	prefix := words[:1+min(shape.memberIndex, 1)]
	switch {
	case shape.effect == EffectAssignment && hasCondition(spec, words[1:]) || shape.stride != 0 && (len(words)-len(prefix))%shape.stride != 0:
		return []Change{{Effect: EffectDependent, Words: words}}
	case shape.stride == 0:
		return []Change{{Effect: shape.effect, Words: words}}
	}
	for group := range slices.Chunk(words[len(prefix):], shape.stride) {
		change := Change{Effect: shape.effect, Words: slices.Concat(prefix, group)}
		if shape.memberIndex != 0 {
			change.ElementName = AppendMemberName(nil, group[shape.memberIndex-1])
		}
		changes = append(changes, change)
	}
	return changes
}

func hasCondition(spec *Spec, arguments [][]byte) bool {
	if spec.Name == "ZADD" {
		return slices.ContainsFunc([]string{"NX", "XX", "GT", "LT", "CH", "INCR"}, func(option string) bool { return IsKeyword(arguments[1], option) })
	}
	options, _, err := spec.ParseOptions(arguments)
	return err != nil || options != nil && options.Condition != 0
}

// HashCumulativeReply returns the hash of a command and of a reply that shows what a write has read or added to. It is 0 for an assignment or an expiry.
func HashCumulativeReply(words [][]byte, reply []byte) uint64 {
	if changes := SplitChanges(words); len(changes) == 0 || changes[0].Effect == EffectAssignment || changes[0].Effect == EffectExpiry {
		return 0
	}
	hash := xxh3.Hash(reply)
	for _, word := range words { // The sum of the hashes must differ if two commands exchange their replies.
		hash = xxh3.HashSeed(word, hash)
	}
	return hash
}

// HasError reports whether one of replies is an error.
func HasError(replies []byte) bool {
	for len(replies) > 0 {
		if replies[0] == '-' {
			return true
		}
		_, replies = CutReplies(replies, 1)
	}
	return false
}

// ParsePosition is the inverse of AppendPosition.
func ParsePosition(name []byte) (position int64, isValid bool) {
	if len(name) != 8 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(name) ^ 1<<63), true
}

// FormatMemberWrite returns the command that gives an element of a hash, set or sorted set its value, or that removes it. It returns nil
// for a record of the score index.
func FormatMemberWrite(valueType model.ValueType, key, name, value []byte, isDeleted bool) [][]byte {
	if len(name) < hashSize || name[0] >= scoreTag {
		return nil
	}
	switch member := name[hashSize:]; {
	case isDeleted:
		return [][]byte{[]byte(map[model.ValueType]string{model.TypeHash: "HDEL", model.TypeSet: "SREM", model.TypeSortedSet: "ZREM"}[valueType]), key, member}
	case valueType == model.TypeHash:
		return [][]byte{[]byte("HSET"), key, member, value}
	case valueType == model.TypeSortedSet && len(value) == scoreSize:
		return [][]byte{[]byte("ZADD"), key, formatScore(nil, decodeScore(value)), member}
	default:
		return [][]byte{[]byte("SADD"), key, member}
	}
}
