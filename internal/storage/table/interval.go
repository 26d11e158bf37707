package table

import "github.com/pinecrest-freight/salvor/internal/model"

// interval is the keys from lower up to, and not including, upper.
type interval struct{ lower, upper string }

func (i interval) isEmpty() bool { return i.lower >= i.upper }

func (i interval) intersect(other interval) interval {
	return interval{max(i.lower, other.lower), min(i.upper, other.upper)}
}

// getSuccessor returns the smallest key after key.
func getSuccessor(key string) string { return key + "\x00" }

// getInterval returns the keys that the layer covers. A gap's range always has an End.
func (l layer) getInterval() interval {
	if l.bounds != nil {
		return *l.bounds
	}
	if l.file != nil {
		return interval{l.file.SmallestKey, getSuccessor(l.file.LargestKey)}
	}
	return interval{string(l.gap.Lost.Keys.Start), getSuccessor(string(l.gap.Lost.Keys.End))}
}

func (l layer) covers(key []byte) bool {
	if l.file != nil {
		return l.file.SmallestKey <= string(key) && string(key) <= l.file.LargestKey
	}
	return string(l.gap.Lost.Keys.Start) <= string(key) && string(key) <= string(l.gap.Lost.Keys.End)
}

// subtractInterval returns the nonempty parts of intervals that are outside hidden.
func subtractInterval(intervals []interval, hidden interval) []interval {
	var result []interval
	for _, whole := range intervals {
		for _, part := range [...]interval{
			{whole.lower, min(whole.upper, hidden.lower)},
			{max(whole.lower, hidden.upper), whole.upper},
		} {
			if part.lower < part.upper {
				result = append(result, part)
			}
		}
	}
	return result
}

// newKeyRange returns the keys from first to last. A KeyRange cannot end at the empty key, so that range
// includes the next key too.
func newKeyRange(first, last string) model.KeyRange {
	return model.KeyRange{Start: []byte(first), End: []byte(max(last, getSuccessor("")))}
}
