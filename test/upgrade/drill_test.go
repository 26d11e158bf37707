package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// verifyDrillOfRelease requires that newBinary can drive the servers of oldBinary, which every comparison of releases needs.
func verifyDrillOfRelease(t *testing.T, oldBinary, newBinary string) {
	const scenario = "{version: 1, cluster: {nodes: 3, partitions: 8}, load: {rate: 200, keys: 200}, steps: [{fill: {}}, {wait: healthy}]}"
	scenarioFile := filepath.Join(t.TempDir(), "scenario.yaml")
	require.NoError(t, os.WriteFile(scenarioFile, []byte(scenario), 0o600))
	output, err := exec.Command(newBinary, "drill", scenarioFile, "--tls", "--binary", oldBinary).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
