package bulk

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// appendJSONBytes appends a JSON string, or an object with the Base64 of data that is not UTF-8.
func appendJSONBytes(buffer, data []byte) []byte {
	if !slices.ContainsFunc(data, func(character byte) bool {
		return character < ' ' || character > '~' || character == '"' || character == '\\'
	}) {
		return append(append(append(buffer, '"'), data...), '"')
	} else if !utf8.Valid(data) {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `{"base64":"`...), data), `"}`...)
	}
	quoted, _ := json.Marshal(string(data)) // Every string has an encoding.
	return append(buffer, quoted...)
}

func appendJSONRecord(buffer []byte, r *record) []byte {
	buffer = append(append(append(appendJSONBytes(append(buffer, `{"key":`...), r.key), `,"type":"`...), r.valueType.String()...), `","value":`...)
	if r.valueType == model.TypeString {
		buffer = appendJSONBytes(buffer, r.items[0])
	} else {
		separator := byte('[')
		for element := range slices.Chunk(r.items, command.GetItemStride(r.valueType)) {
			buffer, separator = appendJSONElement(append(buffer, separator), r.valueType, element), ','
		}
		buffer = append(buffer, ']')
	}
	if r.expiresAt != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"expires_at_ms":`...), int64(r.expiresAt), 10)
	}
	if r.head != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"head":`...), r.head, 10)
	}
	if r.partIndex != 0 || r.hasMore {
		buffer = fmt.Appendf(buffer, `,"part":%d,"more":%t`, r.partIndex, r.hasMore)
	}
	return append(buffer, "}\n"...)
}

func appendJSONElement(buffer []byte, valueType model.ValueType, element [][]byte) []byte {
	if len(element) == 1 {
		return appendJSONBytes(buffer, element[0])
	}
	buffer = append(appendJSONBytes(append(buffer, '['), element[0]), ',')
	if valueType == model.TypeSortedSet && json.Valid(element[1]) {
		return append(append(buffer, element[1]...), ']')
	}
	return append(appendJSONBytes(buffer, element[1]), ']')
}

// parseJSONBytes takes valid JSON. A number stands for its text.
func parseJSONBytes(encoded json.RawMessage) ([]byte, error) {
	switch first := encoded[0]; {
	case first == '-' || '0' <= first && first <= '9':
		return encoded, nil
	case first == '"' && bytes.IndexByte(encoded, '\\') < 0:
		return encoded[1 : len(encoded)-1], nil
	case first == '"':
		var text string
		err := json.Unmarshal(encoded, &text)
		return []byte(text), err
	}
	var object map[string]*string
	if json.Unmarshal(encoded, &object) != nil || len(object) != 1 || object["base64"] == nil {
		return nil, fmt.Errorf(`expected a string, a number or {"base64": "..."}, found %.40q`, string(encoded))
	}
	return base64.StdEncoding.DecodeString(*object["base64"])
}

// parseJSONItems fills r.items. A hash and a sorted set are an object, or an array of pairs.
func parseJSONItems(encoded json.RawMessage, r *record) error {
	var items []json.RawMessage
	switch hasPairs := command.GetItemStride(r.valueType) == 2; {
	case r.valueType == model.TypeString:
		items = []json.RawMessage{encoded}
	case !hasPairs:
		if json.Unmarshal(encoded, &items) != nil {
			return fmt.Errorf("expected an array for a %s", r.valueType)
		}
	case encoded[0] == '{':
		var object map[string]json.RawMessage
		_ = json.Unmarshal(encoded, &object) // It is a valid object.
		for _, name := range slices.Sorted(maps.Keys(object)) {
			items = append(items, appendJSONBytes(nil, []byte(name)), object[name])
		}
	default:
		var pairs [][]json.RawMessage
		if json.Unmarshal(encoded, &pairs) != nil || slices.ContainsFunc(pairs, func(pair []json.RawMessage) bool { return len(pair) != 2 }) {
			return fmt.Errorf("expected an object or an array of pairs for a %s", r.valueType)
		}
		items = slices.Concat(pairs...)
	}
	for _, item := range items {
		data, err := parseJSONBytes(item)
		if err != nil {
			return err
		}
		r.items = append(r.items, data)
	}
	return nil
}

// hasLoneSurrogate reports whether valid JSON has the escape of half a character, which a decoder would replace silently.
func hasLoneSurrogate(text []byte) bool {
	const escapeSize = len(`\u0000`)
	parseEscape := func(escape []byte) rune {
		if !bytes.HasPrefix(escape, []byte(`\u`)) {
			return 0
		}
		code, _ := strconv.ParseUint(string(escape[2:escapeSize]), 16, 16)
		return rune(code)
	}
	for index := bytes.IndexByte(text, '\\'); index >= 0; index = bytes.IndexByte(text, '\\') {
		if first := parseEscape(text[index:]); !utf16.IsSurrogate(first) {
			text = text[index+2:]
		} else if text = text[index+escapeSize:]; utf16.DecodeRune(first, parseEscape(text)) == utf8.RuneError {
			return true
		} else {
			text = text[escapeSize:]
		}
	}
	return false
}

// splitJSONFields refuses a repeated field, which json.Unmarshal would accept.
func splitJSONFields(line []byte) (map[string]json.RawMessage, error) {
	decoder, fields := json.NewDecoder(bytes.NewReader(line)), map[string]json.RawMessage{}
	if token, err := decoder.Token(); token != json.Delim('{') {
		return nil, cmp.Or(err, errors.New("found another value"))
	}
	for decoder.More() {
		var encoded json.RawMessage
		token, err := decoder.Token()
		name, _ := token.(string)
		if err = cmp.Or(err, decoder.Decode(&encoded)); err != nil {
			return nil, err
		} else if fields[name] != nil {
			return nil, fmt.Errorf("field %.40q is repeated", name)
		}
		fields[name] = encoded
	}
	if token, _ := decoder.Token(); token != json.Delim('}') {
		return nil, errors.New("it has no closing brace")
	} else if len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0 {
		return nil, errors.New("further text follows it")
	}
	return fields, nil
}

// minJSONExpiry is in March 1973. As a Unix time in seconds it is in the year 5138, and as a time to live it exceeds three years.
const minJSONExpiry = 100_000_000_000

// parseJSONExpiry accepts any JSON number, since many tools write a time as a float. It rounds a fraction up.
func parseJSONExpiry(encoded []byte) (model.ClusterTime, error) {
	var exact int64
	if json.Unmarshal(encoded, &exact) == nil {
		return model.ClusterTime(exact), nil
	}
	var rounded float64
	if json.Unmarshal(encoded, &rounded) != nil || math.Abs(rounded) >= math.MaxInt64 {
		return 0, fmt.Errorf("expected a Unix time in milliseconds, found %.40q", encoded)
	}
	return model.ClusterTime(math.Ceil(rounded)), nil
}

// checkExpiryUnit refuses an expiry with which a key would silently count as expired, because it has another unit.
func checkExpiryUnit(expiresAt model.ClusterTime) error {
	if 0 < expiresAt && expiresAt < minJSONExpiry {
		return fmt.Errorf(`field "expires_at_ms": %d is before 1973, so it is probably in seconds, or a time to live; expected a Unix time in milliseconds`, expiresAt)
	}
	return nil
}

// parseJSONRecord parses one line. It reuses r.items.
func parseJSONRecord(line []byte, r *record) error {
	*r = record{valueType: model.TypeString, items: r.items[:0]}
	fields, err := splitJSONFields(line)
	if err != nil {
		return fmt.Errorf("expected one JSON object on each line: %w", err)
	}
	if !utf8.Valid(line) || hasLoneSurrogate(line) {
		return errors.New(`the line is not valid UTF-8; write binary data as {"base64": "..."}`)
	}
	for name, encoded := range fields {
		switch name {
		case "key":
			r.key, err = parseJSONBytes(encoded)
		case "type":
			typeName := r.valueType.String()
			if err = json.Unmarshal(encoded, &typeName); err != nil || model.ParseValueType(typeName) == model.TypeNone {
				err = fmt.Errorf("expected string, hash, list, set or zset, found %.40q", string(encoded))
			}
			r.valueType = model.ParseValueType(typeName)
		case "value":
		case "expires_at_ms":
			r.expiresAt, err = parseJSONExpiry(encoded)
		case "head":
			err = json.Unmarshal(encoded, &r.head)
		case "part":
			err = json.Unmarshal(encoded, &r.partIndex)
		case "more":
			err = json.Unmarshal(encoded, &r.hasMore)
		default:
			err = errors.New("expected only key, type, value, expires_at_ms, head, part and more")
		}
		if err != nil {
			return fmt.Errorf("field %.40q: %w", name, err)
		}
	}
	for _, name := range []string{"key", "value"} {
		if fields[name] == nil {
			return fmt.Errorf("field %q is missing", name)
		}
	}
	if err := parseJSONItems(fields["value"], r); err != nil {
		return fmt.Errorf(`field "value" of type %s: %w`, r.valueType, err)
	}
	return nil
}
