package fault

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	childDirectoryVariable = "FAULT_TEST_CHILD_DIRECTORY"
	childFileSectors       = 200
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		runWriterChild(getDirectories(directory))
	}
	m.Run()
}

func encodeVersion(version uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, version), childFileSectors*vfs.SectorSize/8)
}

// runWriterChild stores increasing versions in two files until it is killed: one by overwriting, then one
// by renaming. It prints each version once it is durable in both.
func runWriterChild(process processDirectories) {
	layer, err := Open(process.data, process.state)
	mustSucceed(err)
	file, err := layer.FS().Open("overwritten")
	mustSucceed(err)
	content, err := vfs.ReadFile(layer.FS(), "overwritten")
	mustSucceed(err)
	for version := binary.LittleEndian.Uint64(content) + 1; ; version++ {
		content = encodeVersion(version)
		mustSucceed(writeAt(file, content, 0))
		mustSucceed(file.Sync())
		mustSucceed(vfs.WriteAtomic(layer.FS(), "renamed", content))
		fmt.Println(version)
	}
}

// killWriterChild kills a child once it has printed a version and had delayCount further system calls'
// time. It returns the last version printed.
func killWriterChild(t *testing.T, directory string, delayCount int) (version uint64) {
	child := exec.Command(os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childDirectoryVariable+"="+directory), os.Stderr
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	for range delayCount {
		os.Getppid()
	}
	require.NoError(t, child.Process.Kill())
	for hasLine := true; hasLine; hasLine = lines.Scan() {
		version, err = strconv.ParseUint(lines.Text(), 10, 64)
		require.NoError(t, err)
	}
	require.ErrorContains(t, child.Wait(), "killed")
	return version
}

func TestPowerCutAfterAKillLeavesWholeSyncedVersions(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	process := getDirectories(directory)
	data, err := vfs.NewOS(process.data)
	require.NoError(t, err)
	createDurable(t, data, "overwritten", encodeVersion(1))
	for round := range 60 {
		acknowledged := killWriterChild(t, directory, round*500)
		if round%3 == 0 {
			continue // The next child inherits the interrupted operation.
		}
		require.NoError(t, CutPower(process.data, process.state, PowerCut{}))
		for _, name := range []string{"overwritten", "renamed"} {
			content := readAll(t, data, name)
			isExpected := bytes.Equal(content, encodeVersion(acknowledged)) || bytes.Equal(content, encodeVersion(acknowledged+1))
			require.True(t, isExpected, "%s after version %d in round %d", name, acknowledged, round)
		}
		require.NoFileExists(t, process.data+"/renamed.tmp")
	}
}
