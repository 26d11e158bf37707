package resp

// matchGlob matches key, as bytes, against a Redis pattern: *, ?, [a-z], [^a] and \ as an escape. It takes
// O(len(pattern) * len(key)) time, because only the latest star is ever extended.
func matchGlob(pattern, key []byte) bool {
	var starPattern, starKey []byte
	hasStar := false
	for len(pattern) > 0 || len(key) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			if len(pattern) == 0 {
				return true
			}
			starPattern, starKey, hasStar = pattern, key, true
			continue
		}
		if len(pattern) > 0 && len(key) > 0 {
			if rest, isMatch := matchElement(pattern, key[0]); isMatch {
				pattern, key = rest, key[1:]
				continue
			}
		}
		if !hasStar || len(starKey) == 0 {
			return false
		}
		starKey = starKey[1:]
		pattern, key = starPattern, starKey
	}
	return true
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
		var first byte
		first, pattern = cutLiteral(pattern)
		last := first
		if len(pattern) >= 2 && pattern[0] == '-' && pattern[1] != ']' {
			last, pattern = cutLiteral(pattern[1:])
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
