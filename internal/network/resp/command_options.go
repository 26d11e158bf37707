package resp

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The syntax and the errors of these options are those of Valkey.

var (
	errSyntax     = errors.New("ERR syntax error")
	errNotInteger = errors.New("ERR value is not an integer or out of range")
)

// expiryFormat is the meaning of the number that gives an expiry.
type expiryFormat struct {
	kind                wire.ExpiryKind
	millisecondsPerUnit int64
}

var (
	relativeSeconds      = expiryFormat{wire.ExpiryRelative, 1000}
	relativeMilliseconds = expiryFormat{wire.ExpiryRelative, 1}
	absoluteSeconds      = expiryFormat{wire.ExpiryAbsolute, 1000}
	absoluteMilliseconds = expiryFormat{wire.ExpiryAbsolute, 1}
)

// setOption is a keyword of SET, which gives a condition or an expiry, or else is GET.
type setOption struct {
	keyword     string
	condition   wire.Condition
	format      expiryFormat
	hasArgument bool
}

var setOptions = []setOption{
	{keyword: "NX", condition: wire.ConditionAbsent},
	{keyword: "XX", condition: wire.ConditionPresent},
	{keyword: "IFEQ", condition: wire.ConditionEqual, hasArgument: true},
	{keyword: "GET"},
	{keyword: "EX", format: relativeSeconds, hasArgument: true},
	{keyword: "PX", format: relativeMilliseconds, hasArgument: true},
	{keyword: "EXAT", format: absoluteSeconds, hasArgument: true},
	{keyword: "PXAT", format: absoluteMilliseconds, hasArgument: true},
	{keyword: "KEEPTTL", format: expiryFormat{kind: wire.ExpiryKeep}},
}

// parseSet reads `key value [option ...]`.
func parseSet(c *command) error {
	if len(c.arguments) == 2 {
		return nil
	}
	options := &wire.Options{}
	var format expiryFormat
	var expiry []byte
	for rest := c.arguments[2:]; len(rest) > 0; rest = rest[1:] {
		index := slices.IndexFunc(setOptions, func(option setOption) bool { return isKeyword(rest[0], option.keyword) })
		if index < 0 || setOptions[index].hasArgument && len(rest) < 2 {
			return errSyntax
		}
		option := &setOptions[index]
		var argument []byte
		if option.hasArgument {
			argument, rest = rest[1], rest[1:]
		}
		switch {
		case option.condition != wire.ConditionNone:
			if options.Condition != wire.ConditionNone && (options.Condition != option.condition || option.hasArgument) {
				return errSyntax
			}
			options.Condition, options.Expected = option.condition, argument
		case option.format.kind != wire.ExpiryNone:
			if format.kind != wire.ExpiryNone && format != option.format {
				return errSyntax
			}
			format, expiry = option.format, argument
		default:
			options.ReturnsValue = true
		}
	}
	c.setOptions(options, c.arguments[1])
	if options.ExpiryKind = format.kind; format.millisecondsPerUnit == 0 {
		return nil
	}
	return c.parseExpiry(format, expiry)
}

// newExpiringSetParser returns the parser of `key expiry value`.
func newExpiringSetParser(format expiryFormat) func(*command) error {
	return func(c *command) error {
		expiry := c.arguments[1]
		c.setOptions(&wire.Options{}, c.arguments[2])
		return c.parseExpiry(format, expiry)
	}
}

func parseSetIfAbsent(c *command) error {
	c.setOptions(&wire.Options{Condition: wire.ConditionAbsent}, c.arguments[1])
	return nil
}

func parseDeleteIfEqual(c *command) error {
	c.setOptions(&wire.Options{Condition: wire.ConditionEqual, Expected: c.arguments[1]})
	return nil
}

func parsePersist(c *command) error {
	c.setOptions(&wire.Options{Condition: wire.ConditionExpiring})
	return nil
}

// newExpireParser returns the parser of `key expiry [condition ...]`.
func newExpireParser(format expiryFormat) func(*command) error {
	return func(c *command) error {
		condition, err := parseExpireCondition(c.arguments[2:])
		if err != nil {
			return err
		}
		expiry := c.arguments[1]
		c.setOptions(&wire.Options{Condition: condition})
		return c.parseExpiry(format, expiry)
	}
}

func parseExpireCondition(keywords [][]byte) (wire.Condition, error) {
	var nx, xx, gt, lt bool
	for _, keyword := range keywords {
		switch {
		case isKeyword(keyword, "NX"):
			nx = true
		case isKeyword(keyword, "XX"):
			xx = true
		case isKeyword(keyword, "GT"):
			gt = true
		case isKeyword(keyword, "LT"):
			lt = true
		default:
			return 0, fmt.Errorf("ERR Unsupported option %s", quoteInput(keyword))
		}
	}
	switch {
	case nx && (xx || gt || lt):
		return 0, errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
	case gt && lt:
		return 0, errors.New("ERR GT and LT options at the same time are not compatible")
	case nx:
		return wire.ConditionPersistent, nil
	case gt:
		return wire.ConditionExtends, nil
	case lt && xx:
		return wire.ConditionShortensExpiring, nil
	case lt:
		return wire.ConditionShortens, nil
	case xx:
		return wire.ConditionExpiring, nil
	}
	return wire.ConditionNone, nil
}

// setOptions replaces the arguments after the key with options and the value of a set.
func (c *command) setOptions(options *wire.Options, value ...[]byte) {
	c.options, c.arguments = options, slices.Replace(c.arguments, 1, len(c.arguments), value...)
}

// parseExpiry completes the command's options. Only a set refuses an expiry that is not positive.
func (c *command) parseExpiry(format expiryFormat, text []byte) error {
	number, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || strconv.FormatInt(number, 10) != string(text) {
		return errNotInteger
	}
	lowest, highest := int64(math.MinInt64), int64(math.MaxInt64)
	if c.spec.operation == wire.OperationSet {
		lowest = format.millisecondsPerUnit
	}
	if format.kind == wire.ExpiryRelative {
		highest -= time.Now().UnixMilli()
	}
	if number < lowest/format.millisecondsPerUnit || number > highest/format.millisecondsPerUnit {
		return fmt.Errorf("ERR invalid expire time in '%s' command", strings.ToLower(c.spec.name))
	}
	c.options.ExpiryKind, c.options.Expiry = format.kind, number*format.millisecondsPerUnit
	return nil
}
