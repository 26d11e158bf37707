package archives

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

func TestRepairNamesOnlyTheStepsThatHelp(t *testing.T) {
	const prefix = "Only the cluster that has written the archive can repair it. While every partition is healthy, "
	for name, test := range map[string]struct {
		result   Verification
		expected string
	}{
		"intact":          {Verification{}, ""},
		"forked":          {Verification{Gaps: []Gap{{Cause: archive.ErrForked.Error()}}}, ""},
		"gap":             {Verification{Gaps: []Gap{{Cause: causeArchiveEnd}}}, prefix + "run `archive sync`."},
		"missing lineage": {Verification{Problems: []Problem{{}}}, prefix + "run `archive sync`."},
		"corrupt":         {Verification{Problems: []Problem{{IsRemovable: true}}}, prefix + "run `archive verify --remove-damaged` and then `archive sync`."},
		"removed":         {Verification{Problems: []Problem{{IsRemovable: true}}, ObjectsRemoved: 1}, prefix + "run `archive sync`."},
		"bad sector": {
			Verification{Problems: []Problem{{IsUnreadable: true}}},
			prefix + "run `salvor scrub`. Only if that reaches every node and leaves no block unrepairable, delete each file with a bad sector, " +
				"and run `archive verify --remove-damaged` and then `archive sync`.",
		},
	} {
		require.Equal(t, test.expected, test.result.DescribeRepair(), name)
	}
}
