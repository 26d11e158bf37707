package upgrade

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

var generatedCommit = flag.String("generate", "", "write the golden directories of this released commit")

// dataPathPattern matches what a deployment has on its disks. The marker belongs to the fault layer.
var dataPathPattern = regexp.MustCompile(`^(cluster\.yaml|expected\.json|` + objectStoreDirectory + `(/.*)?|\w+/data(/(identity|log|tables|quarantine|raft|metadata|scrub)(/.*)?)?)$`)

// generator brings a local cluster of the released binary into one state, and tracks what it must show afterwards.
type generator struct {
	*cluster
	expectation
}

func TestGenerateGoldenDirectories(t *testing.T) {
	if *generatedCommit == "" {
		t.Skip("needs -generate")
	}
	binary := buildBinary(t, extractRelease(t, *generatedCommit))
	require.NoError(t, os.MkdirAll(filepath.Join("testdata", *generatedCommit), 0o755))
	for _, golden := range listGoldenDirectories(*generatedCommit) {
		t.Run(golden.name, func(t *testing.T) {
			t.Parallel()
			archive := generateArchive(t, binary, golden)
			c, restartProcesses := startGoldenDirectory(t, binary, golden, archive)
			c.verifyGoldenDirectory(restartProcesses, false)
			require.NoError(t, os.WriteFile(golden.getArchivePath(*generatedCommit), archive, 0o644))
		})
	}
}

func generateArchive(t *testing.T, binary string, golden goldenDirectory) []byte {
	g := &generator{
		&cluster{t: t, binary: binary, directory: t.TempDir()},
		expectation{Replies: replies{}, Outputs: map[string]any{}, OutputsBeforeApproval: map[string]any{}},
	}
	if *generatedCommit == lastRelease && !golden.hasSlotHash {
		golden.flags += " --key-hash crc32"
	}
	g.requireSuccess(nil, "local up --racks 3 --partitions %d --set isolation_timeout=5s %s", partitionCount, golden.flags)
	localtest.PrintLogsOnFailure(t, g.directory)
	defer g.runCommand(nil, "local down")
	// The members store addresses. On 127.0.0.1, an upgraded cluster would dial ports that another program may have.
	g.requireSuccess(nil, "local down")
	g.requireSuccess(nil, "local wipe all")
	g.writeClusterFile(strings.ReplaceAll(g.readClusterFile(), "127.0.0.1", goldenHost))
	g.requireSuccess(nil, "local start all")
	if *generatedCommit != firstRelease {
		g.requireSuccess(nil, "bootstrap")
	}
	g.waitForHealthyCount(partitionCount)

	g.writeKeys(generateValues(keyPrefix, keyCount, 1, "first"))
	g.writeKeys(replies{"binary\x00\r\n key": "binary\x00\r\n value", "empty value": "", "large value": strings.Repeat("large ", 20_000)})
	golden.generate(g)
	g.requireSuccess(nil, "local down")

	for _, pattern := range golden.requiredFiles {
		require.NotEmpty(t, g.findFiles(pattern), "files that match %s", pattern)
	}
	content, err := json.MarshalIndent(g.expectation, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(g.directory, expectationFile), content, 0o600))
	return packArchive(t, g.directory, func(path string) bool {
		if golden.isLocalCluster {
			isProcessLog, _ := filepath.Match("*/log", path)
			return !isProcessLog
		}
		return dataPathPattern.MatchString(path)
	})
}

func (g *generator) findFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(g.directory, pattern))
	require.NoError(g.t, err)
	return paths
}

func (g *generator) waitForFile(pattern string, step func()) {
	g.waitUntil("a file matches "+pattern, func() string {
		if len(g.findFiles(pattern)) > 0 {
			return ""
		}
		step()
		return "none does"
	})
}

func (g *generator) writeKeys(values replies) {
	g.cluster.writeKeys(values)
	maps.Copy(g.Replies, values)
}

// changeKeys overwrites each step-th key, and deletes a fifth of those.
func (g *generator) changeKeys(step int, version string) {
	g.writeKeys(generateValues(keyPrefix, keyCount, step, version))
	g.writeKeys(generateValues(keyPrefix, keyCount, 5*step, "").replaceAll(absentReply))
}

// recordOutputs records the history of each partition, and the quarantine.
func (g *generator) recordOutputs() {
	commandLines := []string{"quarantine list", "quarantine export"}
	for partition := range partitionCount {
		commandLines = append(commandLines, fmt.Sprint("history --partition ", partition))
	}
	for _, commandLine := range commandLines {
		var output map[string]any
		exitCode, text := g.runCommand(&output, commandLine)
		unreachable, _ := output["unreachable"].([]any)
		require.True(g.t, exitCode == 0 || len(unreachable) > 0, "salvor %s: %.1500s", commandLine, text)
		delete(output, "unreachable")
		delete(output, "error")
		g.Outputs[commandLine] = output
	}
}

// recordLossReport records the verdict of a partition, and the named fields of its loss report.
func (g *generator) recordLossReport(partition int, fields ...string) {
	var output struct{ Partitions []map[string]any }
	commandLine := fmt.Sprint("diagnose --partition ", partition)
	g.runCommand(&output, commandLine)
	require.Len(g.t, output.Partitions, 1)
	loss := output.Partitions[0]["loss"].(map[string]any)
	maps.DeleteFunc(loss, func(name string, _ any) bool { return !slices.Contains(fields, name) })
	g.OutputsBeforeApproval[commandLine] = map[string]any{
		"partitions": []any{map[string]any{"verdict": output.Partitions[0]["verdict"], "loss": loss}},
	}
}

func formatApproval(diagnosed partitionOutput) string {
	return fmt.Sprint("recover --partition ", diagnosed.ID, " --accept-loss ", diagnosed.Loss.Token)
}

// approveLoss approves the report of a partition. An approval stores the host name, so it runs in its own namespace.
func (g *generator) approveLoss(partition int) {
	g.waitUntil(fmt.Sprint("the loss of partition ", partition, " is approved"), func() string {
		diagnosed := g.getPartitions(fmt.Sprint("diagnose --partition ", partition))
		if len(diagnosed) != 1 || diagnosed[0].Loss == nil {
			return "it has no loss report"
		}
		approval := g.newCommand(strings.Fields(formatApproval(diagnosed[0]))...)
		command := exec.Command("unshare", slices.Concat(
			[]string{"--uts", "--map-root-user", "sh", "-c", `hostname operator.example && exec "$@"`, "sh"}, approval.Args)...)
		command.Env = approval.Env
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Sprintf("%v: %s", err, output)
		}
		return ""
	})
}

// endNodes applies a local command to nodes, and waits until no partition has one of them as a replica.
func (g *generator) endNodes(localCommand string, nodes ...string) {
	g.requireSuccess(nil, "local %s %s", localCommand, strings.Join(nodes, " "))
	g.waitUntil(fmt.Sprint(nodes, " are down"), func() string {
		var status struct {
			Nodes []struct {
				Name  string
				Alive bool
			}
		}
		_, output := g.runCommand(&status, "status")
		for _, node := range status.Nodes {
			if node.Alive && slices.Contains(nodes, node.Name) {
				return output
			}
		}
		return ""
	})
}
