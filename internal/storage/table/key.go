package table

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	directory      = "tables"
	completeSuffix = ".table"
	partialSuffix  = ".partial"
)

// FileKey identifies one version of one file on a node. The file's name encodes it, so a directory
// listing restores the whole catalog.
type FileKey struct {
	Partition model.PartitionID
	ID        model.FileID
	Size      int64
	// DigestPrefix is the first 8 bytes of TableFile.Digest.
	DigestPrefix uint64
}

// GetKey returns the key of a partition's file.
func GetKey(partition model.PartitionID, file *model.TableFile) FileKey {
	return FileKey{partition, file.ID, file.Size, binary.BigEndian.Uint64(file.Digest[:])}
}

// String returns the file's name without directory and suffix.
func (k FileKey) String() string {
	return fmt.Sprintf("%d-%d-%d-%d-%d-%x", k.Partition, k.ID.Ballot, k.ID.Sequence, k.ID.Part, k.Size, k.DigestPrefix)
}

// GetPath returns the name of the complete or the partial file in the store's FS.
func (k FileKey) GetPath(complete bool) string {
	if complete {
		return directory + "/" + k.String() + completeSuffix
	}
	return directory + "/" + k.String() + partialSuffix
}

// Compare orders the keys of one partition.
func (k FileKey) Compare(other FileKey) int {
	return cmp.Or(k.ID.Compare(other.ID), cmp.Compare(k.Size, other.Size), cmp.Compare(k.DigestPrefix, other.DigestPrefix))
}

// parseName is the inverse of GetPath, for a name without its directory.
func parseName(name string) (key FileKey, complete, ok bool) {
	stem, _, _ := strings.Cut(name, ".")
	fields := strings.Split(stem, "-")
	var values [6]uint64
	if len(fields) != len(values) {
		return FileKey{}, false, false
	}
	for index, base := range [...]int{10, 10, 10, 10, 10, 16} {
		// The comparison below rejects a field that does not parse.
		values[index], _ = strconv.ParseUint(fields[index], base, 64)
	}
	id := model.FileID{Ballot: model.Ballot(values[1]), Sequence: values[2], Part: uint32(values[3])}
	key = FileKey{model.PartitionID(values[0]), id, int64(values[4]), values[5]}
	complete = strings.HasSuffix(name, completeSuffix)
	return key, complete, key.GetPath(complete) == directory+"/"+name
}
