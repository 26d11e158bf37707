package archive

import (
	"encoding/binary"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A name is the fields of a key, as hexadecimal 64-bit words, and the key's kind. A listing therefore describes a
// partition's history without a read of any object.

const descriptorDirectory = "clusters"

// objectKey is a struct of 64-bit words and digests.
type objectKey interface{ getKind() string }

// Writer identifies the server of a partition, and the batches that it may have used.
type Writer struct {
	Ballot model.Ballot
	Node   uint64
	Run    model.RunID
	// FirstSequence is at or below the sequence of its first batch.
	FirstSequence uint64
	// Start is the decree after which its entries begin.
	Start model.Decree
}

type recordKey struct {
	Writer
	Epoch model.Epoch
	// CopyIndex is below recordCopyCount, except in a tombstone.
	CopyIndex uint64
}

// isTombstone reports whether the object stands for a removed record. Only its name is used.
func (k recordKey) isTombstone() bool { return k.CopyIndex == recordCopyCount }

type batchKey struct {
	Run                  model.RunID
	Sequence, HeaderSize uint64
}

type segmentKey struct {
	After model.Decree
	Last  model.Position
	Time  int64
	// Later entries are in the batches of WriterRun from NextSequence on, or in those of another server at Last.Ballot or above.
	WriterBallot             model.Ballot
	WriterRun                model.RunID
	NextSequence, HeaderSize uint64
}

type checkpointKey struct {
	Position         model.Position
	Time             int64
	DeletionSequence uint64
	WriterBallot     model.Ballot
	ManifestDigest   model.Digest
}

type tableKey struct {
	Ballot         model.Ballot
	Sequence, Part uint64
	Digest         model.Digest
}

func (recordKey) getKind() string     { return ".record" }
func (batchKey) getKind() string      { return ".batch" }
func (segmentKey) getKind() string    { return ".segment" }
func (checkpointKey) getKind() string { return ".checkpoint" }
func (tableKey) getKind() string      { return ".table" }

func formatName(directory string, key objectKey) string {
	data, _ := binary.Append(nil, binary.BigEndian, key) // Every key has a fixed size.
	words := make([]string, len(data)/8)
	for index := range words {
		words[index] = strconv.FormatUint(binary.BigEndian.Uint64(data[8*index:]), 16)
	}
	return directory + "/" + strings.Join(words, "-") + key.getKind()
}

func parseName[Key objectKey](name string) (key Key, isValid bool) {
	words, hasKind := strings.CutSuffix(path.Base(name), key.getKind())
	if !hasKind {
		return key, false
	}
	var data []byte
	for word := range strings.SplitSeq(words, "-") {
		value, err := strconv.ParseUint(word, 16, 64)
		if err != nil {
			return key, false
		}
		data = binary.BigEndian.AppendUint64(data, value)
	}
	size, err := binary.Decode(data, binary.BigEndian, &key)
	return key, err == nil && size == len(data)
}

// keyedObject is an object whose name has been parsed.
type keyedObject[Key objectKey] struct {
	Object
	key Key
}

// selectObjects returns the objects of one kind.
func selectObjects[Key objectKey](objects []Object) (selected []keyedObject[Key]) {
	for _, object := range objects {
		if key, isValid := parseName[Key](object.Name); isValid {
			selected = append(selected, keyedObject[Key]{object, key})
		}
	}
	return selected
}

// FormatClusterName returns the directory of a cluster's objects. Two bootstraps never share one.
func FormatClusterName(clusterID string, origin uint64) string {
	return fmt.Sprintf("%s-%x", clusterID, origin)
}

func (a *Archive) getPartitionDirectory(partition model.PartitionID) string {
	return fmt.Sprintf("%s/partitions/%d", a.cluster, partition)
}

func (a *Archive) getBatchDirectory(node model.NodeID) string {
	return fmt.Sprintf("%s/batches/%d", a.cluster, node)
}

func (a *Archive) getTableName(partition model.PartitionID, file *model.TableFile) string {
	return formatName(a.getPartitionDirectory(partition), getTableKey(file))
}

func getTableKey(file *model.TableFile) tableKey {
	return tableKey{file.ID.Ballot, file.ID.Sequence, uint64(file.ID.Part), file.Digest}
}

func isValidName[Key objectKey](name string) bool {
	_, isValid := parseName[Key](name)
	return isValid
}

func isPartitionObject(name string) bool {
	return isValidName[recordKey](name) || isValidName[segmentKey](name) || isValidName[checkpointKey](name) || isValidName[tableKey](name)
}

// FindPartition returns the partition in whose directory the named object is.
func (a *Archive) FindPartition(name string) (partition model.PartitionID, isFound bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(name, a.cluster), "/partitions/%d/", &partition)
	return partition, err == nil
}
