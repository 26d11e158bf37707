package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const maxFileSize = 16 << 20

// ReadFile returns the content of a YAML file, which has at most 16 MiB.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("%s: a YAML file is limited to %s", path, ByteSize(maxFileSize))
	}
	return data, err
}

// DecodeYAML strictly decodes one YAML document into target, which is a pointer. An unknown or repeated
// field is an error, and a field that is omitted or null keeps its value. Errors have the form
// "FILE:LINE: FIELD: cause". Struct fields take `yaml` tags. A type may implement
// encoding.TextUnmarshaler, or the Unmarshaler of go.yaml.in/yaml/v3.
func DecodeYAML(fileName string, data []byte, target any) error {
	root, err := parseDocument(fileName, data)
	if err != nil {
		return err
	}
	decoder := decoder{fields: map[reflect.Type]*structFields{}}
	if err := decoder.decodeValue(root, reflect.ValueOf(target).Elem(), 0); err != nil {
		return fmt.Errorf("%s:%d: %w", fileName, err.line, err)
	}
	return nil
}

// LocateError gives cause the form of DecodeYAML's errors. Each element of path, a field name or a list index,
// leads to the invalid value in data. The field that a cause from Cluster.Validate names extends the path.
func LocateError(fileName string, data []byte, cause error, path ...any) error {
	root, err := parseDocument(fileName, data)
	if err != nil {
		return err
	}
	located := &fieldError{cause: cause}
	if inner, ok := errors.AsType[*fieldError](cause); ok {
		*located = *inner
	}
	for _, element := range slices.Backward(path) {
		if index, isIndex := element.(int); isIndex {
			element = formatIndex(index)
		}
		located = located.addPrefix(fmt.Sprint(element))
	}
	return fmt.Errorf("%s:%d: %w", fileName, findLine(root, located.path), located)
}

// fieldError is an invalid value. Each element of path is a field name or an index in brackets.
type fieldError struct {
	path  []string
	line  int
	cause error
}

func (e *fieldError) Error() string {
	if len(e.path) == 0 {
		return e.cause.Error()
	}
	return strings.ReplaceAll(strings.Join(e.path, "."), ".[", "[") + ": " + e.cause.Error()
}

// addPrefix prepends an element to the path.
func (e *fieldError) addPrefix(element string) *fieldError {
	e.path = slices.Insert(e.path, 0, element)
	return e
}

func formatIndex(index int) string { return "[" + strconv.Itoa(index) + "]" }

// findLine returns the line of the value at path, or of its nearest ancestor in the document.
func findLine(node *yaml.Node, path []string) int {
	if len(path) == 0 {
		return node.Line
	}
	for index, child := range node.Content {
		switch {
		case node.Kind == yaml.SequenceNode && formatIndex(index) == path[0]:
			return findLine(child, path[1:])
		case node.Kind == yaml.MappingNode && index%2 == 0 && child.Value == path[0]:
			return findLine(node.Content[index+1], path[1:])
		}
	}
	return node.Line
}

func parseDocument(fileName string, data []byte) (*yaml.Node, error) {
	parser := yaml.NewDecoder(bytes.NewReader(data))
	var root *yaml.Node
	for {
		var document yaml.Node
		switch err := parser.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, fmt.Errorf("%s: the file holds no YAML document", fileName)
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil && bytes.ContainsAny(data, "\t\u00a0"):
			return nil, fmt.Errorf("%s: invalid syntax: %w; replace tabs and non-breaking spaces with spaces", fileName, err)
		case err != nil:
			return nil, fmt.Errorf("%s: invalid syntax: %w", fileName, err)
		case isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("%s:%d: expected one YAML document, found a second", fileName, document.Line)
		default:
			root = document.Content[0]
		}
	}
}
