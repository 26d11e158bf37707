// Package releaseformat compares messages and stored structures with those that the last release, e2314da2, can decode.
package releaseformat

import (
	_ "embed"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// Version is the highest cluster version of the last release.
const Version = 5

// layoutText is the result of DescribeTypes in the source of the last release. It changes only with a release.
//
//go:embed layouts.txt
var layoutText string

// getLayouts maps the name of each released struct to the descriptions of its fields.
var getLayouts = sync.OnceValue(func() map[string][]string {
	layouts := make(map[string][]string)
	for line := range strings.Lines(layoutText) {
		words := strings.Fields(line)
		layouts[words[0]] = words[1:]
	}
	return layouts
})

func listEncodedFields(structType reflect.Type) []reflect.StructField {
	return slices.DeleteFunc(slices.Collect(structType.Fields()), func(field reflect.StructField) bool {
		return !field.IsExported() || field.Tag.Get("msg") == "-"
	})
}

// describeType returns what decides the encoding of a type, and adds the fields of each struct in it to layouts.
func describeType(described reflect.Type, layouts map[string][]string) string {
	switch described.Kind() {
	case reflect.Pointer:
		return "*" + describeType(described.Elem(), layouts)
	case reflect.Slice:
		return "[]" + describeType(described.Elem(), layouts)
	case reflect.Array:
		return fmt.Sprintf("[%d]%s", described.Len(), describeType(described.Elem(), layouts))
	case reflect.Struct:
		name := described.String()
		if _, isKnown := layouts[name]; !isKnown {
			layouts[name] = nil
			for _, field := range listEncodedFields(described) {
				description := field.Name + ":" + describeType(field.Type, layouts)
				layouts[name] = append(layouts[name], description)
			}
		}
		return name
	default:
		return described.Kind().String()
	}
}

// DescribeTypes maps the name of each struct in roots, at any depth, to the descriptions of its fields.
func DescribeTypes(roots ...reflect.Type) map[string][]string {
	layouts := make(map[string][]string)
	for _, root := range roots {
		describeType(root, layouts)
	}
	return layouts
}

// CheckTypes returns an error unless each released struct in roots still starts with its released fields.
func CheckTypes(roots ...reflect.Type) (err error) {
	for name, fields := range DescribeTypes(roots...) {
		if released := getLayouts()[name]; !slices.Equal(released, fields[:min(len(fields), len(released))]) {
			err = errors.Join(err, fmt.Errorf("%s has the fields %v, which do not start with the released %v", name, fields, released))
		}
	}
	return err
}

// CheckValue returns an error if value has a struct that the last release lacks, or such a field that is not empty.
func CheckValue(value any) error { return checkValue(reflect.ValueOf(value)) }

func checkValue(value reflect.Value) error {
	switch value.Kind() {
	case reflect.Pointer:
		return checkValue(value.Elem())
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			return nil
		}
		for index := range value.Len() {
			if err := checkValue(value.Index(index)); err != nil {
				return err
			}
		}
	case reflect.Struct:
		return checkStruct(value)
	default:
	}
	return nil
}

func checkStruct(value reflect.Value) error {
	released, isReleased := getLayouts()[value.Type().String()]
	if !isReleased {
		return fmt.Errorf("the last release has no %v", value.Type())
	}
	for index, field := range listEncodedFields(value.Type()) {
		content := value.FieldByIndex(field.Index)
		if index < len(released) {
			if err := checkValue(content); err != nil {
				return err
			}
		} else if !isEmpty(content) {
			return fmt.Errorf("the last release has no %v.%s, which is %v", value.Type(), field.Name, content)
		}
	}
	return nil
}

// isEmpty reports whether the encoding of value is that of the zero value.
func isEmpty(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.Slice:
		return value.Len() == 0
	case reflect.Struct:
		return !slices.ContainsFunc(listEncodedFields(value.Type()), func(field reflect.StructField) bool {
			return !isEmpty(value.FieldByIndex(field.Index))
		})
	default:
		return value.IsZero()
	}
}
