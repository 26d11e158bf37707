package vfs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// test/kernel has the same cases on Linux.
func TestIncident63DirectReadsCountOnlyWhereTheyReachTheDevice(t *testing.T) {
	const extentsFlag, journalDataFlag = 0x80000, 0x4000
	for name, test := range map[string]struct {
		properties fileProperties
		expected   directSupport
	}{
		"ext4":                       {fileProperties{isAlignmentReported: true, alignment: 512}, directHonored},
		"ext4 with data=journal":     {fileProperties{isAlignmentReported: true}, directIgnored},
		"ext4 before Linux 6.1":      {fileProperties{inodeFlags: extentsFlag}, directUnknown},
		"chattr +j before Linux 6.1": {fileProperties{inodeFlags: extentsFlag | journalDataFlag}, directIgnored},
		"tmpfs":                      {fileProperties{isInMemory: true}, directHonored},
	} {
		require.Equal(t, test.expected, test.properties.classifySupport(), name)
	}
}

func TestCheckDeviceReadsLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.NotErrorIs(t, CheckDeviceReads(directory), ErrCachedReads)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
