package bulk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// manifestName exists once an export is complete.
	manifestName = "export.json"
	// progressName exists until then. Its first line is the description, and each other one a finished exportedPartition.
	progressName  = "export-progress.jsonl"
	formatVersion = 1
)

// Format is the encoding of the files of an export, and their extension.
type Format string

// Formats.
const (
	FormatBinary    Format = "salvor"
	FormatJSONLines Format = "jsonl"
)

// description is what must stay the same when an export resumes.
type description struct {
	FormatVersion  int           `json:"format_version"`
	Format         Format        `json:"format"`
	ClusterID      string        `json:"cluster_id"`
	PartitionCount int           `json:"partition_count"`
	KeyHash        model.KeyHash `json:"key_hash"`
	// Limits describes the limits of the credential, which has hidden the other keys.
	Limits string `json:"limits,omitempty"`
}

// exportedPartition describes one file, which has the state of its partition after the entry with Ballot, Decree and Digest.
type exportedPartition struct {
	ID       model.PartitionID `json:"id"`
	Ballot   model.Ballot      `json:"ballot"`
	Decree   model.Decree      `json:"decree"`
	Digest   string            `json:"digest"`
	Losses   model.LossState   `json:"losses"`
	KeyCount int64             `json:"keys"`
	Size     int64             `json:"bytes"`
	// Checksum is the XXH3-128 of the file.
	Checksum string `json:"xxh128"`
}

type manifest struct {
	description
	Partitions []exportedPartition `json:"partitions"`
}

func (d *description) formatFileName(partition model.PartitionID) string {
	return fmt.Sprintf("partition-%05d.%s", partition, d.Format)
}

func (d *description) hasFile(directory string, partition exportedPartition) bool {
	status, err := os.Stat(filepath.Join(directory, d.formatFileName(partition.ID)))
	return err == nil && status.Size() == partition.Size
}

// readManifest returns the manifest of a complete export.
func readManifest(directory string) (*manifest, error) {
	path, result := filepath.Join(directory, manifestName), &manifest{}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, result); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if result.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d, and this program reads version %d", path, result.FormatVersion, formatVersion)
	}
	isValid := len(result.Partitions) == result.PartitionCount && result.PartitionCount > 0 && (result.Format == FormatBinary || result.Format == FormatJSONLines)
	for index, partition := range result.Partitions {
		isValid = isValid && int(partition.ID) == index && partition.Checksum != ""
	}
	if !isValid {
		return nil, fmt.Errorf("%s is damaged: expected a known format, and each of %d partitions once with its checksum", path, result.PartitionCount)
	}
	return result, nil
}

// readProgress returns the description and the finished partitions of an incomplete export, or nil if directory has none. It omits a
// torn line, and a partition whose file is missing or has another size.
func readProgress(directory string) (*manifest, error) {
	path, result := filepath.Join(directory, progressName), &manifest{}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	first, rest, _ := bytes.Cut(content, []byte("\n"))
	if err := json.Unmarshal(first, &result.description); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for line := range bytes.Lines(rest) {
		var partition exportedPartition
		if json.Unmarshal(line, &partition) == nil && result.hasFile(directory, partition) {
			result.Partitions = append(result.Partitions, partition)
		}
	}
	return result, nil
}

func appendJSONLine(buffer []byte, value any) []byte {
	line, _ := json.Marshal(value) // The types of this file always have an encoding.
	return append(append(buffer, line...), '\n')
}
