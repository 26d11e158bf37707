package quarantine

import (
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	purgedPath          = directory + "/purged"
	purgedFormatVersion = 1
)

// WritePurged durably replaces the names of the deleted items that a replay of the log could produce again.
func WritePurged(fileSystem vfs.FS, names []string) error {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	return vfs.WriteMirrored(fileSystem, purgedPath, append([]byte{purgedFormatVersion}, strings.Join(names, "\n")...))
}

// ReadPurged returns the names of the last WritePurged.
func ReadPurged(fileSystem vfs.FS) ([]string, error) {
	content, _, err := vfs.ReadMirrored(fileSystem, purgedPath)
	if err != nil {
		return nil, err
	}
	if len(content) == 0 || content[0] != purgedFormatVersion {
		return nil, fmt.Errorf("%s does not have format version %d", purgedPath, purgedFormatVersion)
	}
	return strings.Fields(string(content[1:])), nil
}
