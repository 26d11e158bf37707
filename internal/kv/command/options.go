package command

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// optionParser takes the arguments of a plain command on one key. value is that of a set.
type optionParser func(spec *Spec, arguments [][]byte) (options *wire.Options, value []byte, err error)

// ParseOptions returns the options of a plain command, which may be nil, and the value of a set.
func (s *Spec) ParseOptions(arguments [][]byte) (options *wire.Options, value []byte, err error) {
	if s.parse == nil {
		return nil, nil, nil
	}
	return s.parse(s, arguments)
}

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

var expiryOptions = []setOption{
	{keyword: "EX", format: relativeSeconds, hasArgument: true},
	{keyword: "PX", format: relativeMilliseconds, hasArgument: true},
	{keyword: "EXAT", format: absoluteSeconds, hasArgument: true},
	{keyword: "PXAT", format: absoluteMilliseconds, hasArgument: true},
}

var setOptions = append([]setOption{
	{keyword: "NX", condition: wire.ConditionAbsent},
	{keyword: "XX", condition: wire.ConditionPresent},
	{keyword: "IFEQ", condition: wire.ConditionEqual, hasArgument: true},
	{keyword: "GET"},
	{keyword: "KEEPTTL", format: expiryFormat{kind: wire.ExpiryKeep}},
}, expiryOptions...)

// parseSet reads `key value [option ...]`.
func parseSet(spec *Spec, arguments [][]byte) (*wire.Options, []byte, error) {
	if len(arguments) == 2 {
		return nil, arguments[1], nil
	}
	options, err := spec.parseKeywords(arguments[2:], setOptions)
	return options, arguments[1], err
}

func (s *Spec) parseKeywords(arguments [][]byte, known []setOption) (*wire.Options, error) {
	options := &wire.Options{}
	var format expiryFormat
	var expiry []byte
	for rest := arguments; len(rest) > 0; rest = rest[1:] {
		index := slices.IndexFunc(known, func(option setOption) bool { return IsKeyword(rest[0], option.keyword) })
		if index < 0 || known[index].hasArgument && len(rest) < 2 {
			return nil, errSyntax
		}
		option := &known[index]
		var argument []byte
		if option.hasArgument {
			argument, rest = rest[1], rest[1:]
		}
		switch {
		case option.condition != wire.ConditionNone:
			if options.Condition != wire.ConditionNone && (options.Condition != option.condition || option.hasArgument) {
				return nil, errSyntax
			}
			options.Condition, options.Expected = option.condition, argument
		case option.format.kind != wire.ExpiryNone:
			if format.kind != wire.ExpiryNone && format != option.format {
				return nil, errSyntax
			}
			format, expiry, options.ExpiryKind = option.format, argument, option.format.kind
		default:
			options.ReturnsValue = true
		}
	}
	if format.millisecondsPerUnit == 0 {
		return options, nil
	}
	return options, s.parseExpiry(options, format, expiry)
}

// parseGetAndExpire takes the arguments of GETEX after the key.
func parseGetAndExpire(spec *Spec, arguments [][]byte) (*wire.Options, error) {
	switch {
	case len(arguments) == 0:
		return &wire.Options{ExpiryKind: wire.ExpiryKeep}, nil
	case len(arguments) == 1 && IsKeyword(arguments[0], "PERSIST"):
		return &wire.Options{}, nil
	}
	return spec.parseKeywords(arguments, expiryOptions)
}

// newExpiringSetParser returns the parser of `key expiry value`.
func newExpiringSetParser(format expiryFormat) optionParser {
	return func(spec *Spec, arguments [][]byte) (*wire.Options, []byte, error) {
		options := &wire.Options{}
		return options, arguments[2], spec.parseExpiry(options, format, arguments[1])
	}
}

// newFixedParser returns the parser of `key`, or of `key value` for a set.
func newFixedParser(options wire.Options) optionParser {
	return func(_ *Spec, arguments [][]byte) (*wire.Options, []byte, error) {
		return new(options), arguments[len(arguments)-1], nil
	}
}

func parseDeleteIfEqual(_ *Spec, arguments [][]byte) (*wire.Options, []byte, error) {
	return &wire.Options{Condition: wire.ConditionEqual, Expected: arguments[1]}, nil, nil
}

// newExpireParser returns the parser of `key expiry [condition ...]`.
func newExpireParser(format expiryFormat) optionParser {
	return func(spec *Spec, arguments [][]byte) (*wire.Options, []byte, error) {
		condition, err := parseExpireCondition(arguments[2:])
		if err != nil {
			return nil, nil, err
		}
		options := &wire.Options{Condition: condition}
		return options, nil, spec.parseExpiry(options, format, arguments[1])
	}
}

func parseExpireCondition(keywords [][]byte) (wire.Condition, error) {
	var nx, xx, gt, lt bool
	for _, keyword := range keywords {
		switch {
		case IsKeyword(keyword, "NX"):
			nx = true
		case IsKeyword(keyword, "XX"):
			xx = true
		case IsKeyword(keyword, "GT"):
			gt = true
		case IsKeyword(keyword, "LT"):
			lt = true
		default:
			return 0, fmt.Errorf("ERR Unsupported option %.64s", bytes.ToValidUTF8(keyword, []byte("?")))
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

// maxExpiryStart is a Unix time in milliseconds, in the year 2248, to which every valid relative expiry can be added.
const maxExpiryStart = 1 << 43

// parseExpiry completes options. Only wire.OperationExpire accepts an expiry that is not positive.
func (s *Spec) parseExpiry(options *wire.Options, format expiryFormat, text []byte) error {
	number, isValid := parseInteger(text)
	if !isValid {
		return errNotInteger
	}
	lowest, highest := format.millisecondsPerUnit, int64(math.MaxInt64)
	if s.Operation == wire.OperationExpire {
		lowest = math.MinInt64
	}
	if format.kind == wire.ExpiryRelative {
		highest -= maxExpiryStart
	}
	if number < lowest/format.millisecondsPerUnit || number > highest/format.millisecondsPerUnit {
		return fmt.Errorf("ERR invalid expire time in '%s' command", strings.ToLower(s.Name))
	}
	options.ExpiryKind, options.Expiry = format.kind, number*format.millisecondsPerUnit
	return nil
}
