package table

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const verifyBufferSize = 1 << 20

// Verdict is the result of checking one received block.
type Verdict uint8

// Verdicts.
const (
	// BlockInvalid does not match its digest.
	BlockInvalid Verdict = iota
	// BlockUnverifiable has its digest in a page that this node lacks.
	BlockUnverifiable
	BlockStored
)

func (h *handle) checkSpan(span Span) error {
	if !h.layout.ContainsSpan(span) {
		return fmt.Errorf("%d blocks from block %d are outside table %v of %d blocks",
			span.Count, span.First, h.descriptor.ID, h.layout.BlockCount)
	}
	return nil
}

// ReadExtents returns the readable blocks of span for another node, and the bad blocks that it met. A
// complete file's blocks below a bad page are returned as unverified, because the receiver may have the
// page. The extents refer to buffer, which has the size of span.
func (s *Store) ReadExtents(
	partition proto.PartitionID, file *proto.TableFile, span Span, buffer []byte,
) (extents []proto.Extent, bad []int64, err error) {
	complete := s.GetPresence(GetKey(partition, file)) == proto.FileComplete
	err = s.useFile(partition, file, false, func(h *handle) error {
		if err := h.checkSpan(span); err != nil {
			return err
		}
		v := verifier{handle: h}
		extentEnd := int64(-1)
		return v.readBlocks(span.First, buffer, func(block int64, data []byte, err error) error {
			corruption := AsCorruption(err)
			if corruption != nil {
				bad = append(bad, corruption.Block)
				if corruption.Block == block || !complete {
					return nil
				}
				if readable, err := v.readRaw(data, block*file.BlockSize); !readable {
					return err
				}
			}
			if last := len(extents) - 1; block == extentEnd && extents[last].Unverified == (corruption != nil) {
				extents[last].Data = extents[last].Data[:len(extents[last].Data)+len(data)]
			} else {
				extents = append(extents, proto.Extent{First: block, Data: data, Unverified: corruption != nil})
			}
			extentEnd = block + 1
			return nil
		})
	})
	slices.Sort(bad)
	return extents, slices.Compact(bad), err
}

// WriteExtent stores those blocks of extent that match their digests, and returns a verdict for each
// block. It creates an absent file as partial. Writes to a complete file are durable on return.
func (s *Store) WriteExtent(partition proto.PartitionID, file *proto.TableFile, extent proto.Extent) (verdicts []Verdict, err error) {
	err = s.useFile(partition, file, true, func(h *handle) error {
		span := Span{First: extent.First, Count: int64(len(extent.Data)) / file.BlockSize}
		if err := h.checkSpan(span); err != nil {
			return err
		}
		if verdicts, err = h.checkBlocks(span, extent.Data); err != nil {
			return err
		}
		start := int64(0)
		for end := range span.Count + 1 {
			if end < span.Count && verdicts[end] == BlockStored {
				continue
			}
			if err := h.writeBlocks(span.First+start, extent.Data[start*file.BlockSize:end*file.BlockSize]); err != nil {
				return err
			}
			start = end + 1
		}
		if h.unsyncedBytes.Load() < syncInterval && s.getState(GetKey(partition, file)) == statePartial {
			return nil
		}
		if err := h.sync(); err != nil {
			return err
		}
		return s.disk.syncDirectory()
	})
	return verdicts, err
}

// checkBlocks runs backwards, because a page follows the blocks that it covers.
func (h *handle) checkBlocks(span Span, data []byte) ([]Verdict, error) {
	v := verifier{handle: h}
	verdicts := make([]Verdict, span.Count)
	for index := span.Count - 1; index >= 0; index-- {
		block, content := span.First+index, data[index*h.layout.BlockSize:][:h.layout.BlockSize]
		err := v.checkBlock(block, content)
		switch corruption := AsCorruption(err); {
		case err == nil:
			verdicts[index] = BlockStored
			if h.layout.IsPage(block) {
				v.rememberPage(block, content)
			}
		case corruption == nil:
			return nil, err
		case corruption.Block != block:
			verdicts[index] = BlockUnverifiable
		}
	}
	return verdicts, nil
}

// writeBlocks writes consecutive verified blocks, and their mirror.
func (h *handle) writeBlocks(first int64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if _, err := h.file.WriteAt(data, first*h.layout.BlockSize); err != nil {
		return err
	}
	h.unsyncedBytes.Add(int64(len(data)))
	firstMirrored := max(first, h.layout.mirrorStart)
	if skipped := (firstMirrored - first) * h.layout.BlockSize; skipped < int64(len(data)) {
		_, err := h.file.WriteAt(data[skipped:], h.layout.getMirrorOffset(firstMirrored))
		return err
	}
	return nil
}

func (h *handle) sync() error {
	h.unsyncedBytes.Store(0)
	return h.store.disk.runSync(h.file.Sync)
}

// CompleteFile makes a partial file durable and complete, whatever blocks it holds.
func (s *Store) CompleteFile(partition proto.PartitionID, file *proto.TableFile) error {
	return s.useFile(partition, file, true, func(h *handle) error {
		if err := h.sync(); err != nil {
			return err
		}
		key := GetKey(partition, file)
		return s.publishFile(key.GetPath(false), key)
	})
}

// VerifyBlocks reads span from the disk. It returns the bad blocks in ascending order, with a bad page in
// place of the blocks below it. It rewrites the bad copy of a mirrored block from the good one, and counts
// those blocks in restoredCount.
func (s *Store) VerifyBlocks(partition proto.PartitionID, file *proto.TableFile, span Span) (bad []int64, restoredCount int64, err error) {
	bad, restored, err := s.verifySpan(partition, file, span, true)
	return bad, int64(len(restored)), err
}

// FindBadBlocks is VerifyBlocks of the whole file without any write. It lists in degraded the mirrored blocks
// that have one bad copy.
func (s *Store) FindBadBlocks(partition proto.PartitionID, file *proto.TableFile) (bad, degraded []int64, err error) {
	layout, err := NewLayout(file)
	if err != nil {
		return nil, nil, err
	}
	return s.verifySpan(partition, file, Span{Count: layout.BlockCount}, false)
}

func (s *Store) verifySpan(
	partition proto.PartitionID, file *proto.TableFile, span Span, restoresMirror bool,
) (bad, degraded []int64, err error) {
	err = s.useFile(partition, file, false, func(h *handle) error {
		if err := h.checkSpan(span); err != nil {
			return err
		}
		v := verifier{handle: h}
		stride := min(span.Count, verifyBufferSize/file.BlockSize)
		buffer := make([]byte, (stride+1)*file.BlockSize)
		scratch := buffer[stride*file.BlockSize:]
		visit := func(block int64, data []byte, err error) error {
			if err != nil {
				bad = append(bad, AsCorruption(err).Block)
				return nil
			}
			offset, found, err := v.findBadCopy(block, scratch)
			if found && restoresMirror {
				_, err = h.file.WriteAt(data, offset)
			}
			if found && err == nil {
				degraded = append(degraded, block)
			}
			return err
		}
		for first := span.First; first < span.GetEnd(); first += stride {
			if err := v.readBlocks(first, buffer[:min(stride, span.GetEnd()-first)*file.BlockSize], visit); err != nil {
				return err
			}
		}
		if restoresMirror && len(degraded) > 0 {
			return h.sync()
		}
		return nil
	})
	if corruption := AsCorruption(err); corruption != nil {
		return []int64{corruption.Block}, nil, nil
	}
	slices.Sort(bad)
	return slices.Compact(bad), degraded, err
}

// findBadCopy returns the offset of the bad copy of a mirrored block whose other copy is valid.
func (v *verifier) findBadCopy(block int64, scratch []byte) (offset int64, found bool, err error) {
	if block < v.layout.mirrorStart {
		return 0, false, nil
	}
	for _, offset := range v.layout.GetOffsets(block) {
		if err := v.readCopy(block, offset, scratch); AsCorruption(err) != nil {
			return offset, true, nil
		} else if err != nil {
			return 0, false, err
		}
	}
	return 0, false, nil
}
