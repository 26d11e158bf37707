package engine

import "github.com/pinecrest-freight/salvor/internal/model"

// maxFilterSegmentCount is 128 KiB, which is half of the size of a deletion.
const maxFilterSegmentCount = 256

// ReadLostFilterSegments finds the filter segments in lost, which are blocks of manifest, with which this node still answers reads.
func (e *Engine) ReadLostFilterSegments(
	partition model.PartitionID, manifest *model.Manifest, lost []model.LostBlock, done func([]model.FilterSegment, error),
) {
	blocks := map[model.FileID][]int64{}
	for _, block := range lost {
		blocks[block.File] = append(blocks[block.File], block.Block)
	}
	var segments []model.FilterSegment
	unpin := e.PinManifest(partition, manifest)
	e.buildPool.Submit(func() error {
		for _, file := range manifest.Files {
			found, err := e.Store.ReadSegmentsInBlocks(partition, &file, blocks[file.ID], maxFilterSegmentCount-len(segments))
			if err != nil {
				return err
			}
			segments = append(segments, found...)
		}
		return nil
	}, func(err error) {
		done(segments, err)
		unpin()
	})
}
