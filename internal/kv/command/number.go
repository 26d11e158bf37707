package command

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"
)

var (
	errSyntax      = errors.New("ERR syntax error")
	errNotInteger  = errors.New("ERR value is not an integer or out of range")
	errNotPositive = errors.New("ERR value is out of range, must be positive")
	errNotFloat    = errors.New("ERR value is not a valid float")
	errOverflow    = errors.New("ERR increment or decrement would overflow")
	errNotFinite   = errors.New("ERR increment would produce NaN or Infinity")
)

// parseInteger accepts only the text that strconv.FormatInt produces.
func parseInteger(text []byte) (number int64, isValid bool) {
	digits, limit := text, uint64(math.MaxInt64)
	if len(text) > 0 && text[0] == '-' {
		digits, limit = text[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > len("9223372036854775807") || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = 10*magnitude + uint64(digit-'0')
	}
	if len(digits) < len(text) {
		return -int64(magnitude), magnitude <= limit
	}
	return int64(magnitude), magnitude <= limit
}

// requireInteger returns 0, and fails the command with err, unless text is an integer.
func (c *call) requireInteger(text []byte, err error) int64 {
	if number, isValid := parseInteger(text); c.failUnless(isValid, err) {
		return number
	}
	return 0
}

func (c *call) getInteger(index int) int64 {
	return c.requireInteger(c.arguments[index], errNotInteger)
}

// getOptionalCount returns the last argument of `key [count]`, or 1.
func (c *call) getOptionalCount() (count int64, isGiven bool) {
	if len(c.arguments) == 1 {
		return 1, false
	}
	return c.requireNatural(c.arguments[1], errNotPositive), true
}

// requireNatural is requireInteger for a number that is not negative.
func (c *call) requireNatural(text []byte, err error) int64 {
	number := c.requireInteger(text, err)
	c.failUnless(number >= 0, err)
	return max(number, 0)
}

// addInteger fails the command with errInvalid unless stored is absent or an integer.
func (c *call) addInteger(stored []byte, isFound bool, increment int64, errInvalid error) (sum int64, isValid bool) {
	if isFound {
		sum = c.requireInteger(stored, errInvalid)
	}
	return sum + increment, c.failUnless(sum+increment < sum == (increment < 0), errOverflow)
}

// clampIndexes returns the first index and the count of the inclusive range from start to stop, where -1 is the last of length elements.
func clampIndexes(start, stop, length int64) (first, count int64) {
	if start < 0 {
		start = max(start+length, 0)
	}
	if stop < 0 {
		stop += length
	}
	if stop = min(stop, length-1); start > stop {
		return 0, 0
	}
	return start, stop - start + 1
}

// requireScore accepts a number beyond the range of a float64 only as a bound, and so an empty text, which is 0.
func (c *call) requireScore(text []byte, isBound bool) float64 {
	if isBound && len(text) == 0 {
		return 0
	}
	score, err := strconv.ParseFloat(string(text), 64)
	errInvalid := errNotFloat
	if isBound {
		errInvalid = errScoreBound
	}
	firstSignificant := bytes.IndexAny(text, "123456789eE")
	hasUnderflow := score == 0 && firstSignificant >= 0 && text[firstSignificant] <= '9'
	isInRange := err == nil && !hasUnderflow
	c.failUnless((isInRange || isBound && !errors.Is(err, strconv.ErrSyntax)) && !math.IsNaN(score) && !bytes.ContainsAny(text, "_xX"), errInvalid)
	return score
}

// formatScore appends the shortest text that identifies score. It chooses between the notations as Valkey does.
func formatScore(output []byte, score float64) []byte {
	switch {
	case math.IsInf(score, 1):
		return append(output, "inf"...)
	case math.IsInf(score, -1):
		return append(output, "-inf"...)
	case score == 0 && math.Signbit(score):
		return append(output, "-0"...)
	case score == math.Trunc(score) && math.Abs(score) <= 1<<62:
		return strconv.AppendInt(output, int64(score), 10)
	}
	var buffer [32]byte
	mantissa, exponentText, _ := bytes.Cut(strconv.AppendFloat(buffer[:0], score, 'e', -1, 64), []byte("e"))
	exponent, _ := strconv.Atoi(string(exponentText))
	fractionSize := max(len(bytes.TrimPrefix(mantissa, []byte("-")))-len("0."), 0)
	if zeroCount := exponent - fractionSize; -7 < zeroCount && zeroCount <= 7 || zeroCount < 0 && -4 < exponent && exponent < 4 {
		return strconv.AppendFloat(output, score, 'f', -1, 64)
	}
	if output = append(append(output, mantissa...), 'e'); exponent > 0 {
		output = append(output, '+')
	}
	return strconv.AppendInt(output, int64(exponent), 10)
}

// A floating-point counter has the precision and the range of x86's long double, so that 0.1 + 0.2 is stored as 0.3.
const (
	counterPrecision   = 64
	maxCounterExponent = 16384
	maxCounterTextSize = 5 << 10
	counterDecimals    = 17
	// A counter below 2^minStoredExponent is 0 in counterDecimals digits.
	minStoredExponent = -64
	// The conversion of a counter from or to text counts as a read for each bitsPerRead bits of its magnitude.
	bitsPerRead = 8
)

func isInCounterRange(number *big.Float) bool {
	exponent := number.MantExp(nil)
	return -maxCounterExponent <= exponent && exponent <= maxCounterExponent
}

func (c *call) requireCounter(text []byte, errInvalid error) *big.Float {
	if c.failUnless(len(text) < maxCounterTextSize, errInvalid) {
		c.transaction.CountRead(len(text)*3/bitsPerRead, 0)
		// As in C, only a hexadecimal number has a binary exponent. The base 0 reads its prefix.
		base, forbidden := 10, "pP"
		if bytes.ContainsAny(text, "xX") {
			base, forbidden = 0, "_"
		}
		number, _, err := big.ParseFloat(string(text), base, counterPrecision, big.ToNearestEven)
		if c.failUnless(err == nil && !bytes.ContainsAny(text, forbidden) && isInCounterRange(number), errInvalid) {
			return number
		}
	}
	return new(big.Float)
}

// addFloat is addInteger for a floating-point counter, and returns the text of the sum.
func (c *call) addFloat(stored []byte, isFound bool, increment *big.Float, errInvalid error) (sum []byte, isValid bool) {
	number := new(big.Float)
	if isFound {
		number = c.requireCounter(stored, errInvalid)
	}
	if !c.failUnless(!number.IsInf() && !increment.IsInf() && isInCounterRange(number.Add(number, increment)), errNotFinite) {
		return nil, false
	}
	if number.MantExp(nil) < minStoredExponent { // The conversion would compute thousands of digits.
		number.SetInt64(0)
	}
	c.transaction.CountRead(max(number.MantExp(nil), 0)/bitsPerRead, 0)
	sum = bytes.TrimSuffix(bytes.TrimRight(number.Append(nil, 'f', counterDecimals), "0"), []byte("."))
	if string(sum) == "-0" {
		sum = sum[1:]
	}
	return sum, true
}
