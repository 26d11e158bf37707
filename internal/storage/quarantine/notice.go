package quarantine

import (
	"fmt"
	"path"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	noticeSuffix        = ".notice"
	noticeFormatVersion = 1
	// contradictionFormat is the part of a name that repeats a contradiction, so that it outlasts the file's content.
	contradictionFormat = "-n%d-%d-%d-%d-b%d-t%d"
)

// GetNoticePath returns the file of notice, relative to the data directory. Equal notices have the same file.
func GetNoticePath(notice *model.Notice) string {
	name := fmt.Sprintf("p%d-%016x", notice.Partition, xxh3.Hash(model.Append(nil, notice)))
	if found := notice.Contradiction; found != nil && !found.IsCovered {
		name += fmt.Sprintf(contradictionFormat, found.Node, found.First, found.Committed, found.Last.Decree, found.Last.Ballot, found.ToTime)
	}
	return path.Join(directory, name+noticeSuffix)
}

// ParseContradiction returns what the name of the notice at filePath tells of its contradiction, or nil for an alarm. That lacks
// the keys, the digest and the first time.
func ParseContradiction(filePath string) *model.Contradiction {
	var hash uint64
	found := &model.Contradiction{}
	if _, err := fmt.Sscanf(path.Base(filePath), "p%d-%16x"+contradictionFormat+noticeSuffix,
		&found.Partition, &hash, &found.Node, &found.First, &found.Committed, &found.Last.Decree, &found.Last.Ballot, &found.ToTime); err != nil {
		return nil
	}
	return found
}

// GetNoticePartition returns the partition in a result of GetNoticePath, or 0 for any other path.
func GetNoticePartition(filePath string) (partition model.PartitionID) {
	_, _ = fmt.Sscanf(path.Base(filePath), "p%d-", &partition)
	return partition
}

// WriteNotice durably stores notice.
func WriteNotice(fileSystem vfs.FS, notice *model.Notice) error {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	return vfs.WriteMirrored(fileSystem, GetNoticePath(notice), model.Append([]byte{noticeFormatVersion}, notice))
}

// ListNotices returns the sorted paths of all notices.
func ListNotices(fileSystem vfs.FS) (paths []string, err error) {
	names, err := listFiles(fileSystem, func(name string) bool { return strings.HasSuffix(name, noticeSuffix) })
	for _, name := range names {
		paths = append(paths, path.Join(directory, name))
	}
	return paths, err
}

// ReadNotice returns the notice at filePath.
func ReadNotice(fileSystem vfs.FS, filePath string) (*model.Notice, error) {
	content, _, err := vfs.ReadMirrored(fileSystem, filePath)
	if err != nil {
		return nil, err
	}
	if len(content) == 0 || content[0] != noticeFormatVersion {
		return nil, fmt.Errorf("%s does not have format version %d", filePath, noticeFormatVersion)
	}
	notice := &model.Notice{}
	return notice, model.Decode(content[1:], notice)
}
