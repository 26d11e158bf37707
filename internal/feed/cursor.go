package feed

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// An encoded cursor is cursorMagic, the cluster's ID, a newline, each wire.FeedPosition, and the 64-bit XXH3 of all that.
const (
	cursorMagic  = "salvor feed cursor 1\n"
	checksumSize = 8
)

// Cursor is a consumer's position in each partition of one cluster.
type Cursor struct {
	ClusterID string
	Positions []wire.FeedPosition
}

// NewCursor returns the cursor before the first entry of each partition or, with isLatest, after the last.
func NewCursor(clusterID string, partitionCount int, isLatest bool) Cursor {
	return Cursor{clusterID, slices.Repeat([]wire.FeedPosition{{IsLatest: isLatest}}, partitionCount)}
}

func (c Cursor) clone() Cursor { return Cursor{c.ClusterID, slices.Clone(c.Positions)} }

// CheckCluster refuses the cursor of another cluster.
func (c Cursor) CheckCluster(clusterID string, partitionCount int) error {
	if c.ClusterID != clusterID || len(c.Positions) != partitionCount {
		return fmt.Errorf("the cursor belongs to cluster %q with %d partitions, not to cluster %q with %d",
			c.ClusterID, len(c.Positions), clusterID, partitionCount)
	}
	return nil
}

// Encode returns the content of a cursor file. It stores the oldest position for one with IsLatest, which would silently skip the
// writes between a crash and the restart.
func (c Cursor) Encode() []byte {
	data := []byte(cursorMagic + c.ClusterID + "\n")
	for _, position := range c.Positions {
		position.IsLatest = false
		data = model.Append(data, &position)
	}
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

// DecodeCursor is the inverse of Encode.
func DecodeCursor(data []byte) (Cursor, error) {
	end := len(data) - checksumSize
	if !bytes.HasPrefix(data, []byte(cursorMagic)) {
		return Cursor{}, fmt.Errorf("the cursor is damaged, or is no cursor: its %d bytes do not begin with %q", len(data), cursorMagic)
	} else if end < len(cursorMagic) || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return Cursor{}, errors.New("the cursor is damaged: its checksum does not match")
	}
	clusterID, rest, _ := bytes.Cut(data[len(cursorMagic):end], []byte("\n"))
	cursor := Cursor{ClusterID: string(clusterID)}
	for len(rest) > 0 {
		var position wire.FeedPosition
		var err error
		if rest, err = position.UnmarshalMsg(rest); err != nil {
			return Cursor{}, fmt.Errorf("the cursor is damaged: partition %d: %w", len(cursor.Positions), err)
		}
		cursor.Positions = append(cursor.Positions, position)
	}
	return cursor, nil
}

// DecodeExportCursor returns the cursor that follows an export. data is its export.json.
func DecodeExportCursor(data []byte) (Cursor, error) {
	var export struct {
		ClusterID      string `json:"cluster_id"`
		PartitionCount int    `json:"partition_count"`
		Partitions     []struct {
			ID     int
			Ballot model.Ballot
			Decree model.Decree
			Digest string
			Losses model.LossState
		}
	}
	if err := json.Unmarshal(data, &export); err != nil {
		return Cursor{}, err
	} else if export.PartitionCount == 0 || len(export.Partitions) != export.PartitionCount {
		return Cursor{}, fmt.Errorf("the export has the positions of %d partitions, and partition_count is %d", len(export.Partitions), export.PartitionCount)
	}
	cursor := NewCursor(export.ClusterID, export.PartitionCount, true)
	for _, partition := range export.Partitions {
		digest, err := hex.DecodeString(partition.Digest)
		if err != nil || len(digest) != len(model.Digest{}) {
			return Cursor{}, fmt.Errorf("partition %d has the invalid digest %q", partition.ID, partition.Digest)
		} else if partition.ID < 0 || partition.ID >= export.PartitionCount || !cursor.Positions[partition.ID].IsLatest {
			return Cursor{}, fmt.Errorf("partition %d is repeated, or is outside 0 to %d", partition.ID, export.PartitionCount-1)
		}
		position := model.Position{Ballot: partition.Ballot, Decree: partition.Decree, Digest: model.Digest(digest)}
		cursor.Positions[partition.ID] = wire.FeedPosition{Position: position, Losses: partition.Losses}
	}
	return cursor, nil
}
