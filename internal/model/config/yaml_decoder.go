package config

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Limits that bound the expansion of aliases.
const (
	maxValueCount = 1 << 20
	maxDepth      = 64
)

// decoder copies a syntax tree into Go values. The library's own decoder names no field in its errors, and
// silently reads 4.800 as the integer 4 and 010 as 8.
type decoder struct {
	fields     map[reflect.Type]*structFields
	valueCount int
}

// structFields lists the YAML names of a struct's fields, and their reflect indexes.
type structFields struct {
	names   []string
	indexes [][]int
}

func (f *structFields) addFields(structType reflect.Type, prefix []int) {
	for field := range structType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		index := slices.Concat(prefix, field.Index)
		if strings.Contains(options, "inline") {
			f.addFields(field.Type, index)
		} else if field.IsExported() && name != "-" {
			if name == "" {
				name = strings.ToLower(field.Name)
			}
			f.names, f.indexes = append(f.names, name), append(f.indexes, index)
		}
	}
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.Tag == "!!null" }

func newNodeError(node *yaml.Node, format string, arguments ...any) *fieldError {
	return &fieldError{line: node.Line, cause: fmt.Errorf(format, arguments...)}
}

func (d *decoder) decodeValue(node *yaml.Node, value reflect.Value, depth int) *fieldError {
	d.valueCount++
	if d.valueCount > maxValueCount || depth > maxDepth {
		return newNodeError(node, "the document exceeds %d values or %d levels", maxValueCount, maxDepth)
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if isNull(node) {
		return nil
	}
	if value.Kind() == reflect.Pointer {
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		return d.decodeValue(node, value.Elem(), depth)
	}
	var err error
	switch target := value.Addr().Interface().(type) {
	case yaml.Unmarshaler, *any:
		err = node.Decode(target)
	case encoding.TextUnmarshaler:
		if err = checkKind(node, yaml.ScalarNode); err == nil {
			err = target.UnmarshalText([]byte(node.Value))
		}
	default:
		switch value.Kind() {
		case reflect.Struct, reflect.Map:
			return d.decodeMapping(node, value, depth)
		case reflect.Slice:
			return d.decodeSequence(node, value, depth)
		default:
			err = decodeScalar(node, value)
		}
	}
	if err != nil {
		return &fieldError{line: node.Line, cause: err}
	}
	return nil
}

func (d *decoder) decodeSequence(node *yaml.Node, value reflect.Value, depth int) *fieldError {
	if err := checkKind(node, yaml.SequenceNode); err != nil {
		return &fieldError{line: node.Line, cause: err}
	}
	value.Set(reflect.MakeSlice(value.Type(), len(node.Content), len(node.Content)))
	for index, child := range node.Content {
		if err := d.decodeValue(child, value.Index(index), depth+1); err != nil {
			return err.addPrefix(formatIndex(index))
		}
	}
	return nil
}

func (d *decoder) decodeMapping(node *yaml.Node, value reflect.Value, depth int) *fieldError {
	if err := checkKind(node, yaml.MappingNode); err != nil {
		return &fieldError{line: node.Line, cause: err}
	}
	decodeEntry := d.decodeField
	if value.Kind() == reflect.Map {
		decodeEntry = d.decodeMapEntry
	}
	lines := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0]
		if line, isRepeated := lines[key.Value]; isRepeated {
			return newNodeError(key, "field %q is already set on line %d", key.Value, line)
		}
		lines[key.Value] = key.Line
		if err := decodeEntry(key, pair[1], value, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeField(key, node *yaml.Node, parent reflect.Value, depth int) *fieldError {
	fields := d.fields[parent.Type()]
	if fields == nil {
		fields = &structFields{}
		fields.addFields(parent.Type(), nil)
		d.fields[parent.Type()] = fields
	}
	index := slices.Index(fields.names, key.Value)
	if index < 0 {
		return newNodeError(key, "unknown field %q; expected one of %s", key.Value, strings.Join(fields.names, ", "))
	}
	if err := d.decodeValue(node, parent.FieldByIndex(fields.indexes[index]), depth); err != nil {
		return err.addPrefix(key.Value)
	}
	return nil
}

func (d *decoder) decodeMapEntry(key, node *yaml.Node, parent reflect.Value, depth int) *fieldError {
	mapKey, element := reflect.New(parent.Type().Key()).Elem(), reflect.New(parent.Type().Elem()).Elem()
	if err := d.decodeValue(key, mapKey, depth); err != nil {
		return err
	}
	if err := d.decodeValue(node, element, depth); err != nil {
		return err.addPrefix(key.Value)
	}
	if parent.IsNil() {
		parent.Set(reflect.MakeMap(parent.Type()))
	}
	parent.SetMapIndex(mapKey, element)
	return nil
}

func decodeScalar(node *yaml.Node, value reflect.Value) error {
	if err := checkKind(node, yaml.ScalarNode); err != nil {
		return err
	}
	switch {
	case value.Kind() == reflect.String:
		value.SetString(node.Value)
	case value.Type() == reflect.TypeFor[time.Duration]():
		duration, err := time.ParseDuration(node.Value)
		if err != nil {
			return fmt.Errorf("expected a duration such as 500ms, 30s or 5m, found %q", node.Value)
		}
		value.SetInt(int64(duration))
	case value.CanInt():
		number, err := strconv.ParseInt(node.Value, 10, value.Type().Bits())
		if err != nil {
			return fmt.Errorf("expected a decimal integer without separators, found %q", node.Value)
		}
		value.SetInt(number)
	case value.CanUint():
		number, err := strconv.ParseUint(node.Value, 10, value.Type().Bits())
		if err != nil {
			return fmt.Errorf("expected a non-negative decimal integer without separators, found %q", node.Value)
		}
		value.SetUint(number)
	case node.Decode(value.Addr().Interface()) != nil:
		return fmt.Errorf("expected a value of type %s, found %q", value.Kind(), node.Value)
	}
	return nil
}

var kindNames = map[yaml.Kind]string{
	yaml.ScalarNode:   "a scalar",
	yaml.SequenceNode: "a list",
	yaml.MappingNode:  "a mapping",
}

func checkKind(node *yaml.Node, expected yaml.Kind) error {
	if node.Kind != expected {
		return fmt.Errorf("expected %s, found %s", kindNames[expected], kindNames[node.Kind])
	}
	return nil
}
