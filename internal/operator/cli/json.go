package cli

import (
	"encoding/json"
	"io"
	"reflect"
	"strings"
)

// writeJSON writes document as one line, in which an empty list is [] and never null.
func writeJSON(output io.Writer, document any) error {
	replaceNilSlices(reflect.ValueOf(&document).Elem())
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

// replaceNilSlices replaces each nil slice that is reachable from value with an empty one.
func replaceNilSlices(value reflect.Value) {
	replaceInCopy := func(original reflect.Value) reflect.Value {
		settable := reflect.New(original.Type()).Elem()
		settable.Set(original)
		replaceNilSlices(settable)
		return settable
	}
	switch value.Kind() {
	case reflect.Pointer:
		replaceNilSlices(value.Elem())
	case reflect.Interface:
		if !value.IsNil() {
			value.Set(replaceInCopy(value.Elem()))
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			value.SetMapIndex(key, replaceInCopy(element))
		}
	case reflect.Struct:
		for index := range value.NumField() {
			field := value.Field(index)
			isOmitted := field.Kind() == reflect.Slice && field.IsNil() &&
				strings.Contains(value.Type().Field(index).Tag.Get("json"), ",omitzero")
			if field.CanSet() && !isOmitted {
				replaceNilSlices(field)
			}
		}
	case reflect.Slice:
		if value.IsNil() {
			value.Set(reflect.MakeSlice(value.Type(), 0, 0))
		} else if value.Type().Elem().Kind() != reflect.Uint8 {
			for index := range value.Len() {
				replaceNilSlices(value.Index(index))
			}
		}
	}
}
