package runbook

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```(\\w+)\n(.*?)^ *```$")
	exitCodePattern  = regexp.MustCompile(`(?m)^(.*\S) +# exit code (\d)$`)
	tokenPattern     = regexp.MustCompile(`(--partition \d+) --accept-loss TOKEN`)
	addressPattern   = regexp.MustCompile(`10\.\d+\.\d+\.\d+:\d+`)
	listItemPattern  = regexp.MustCompile(`(?m)^ +- `)
)

// readSections returns the text under each second-level heading of a page in docs.
func readSections(t *testing.T, fileName string) map[string]string {
	markdown, err := os.ReadFile("../../docs/" + fileName)
	require.NoError(t, err)
	sections := map[string]string{}
	for _, section := range strings.Split(string(markdown), "\n## ")[1:] {
		title, text, _ := strings.Cut(section, "\n")
		sections[title] = text
	}
	return sections
}

// convertToScript returns the commands of markdown, with what the reader does by hand: check a stated exit code,
// copy TOKEN from the loss report, and add the members of a YAML block to the cluster file.
func convertToScript(t *testing.T, markdown string) string {
	var script strings.Builder
	for _, match := range codeBlockPattern.FindAllStringSubmatch(markdown, -1) {
		language, code := match[1], match[2]
		if language == "yaml" {
			code = addressPattern.ReplaceAllStringFunc(code, func(string) string { return porttest.ReserveAddress(t) })
			fmt.Fprintf(&script, "sed -i '/name: m2,/r /dev/stdin' \"$SALVOR_CLUSTER\" <<'END'\n%sEND\n",
				listItemPattern.ReplaceAllString(code, "  - "))
			continue
		}
		require.Equal(t, "sh", language)
		code = exitCodePattern.ReplaceAllString(code, `exit_code=0; $1 || exit_code=$$?; test $$exit_code = $2`)
		script.WriteString(tokenPattern.ReplaceAllString(code, `$1 --accept-loss "$$(salvor diagnose $1 | awk 'END {print $$NF}')"`))
	}
	return script.String()
}
