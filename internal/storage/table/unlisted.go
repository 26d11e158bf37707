package table

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ListCompleteFiles returns the complete files of all partitions, in order of partition and key. It performs no I/O.
func (s *Store) ListCompleteFiles() (keys []FileKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entries := range s.catalog {
		for key, entry := range entries {
			if entry.state == stateComplete {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, func(a, b FileKey) int { return cmp.Or(cmp.Compare(a.Partition, b.Partition), a.Compare(b)) })
	return keys
}

// ReadUnlistedFile calls visit with model.NewOperationEntry for each record of a complete file whose manifest is lost, in key order. It
// ends at the first bad block, and at the first error of visit.
func (s *Store) ReadUnlistedFile(key FileKey, visit func(model.Entry) error) error {
	return s.runOpen(func() error {
		file, err := s.inferDescriptor(key)
		if err != nil {
			return err
		}
		iterator := mergingIterator{store: s, partition: key.Partition}
		defer iterator.close()
		iterator.addLayers([]layer{{file: file}}, interval{}, true)
		for {
			record, err := iterator.findNext()
			if record == nil {
				return err
			}
			if err := visit(model.NewOperationEntry(record.cloneOperation())); err != nil {
				return err
			}
		}
	})
}

// inferDescriptor derives a file's geometry from its last block, which is the root. The root's digest covers its
// index, so only one index gives the digest in the file's name. The key range of the result covers every key.
func (s *Store) inferDescriptor(key FileKey) (*model.TableFile, error) {
	stored, err := s.disk.fs.Open(key.GetPath(true))
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	file := &model.TableFile{
		ID: key.ID, Size: key.Size, Format: formatWithoutHeaders, BlockSize: s.blockSize,
		LargestKey: strings.Repeat("\xff", model.MaxKeySize),
	}
	block, storedCount := make([]byte, s.blockSize), key.Size/s.blockSize
	if _, err := stored.ReadAt(block, max(0, key.Size-s.blockSize)); err != nil {
		return nil, err
	}
	for blockCount := storedCount; 2*blockCount >= max(storedCount, 1); blockCount-- {
		if file.Digest = computeDigest(key.Partition, key.ID, blockCount-1, block); GetKey(key.Partition, file) != key {
			continue
		}
		lastPayloadBlock := int64(sort.Search(int(blockCount), func(index int) bool {
			file.PayloadSize = int64(index+1) * s.blockSize
			return computeLayout(file).BlockCount >= blockCount
		}))
		if _, err := stored.ReadAt(block, lastPayloadBlock*s.blockSize); err != nil {
			return nil, err
		}
		// A payload ends with a nonzero byte of a magic number.
		payloadEnd := bytes.TrimRight(block, "\x00")
		file.PayloadSize = lastPayloadBlock*s.blockSize + int64(len(payloadEnd))
		if sstableSize, ok := parseFilterTrailer(payloadEnd); ok {
			file.Format, file.SSTableSize = formatWithHeaders, sstableSize
		}
		file.DataSize = min(2*blockCount-storedCount, lastPayloadBlock) * s.blockSize
		return file, nil
	}
	return nil, fmt.Errorf("the last block of table %s does not match the digest in its name", key)
}
