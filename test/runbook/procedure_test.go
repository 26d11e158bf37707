package runbook

import (
	"maps"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// commandPattern matches a salvor command at the start of a line, without its comment.
var commandPattern = regexp.MustCompile(`(?m)^ *(salvor [^#\n]*[^#\s])`)

// The procedures use systemd and cannot run here, so each of their salvor commands must be in the rehearsal of the same title.
func TestRehearsalsRunTheCommandsOfTheProcedures(t *testing.T) {
	procedures, rehearsals := readSections(t, "runbook.md"), readSections(t, "rehearsals.md")
	maps.Copy(procedures, readSections(t, "operations.md"))
	for title := range expectations {
		require.Contains(t, procedures, title)
		require.NotContains(t, procedures[title], "salvor local", title)
		for _, match := range commandPattern.FindAllStringSubmatch(procedures[title], -1) {
			require.Contains(t, rehearsals["Setup"]+rehearsals[title], match[1], title)
		}
	}
}
