package command

// ParseMemberName is the inverse of AppendMemberName. It fails for a record of a sorted set's score index.
func ParseMemberName(name []byte) (member []byte, isMember bool) {
	if len(name) < hashSize || name[0] >= scoreTag {
		return nil, false
	}
	return name[hashSize:], true
}

// ParseScore returns the score in the value of a sorted set's member.
func ParseScore(value []byte) float64 { return decodeScore(value) }
