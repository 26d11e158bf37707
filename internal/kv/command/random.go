package command

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A random choice depends only on the transaction's seed, so that a repeated run reads the same records.

// minSampleSize is the number of adjacent members among which a choice is uniform. The first member after a random hash would not be.
const minSampleSize = 32

func (c *call) getRandom() *rand.Rand {
	if c.random == nil {
		c.random = rand.New(rand.NewPCG(c.transaction.Seed, 0))
	}
	return c.random
}

// listCircularly returns up to count members from the hash start on, and continues at the lowest hash.
func listCircularly(key *transaction.Key, start uint64, count int64) (members []transaction.Element) {
	if limit := int(min(count, key.GetLength())); limit > 0 {
		if members = listMembers(key, start, hashCount, limit); len(members) < limit {
			members = append(members, listMembers(key, 0, start, limit-len(members))...)
		}
	}
	return members
}

// A sample of a hash grows by sampleStepSize fields, and ends once it has the required ones and exceeds maxSampleBytes.
const sampleStepSize, maxSampleBytes = 8, 1 << 20

// sampleFields is listCircularly for at least requiredCount fields, and for minSampleSize unless their values are large.
func sampleFields(key *transaction.Key, start uint64, requiredCount int64) []transaction.Element {
	fields, size := listCircularly(key, start, max(requiredCount, sampleStepSize)), 0
	for measuredCount := 0; measuredCount < len(fields); {
		for _, field := range fields[measuredCount:] {
			size += len(field.Value)
		}
		measuredCount = len(fields)
		limit := min(int(min(minSampleSize, key.GetLength()))-len(fields), sampleStepSize)
		if limit <= 0 || size > maxSampleBytes {
			break
		}
		successor := append(slices.Clone(fields[len(fields)-1].Name), 0)
		further := key.ListElements(transaction.Range{Start: successor, End: encodeHash(hashCount), Limit: limit})
		if len(further) == 0 {
			further = listMembers(key, 0, start, limit)
		}
		fields = append(fields, further...)
	}
	return fields
}

// sampleMembers returns up to count different members or, for a negative count, that many with repetitions.
func (c *call) sampleMembers(key *transaction.Key, count int64) []transaction.Element {
	random, start := c.getRandom(), uint64(0)
	isHash := key.GetType() == model.TypeHash
	if key.GetLength() > minSampleSize || isHash && key.GetLength() > sampleStepSize {
		start = random.Uint64N(hashCount)
	}
	var members []transaction.Element
	if isHash {
		members = sampleFields(key, start, max(count, -count))
	} else {
		members = listCircularly(key, start, max(count, -count, minSampleSize))
	}
	if len(members) == 0 {
		return nil
	}
	if count >= 0 {
		random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
		return members[:min(count, int64(len(members)))]
	}
	var repeated []transaction.Element
	for ; count < 0 && c.transaction.GetError() == nil; count++ {
		member := members[random.IntN(len(members))]
		c.transaction.CountRead(1, len(member.Name)+len(member.Value))
		repeated = append(repeated, member)
	}
	return repeated
}

// newSampling returns the function of `key [count [WITHVALUES]]`, in which a sorted set has WITHSCORES and a set neither.
func newSampling(valueType model.ValueType, valuesKeyword string) func(*call) {
	return func(c *call) {
		count, hasCount, hasValues := int64(1), len(c.arguments) > 1, len(c.arguments) > 2
		c.failUnless(valuesKeyword != "" || !hasValues, errSyntax)
		if hasCount {
			count = c.getInteger(1)
		}
		c.failUnless(count != math.MinInt64, errCountRange)
		c.failUnless(!hasValues || len(c.arguments) == 3 && IsKeyword(c.arguments[2], valuesKeyword), errSyntax)
		key := c.openKey(0, valueType)
		members := c.sampleMembers(key, count)
		if hasCount {
			c.appendPairHeader(len(members), hasValues, true)
		} else if len(members) == 0 {
			c.appendOptional(nil, false)
		}
		for _, member := range members {
			if hasValues && c.protocol == 3 {
				c.appendHeader(arrayPrefix, 2)
			}
			if c.appendBulk(getMember(member)); hasValues && valueType == model.TypeHash {
				c.appendBulk(member.Value)
			} else if hasValues {
				c.appendScore(decodeScore(member.Value))
			}
		}
	}
}

// runSetPop sweeps a large set from a random hash on, and keeps its position in the head. Each pop at a random hash would need a block of
// its own, and the pops of a transaction would await theirs one after another.
func runSetPop(c *call) {
	c.failUnless(len(c.arguments) <= 2, errSyntax)
	count, hasCount := c.getOptionalCount()
	key := c.openKey(0, model.TypeSet)
	// A pop that misses sets no head, and the next one of the run must ask for the same range.
	start := cmp.Or(uint64(key.GetHead()), rand.New(rand.NewPCG(c.transaction.Seed, 0)).Uint64N(hashCount))
	var popped []transaction.Element
	if key.GetLength() <= minSampleSize {
		popped = c.sampleMembers(key, count)
	} else if popped = listCircularly(key, start, count); len(popped) > 0 {
		key.SetHead(int64(getHash(popped[len(popped)-1]) + 1))
	}
	if hasCount {
		c.appendHeader(setPrefix, len(popped))
	} else if len(popped) == 0 {
		c.appendOptional(nil, false)
	}
	for _, element := range popped {
		c.appendBulk(getMember(element))
		c.deleteMember(key, getMember(element), nil)
	}
}
