package upgrade

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const expectationFile = "expected.json"

// expectation is what a cluster must show once all of its processes run.
type expectation struct {
	Replies replies
	// RepliesAfterApproval has the keys that change when the remaining loss reports are approved.
	RepliesAfterApproval replies
	// CommandReplies maps a RESP command, with spaces between its words, to its reply.
	CommandReplies replies
	DeadCount      int
	// Outputs maps a command line to JSON that its output contains for ever, and OutputsBeforeApproval until the approvals.
	Outputs, OutputsBeforeApproval map[string]any
}

// findMissing returns a description of the first part of the JSON value expected that actual lacks, or "". An object may
// have further fields, and an array further elements.
func findMissing(expected, actual any) string {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(expected)) {
			if missing := findMissing(expected[name], fields[name]); missing != "" {
				return name + ": " + missing
			}
		}
	case []any:
		elements, _ := actual.([]any)
		for _, element := range expected {
			if !slices.ContainsFunc(elements, func(candidate any) bool { return findMissing(element, candidate) == "" }) {
				encoded, _ := json.Marshal(element) // It was decoded from JSON.
				return fmt.Sprintf("none of %d elements contains %s", len(elements), encoded)
			}
		}
	default:
		if expected != actual {
			return fmt.Sprintf("expected %v, got %v", expected, actual)
		}
	}
	return ""
}

func (c *cluster) requireOutputs(outputs map[string]any) {
	c.t.Helper()
	for commandLine, expected := range outputs {
		c.waitUntil("the output of salvor "+commandLine+" contains the recorded one", func() string {
			var actual any
			_, output := c.runCommand(&actual, commandLine)
			if missing := findMissing(expected, actual); missing != "" {
				return missing + "; the output is " + output
			}
			return ""
		})
	}
}

func TestFindMissing(t *testing.T) {
	decodeJSON := func(text string) (value any) {
		require.NoError(t, json.Unmarshal([]byte(text), &value))
		return value
	}
	actual := decodeJSON(`{"seals": [{"epoch": 1, "rule": "seal"}, {"epoch": 2}], "leader": "m0"}`)
	require.Empty(t, findMissing(decodeJSON(`{"seals": [{"epoch": 2}, {"rule": "seal"}]}`), actual))
	for _, expected := range []string{`{"seals": [{"epoch": 2, "rule": "seal"}]}`, `{"leader": "m1"}`, `{"approvals": [{}]}`} {
		require.NotEmpty(t, findMissing(decodeJSON(expected), actual), expected)
	}
}
