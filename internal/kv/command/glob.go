package command

import "fmt"

// Glob is a compiled Redis pattern for keys as bytes: *, ?, [a-z], [^a] and \ as an escape. It is an automaton whose state i
// follows the first i elements other than stars. A set of states has one bit for each, so a byte of a key takes one step for
// each of words, without backtracking.
type Glob struct {
	words        []globWord
	elementCount int
	// matchesEmptyKey is set for the empty pattern and for one star. In Valkey, several stars need a byte.
	matchesEmptyKey bool
}

// MaxPatternSize is in bytes.
const MaxPatternSize = 1 << 10

const statesPerWord = 64

type globWord struct {
	// entered holds, for each byte, the states whose last element matches it.
	entered [256]uint64
	// starred is the states that a star follows. active belongs to the running MatchKey.
	starred, active uint64
}

// CompileGlob refuses a pattern above MaxPatternSize.
func CompileGlob(pattern []byte) (*Glob, error) {
	if len(pattern) > MaxPatternSize {
		return nil, fmt.Errorf("ERR pattern has %d bytes, limit is %d", len(pattern), MaxPatternSize)
	}
	return compileGlob(pattern), nil
}

func compileGlob(pattern []byte) *Glob {
	g := &Glob{words: make([]globWord, 1), matchesEmptyKey: len(pattern) == 0 || string(pattern) == "*"}
	for rest := pattern; len(pattern) > 0; pattern = rest {
		if pattern[0] == '*' {
			g.words[len(g.words)-1].starred |= 1 << (g.elementCount % statesPerWord)
			rest = pattern[1:]
			continue
		}
		if g.elementCount++; g.elementCount%statesPerWord == 0 {
			g.words = append(g.words, globWord{})
		}
		word := &g.words[len(g.words)-1]
		for value := range word.entered {
			var isMatch bool
			if rest, isMatch = matchElement(pattern, byte(value)); isMatch {
				word.entered[value] |= 1 << (g.elementCount % statesPerWord)
			}
		}
	}
	return g
}

// LimitKeyCount lowers count so that the steps of a page's matching are at most the bytes of the largest page. The receiver may be nil.
func (g *Glob) LimitKeyCount(count int) int {
	if g == nil {
		return count
	}
	return min(count, maxScanCount/len(g.words))
}

// MatchKey is not safe for concurrent use.
func (g *Glob) MatchKey(key []byte) bool {
	if len(key) == 0 {
		return g.matchesEmptyKey
	}
	for index := range g.words {
		g.words[index].active = 0
	}
	g.words[0].active = 1
	for _, value := range key {
		var carry uint64
		for index := range g.words {
			word := &g.words[index]
			word.active, carry = (word.active<<1|carry)&word.entered[value]|word.active&word.starred, word.active>>(statesPerWord-1)
		}
	}
	return g.words[len(g.words)-1].active>>(g.elementCount%statesPerWord) != 0
}

// matchElement matches value against the first element of pattern, and returns the rest of pattern.
func matchElement(pattern []byte, value byte) (rest []byte, isMatch bool) {
	switch pattern[0] {
	case '?':
		return pattern[1:], true
	case '[':
		return matchClass(pattern[1:], value)
	}
	literal, rest := cutLiteral(pattern)
	return rest, literal == value
}

// matchClass is matchElement for the text after an opening bracket. The end of pattern closes the class.
func matchClass(pattern []byte, value byte) (rest []byte, isMatch bool) {
	isNegated := len(pattern) > 0 && pattern[0] == '^'
	if isNegated {
		pattern = pattern[1:]
	}
	for len(pattern) > 0 && pattern[0] != ']' {
		var first, last byte
		// As in Valkey, no escaped byte begins a range, and any byte ends one: also a bracket or a backslash.
		if pattern[0] != '\\' && len(pattern) >= 3 && pattern[1] == '-' {
			first, last, pattern = pattern[0], pattern[2], pattern[3:]
		} else {
			first, pattern = cutLiteral(pattern)
			last = first
		}
		isMatch = isMatch || min(first, last) <= value && value <= max(first, last)
	}
	return pattern[min(1, len(pattern)):], isMatch != isNegated
}

func cutLiteral(pattern []byte) (literal byte, rest []byte) {
	if pattern[0] == '\\' && len(pattern) > 1 {
		return pattern[1], pattern[2:]
	}
	return pattern[0], pattern[1:]
}
