package runbook

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// buildNextProgram returns the path of a salvor that also supports the next cluster version.
func buildNextProgram(t *testing.T) string {
	directory := t.TempDir()
	sourcePath, err := filepath.Abs("../../internal/model/version.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	source = regexp.MustCompile(`(MaxClusterVersion ClusterVersion = \d+)`).ReplaceAll(source, []byte("$1 + 1"))
	editedPath, overlayPath := filepath.Join(directory, "version.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: editedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(editedPath, source, 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	programPath := filepath.Join(directory, "salvor-next")
	command := exec.Command("go", "build", "-overlay", overlayPath, "-o", programPath, "../../cmd/salvor")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return programPath
}

const rollingUpgradeScript = `
restart_with() {
  for name in "${@:2}"; do
    [[ $name = m* ]] || salvor drain $name
    stop_processes $name
    "$1" local start --dir rehearsal $name
    until salvor status --json | grep -qE "\"name\":\"$name\",[^}]*\"max_cluster_version\":$(test "$1" = salvor && echo $old || echo $new)"
    do sleep 0.1; done
  done
}
salvor local up --dir rehearsal --tls --nodes 4 --racks 4 --partitions 16
salvor upgrade finalize
salvor load ` + longTimeoutFlag + `--duration 0 --rate 200 --history history.jsonl --json >load.json 2>load.log &
until grep operations/s load.log; do sleep 0.2; done

restart_with "$next" m0 n0 n1
salvor status
salvor upgrade finalize && exit 1
restart_with salvor n0 m0
restart_with "$next" m0 m1 m2 n0 n1 n2 n3
salvor upgrade finalize
wait_for_status ' 0 degraded, 0 read-only, 0 dead'
kill -INT $! && wait $!

for name in n0 m0; do
  stop_processes $name
  start_processes $name
  until show_log $name | grep "the cluster has version $new"; do sleep 0.1; done
done
`

// verifyRollingUpgrade upgrades under load, rolls back before the finalization, and is refused that afterwards.
func verifyRollingUpgrade(t *testing.T, setup string) {
	directory, oldVersion, newVersion := createRehearsalDirectory(t), model.MaxClusterVersion, model.MaxClusterVersion+1
	variables := fmt.Sprintf("next=%q old=%d new=%d\n", buildNextProgram(t), oldVersion, newVersion)
	output := runScript(t, directory, setup+variables+rollingUpgradeScript+checkHistory)
	require.Contains(t, output, "no process supports a higher one")
	require.Contains(t, output, fmt.Sprintf("to %d: m0 n0 n1", newVersion))
	require.Contains(t, output, fmt.Sprintf("start a program that supports version %d on m1, m2, n2, n3", newVersion))
	require.Contains(t, output, fmt.Sprintf("Raised the cluster version from %d to %d", oldVersion, newVersion))
	requireNoLoadError(t, filepath.Join(directory, "load.json"))
}
