package table

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	verifyBufferSize = 512 << 10
	// maxVerifyPassCount exceeds the height of any digest tree.
	maxVerifyPassCount = 32
)

// VerifyBlocks opens the file anew and reads span from the device. It returns the bad blocks in ascending
// order, with a bad page in place of the blocks below it. It rewrites a bad block of which the mirror or, in
// a complete file, the page cache has a good copy, and counts those blocks in restoredCount.
func (s *Store) VerifyBlocks(partition model.PartitionID, file *model.TableFile, span Span) (bad []int64, restoredCount int64, err error) {
	key := GetKey(partition, file)
	if _, err := s.FindRestoredFile(key); err != nil {
		return nil, 0, err
	}
	s.closeCleanHandle(key)
	bad, restored, err := s.verifyFile(partition, file, span, true)
	return bad, int64(len(restored)), err
}

// FindBadBlocks is VerifyBlocks of the whole file without any write. It lists in degraded the mirrored blocks
// that have one bad copy.
func (s *Store) FindBadBlocks(partition model.PartitionID, file *model.TableFile) (bad, degraded []int64, err error) {
	layout, err := NewLayout(file)
	if err != nil {
		return nil, nil, err
	}
	return s.verifyFile(partition, file, Span{Count: layout.BlockCount}, false)
}

func (s *Store) verifyFile(partition model.PartitionID, file *model.TableFile, span Span, restores bool) (bad, degraded []int64, err error) {
	err = s.useFile(partition, file, false, func(h *handle) (err error) {
		bad, degraded, err = h.verifySpan(span, restores)
		return err
	})
	if corruption := AsCorruption(err); corruption != nil {
		return []int64{corruption.Block}, nil, nil
	}
	return bad, degraded, err
}

func (h *handle) verifySpan(span Span, restores bool) (bad, degraded []int64, err error) {
	if err := h.checkSpan(span); err != nil {
		return nil, nil, err
	}
	if span.Count == h.layout.BlockCount {
		h.entry.hasLostWrites.Store(false)
	}
	for range maxVerifyPassCount {
		suspects, unusablePages, err := h.findBadCopies(span)
		if err != nil {
			return nil, nil, err
		}
		bad, readable, err := h.classifySuspects(suspects, restores)
		if err != nil {
			return nil, nil, err
		}
		degraded = append(degraded, readable...)
		// Each block is either read or below a page in bad. A page that has become readable leaves its blocks unread.
		if !slices.ContainsFunc(unusablePages, func(page int64) bool { return !slices.Contains(bad, page) }) {
			slices.Sort(degraded)
			return bad, slices.Compact(degraded), nil
		}
	}
	return nil, nil, fmt.Errorf("table %v has digest pages that changed in each of %d passes", h.descriptor.ID, maxVerifyPassCount)
}

// classifySuspects reads suspects again from any local copy. If restores is set, it rewrites the readable ones.
func (h *handle) classifySuspects(suspects []int64, restores bool) (bad, degraded []int64, err error) {
	if len(suspects) > 0 {
		h.entry.repairMutex.Lock()
		defer h.entry.repairMutex.Unlock()
	}
	// The page cache of a partial file may hold what a failed sync has lost, and a fetch copies that again.
	canRestore := restores && h.store.GetPresence(GetKey(h.partition, &h.descriptor)) == wire.FileComplete
	source := verifier{handle: h, readsDevice: !canRestore}
	buffer := make([]byte, h.layout.BlockSize)
	for index := 0; index < len(suspects) && err == nil; index++ {
		block := suspects[index]
		if source.readsDevice && block < h.layout.mirrorStart {
			bad = append(bad, block)
			continue
		}
		if canRestore && h.layout.IsPage(block) {
			var page []byte
			page, err = source.loadPage(block)
			copy(buffer, page)
		} else {
			err = source.readBlock(block, buffer)
		}
		if corruption := AsCorruption(err); corruption != nil {
			bad, err = append(bad, corruption.Block), nil
			continue
		}
		degraded = append(degraded, block)
		if err == nil && restores {
			err = h.writeBlocks(block, buffer)
		}
	}
	if err == nil && restores && len(degraded) > 0 {
		err = h.sync()
	}
	if err != nil {
		return nil, nil, err
	}
	if slices.Sort(bad); canRestore && len(bad) > 0 && bad[len(bad)-1] >= h.layout.mirrorStart {
		h.forgetMetadata()
	}
	return slices.Compact(bad), degraded, nil
}

// findBadCopies returns in ascending order the blocks of span, and the pages above them, that have a bad
// copy on the device. It also returns those pages below which it could not check a block.
func (h *handle) findBadCopies(span Span) (blocks, unusablePages []int64, err error) {
	v, layout := verifier{handle: h, readsDevice: true}, h.layout
	stride := min(span.Count, verifyBufferSize/layout.BlockSize)
	pooled := bufferpool.Get(int(stride * layout.BlockSize))
	defer bufferpool.Put(pooled)
	buffer := *pooled
	checkRange := func(first, offset int64) {
		for ; first < span.GetEnd() && err == nil; first, offset = first+stride, offset+int64(len(buffer)) {
			chunk := buffer[:min(stride, span.GetEnd()-first)*layout.BlockSize]
			err = v.readCopies(first, offset, chunk, func(block int64, _ []byte, err error) error {
				if corruption := AsCorruption(err); corruption != nil {
					if blocks = append(blocks, corruption.Block); corruption.Block != block {
						unusablePages = append(unusablePages, corruption.Block)
					}
					return nil
				}
				return err
			})
		}
	}
	checkRange(span.First, span.First*layout.BlockSize)
	firstMirrored := max(span.First, layout.mirrorStart)
	checkRange(firstMirrored, layout.getMirrorOffset(firstMirrored))
	slices.Sort(blocks)
	return slices.Compact(blocks), slices.Compact(unusablePages), err
}
