package mutation

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var whitespace = regexp.MustCompile(`\s+`)

// sourceTree maps the path of each Go file, relative to sourceRoot, to its content.
type sourceTree map[string]string

// span is the byte range [start, end) of a file.
type span struct {
	file       string
	start, end int
}

func readSourceTree() (sourceTree, error) {
	tree := sourceTree{}
	for _, directory := range []string{".", "../test"} {
		root := os.DirFS(path.Join(sourceRoot, directory))
		err := fs.WalkDir(root, ".", func(file string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(file) != ".go" {
				return err
			}
			content, err := fs.ReadFile(root, file)
			tree[path.Join(directory, file)] = string(content)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return tree, nil
}

// findText returns the only occurrence of text in the narrowest scope that has any: hintFile, its directory tree, or all
// files. Test files count only as hintFile.
func (s sourceTree) findText(text, hintFile string) (span, error) {
	words := strings.Fields(text)
	if len(words) == 0 {
		return span{}, fmt.Errorf("text %q is blank", text)
	}
	if content := s[hintFile]; strings.Count(content, text) == 1 {
		start := strings.Index(content, text)
		return span{hintFile, start, start + len(text)}, nil
	}
	// Indentation and alignment change when code moves.
	pattern := regexp.MustCompile(whitespace.ReplaceAllLiteralString(regexp.QuoteMeta(text), `\s+`))
	longestWord := slices.MaxFunc(words, func(a, b string) int { return len(a) - len(b) })
	for _, prefix := range []string{hintFile, path.Dir(hintFile) + "/", ""} {
		var matches []span
		for file, content := range s {
			isInScope := strings.HasPrefix(file, prefix) && (file == hintFile || !strings.HasSuffix(file, "_test.go"))
			if isInScope && strings.Contains(content, longestWord) {
				for _, match := range pattern.FindAllStringIndex(content, -1) {
					matches = append(matches, span{file, match[0], match[1]})
				}
			}
		}
		if len(matches) == 1 {
			return matches[0], nil
		} else if len(matches) > 1 {
			return span{}, fmt.Errorf("text %q is ambiguous; extend it or set the row's file: %v", text, matches)
		}
	}
	return span{}, fmt.Errorf("no source file contains %q", text)
}

// findTestPackage returns hintPackage if it declares testName, and otherwise the only package that does.
func (s sourceTree) findTestPackage(testName, hintPackage string) (string, error) {
	declaration := "\nfunc " + testName + "(t *testing.T)"
	var packages []string
	for file, content := range s {
		if strings.HasSuffix(file, "_test.go") && strings.Contains(content, declaration) {
			if path.Dir(file) == hintPackage {
				return hintPackage, nil
			}
			packages = append(packages, path.Dir(file))
		}
	}
	if len(packages) != 1 {
		return "", fmt.Errorf("expected one package that declares %q, found %q", testName, packages)
	}
	return packages[0], nil
}

func TestRowFollowsMovedCode(t *testing.T) {
	tree := sourceTree{
		"a/old.go":       "return shared",
		"a/sub/moved.go": "\t\tif stale {\n\t\t\treturn shared\n",
		"b/other.go":     "if stale { fence() }",
		"b/b_test.go":    "\nfunc TestFence(t *testing.T) { fence() }",
	}
	for text, expected := range map[string]span{
		"return shared":        {"a/old.go", 0, 13},
		"if stale":             {"a/sub/moved.go", 2, 10},
		"if stale {\n\treturn": {"a/sub/moved.go", 2, 22},
		"fence()":              {"b/other.go", 11, 18},
	} {
		actual, err := tree.findText(text, "a/old.go")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err := tree.findText("if stale", "")
	require.ErrorContains(t, err, "ambiguous")
	_, err = tree.findText("if fresh", "a/old.go")
	require.ErrorContains(t, err, "no source file")

	packageName, err := tree.findTestPackage("TestFence", "a")
	require.NoError(t, err)
	require.Equal(t, "b", packageName)
}
