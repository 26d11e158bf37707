package holder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxReplySize is the size of entries after which a reply takes no further one.
const maxReplySize = 2 << 20

type frameLocation struct {
	segment      segment
	offset, size int64
}

type chunkKey struct {
	snapshot model.HeldSnapshot
	offset   uint64
}

// logIndex locates the frame of each entry and chunk.
type logIndex struct {
	entries map[model.Revision]frameLocation
	chunks  map[chunkKey]frameLocation
}

// readSectors returns up to size bytes of held from offset, with zeros for the bad sectors at badOffsets. A missing file is a loss.
func (s *store) readSectors(held segment, offset, size int64) (sectors sectorRange, badOffsets []int64, err error) {
	sectors = sectorRange{salt: held.Salt, firstSector: int(offset / vfs.SectorSize)}
	file, err := s.fileSystem.Open(formatSegmentName(held.FileIndex))
	if errors.Is(err, fs.ErrNotExist) {
		s.noteLoss(err.Error())
		return sectors, nil, nil
	} else if err != nil {
		return sectors, nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	fileSize, err := file.Size()
	if err != nil || fileSize <= offset {
		return sectors, nil, err
	}
	buffer := vfs.NewAlignedBuffer(int(min(size, fileSize-offset)))
	count, badOffsets, err := vfs.ReadAroundBadSectors(file.ReadDeviceAt, buffer, offset)
	if sectors.data = buffer[:count]; errors.Is(err, io.EOF) {
		err = nil
	}
	return sectors, badOffsets, err
}

// scanSegment visits the frames of held up to the first that it cannot read. It notes a loss
// unless that frame can be a torn write, which was never acknowledged.
func (s *store) scanSegment(held segment, visit func(frameLocation, *batch)) error {
	var end int64
	sectors, badOffsets, err := s.readSectors(held, 0, wire.MaxMessageSize*2)
	for err == nil {
		payload, isRepaired := sectors.decodeFrame(int(end / vfs.SectorSize))
		if payload == nil {
			break
		}
		var content batch
		if err = model.Decode(payload, &content); err == nil {
			if isRepaired && !content.isReplacedBy(s.catalog.Base) {
				s.catalog.EntrySize = max(s.catalog.EntrySize, s.getEntryLimit()) // The next snapshot replaces the frame.
			}
			location := frameLocation{held, end, getFrameSize(len(payload))}
			visit(location, &content)
			end += location.size
		}
	}
	isUnreadable := held.Salt == s.getLastSegment().Salt && slices.Contains(badOffsets, end) && slices.Contains(badOffsets, end+vfs.SectorSize)
	if err == nil && (end < held.End || isUnreadable || sectors.hasFrameAfter(int(end/vfs.SectorSize))) {
		s.noteLoss(fmt.Sprintf("%s has no valid frame at offset %d", formatSegmentName(held.FileIndex), end))
	}
	return err
}

// listLog reads every segment.
func (s *store) listLog() (*wire.HeldLogListing, error) {
	listing, chunkEnds := &wire.HeldLogListing{}, make(map[chunkKey]uint64)
	s.index = logIndex{make(map[model.Revision]frameLocation), make(map[chunkKey]frameLocation)}
	for _, held := range s.catalog.Segments {
		err := s.scanSegment(held, func(location frameLocation, content *batch) {
			for _, entry := range content.Entries {
				if _, isListed := s.index.entries[entry.Revision]; !isListed {
					listing.Entries = append(listing.Entries, model.HeldEntry{Previous: entry.Previous, Revision: entry.Revision})
				}
				s.index.entries[entry.Revision] = location
			}
			for _, chunk := range content.Chunks {
				key := chunkKey{chunk.Snapshot, chunk.Offset}
				if _, isListed := s.index.chunks[key]; !isListed && chunk.Offset == 0 {
					listing.Snapshots = append(listing.Snapshots, chunk.Snapshot)
				}
				s.index.chunks[key], chunkEnds[key] = location, chunk.Offset+uint64(len(chunk.Data))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	listing.Snapshots = slices.DeleteFunc(listing.Snapshots, func(snapshot model.HeldSnapshot) bool {
		key := chunkKey{snapshot: snapshot}
		for chunkEnds[key] > key.offset {
			key.offset = chunkEnds[key]
		}
		return key.offset != snapshot.Size
	})
	listing.Confirmed, listing.EarlierConfirmed = s.catalog.Confirmed, slices.Clone(s.catalog.EarlierConfirmed)
	listing.Loss = cmp.Or(s.catalog.Loss, s.catalog.EarlierLoss)
	return listing, nil
}

func (s *store) scrubSegments() error {
	_, err := s.listLog()
	s.index = logIndex{}
	return err
}

// readFrames reads the frames from first through last, which are of one segment, with one request to the device.
func (s *store) readFrames(first, last frameLocation) (sectorRange, error) {
	sectors, _, err := s.readSectors(first.segment, first.offset, last.offset+last.size-first.offset)
	return sectors, err
}

// decodeBatch returns the content of the frame at location, which is within sectors.
func decodeBatch(sectors sectorRange, location frameLocation) (*batch, error) {
	payload, _ := sectors.decodeFrame(int(location.offset / vfs.SectorSize))
	if payload == nil {
		return nil, fmt.Errorf("%s has no valid frame at offset %d", formatSegmentName(location.segment.FileIndex), location.offset)
	}
	content := &batch{}
	return content, model.Decode(payload, content)
}

// readEntries returns the first of revisions, and those after it that ascend in the same segment.
func (s *store) readEntries(revisions []model.Revision) (entries []model.HeldEntry, err error) {
	newMissingError := func(revision model.Revision) error {
		return fmt.Errorf("the node holds no entry %d of term %d", revision.Index, revision.Term)
	}
	var locations []frameLocation
	for index, revision := range revisions {
		location, found := s.index.entries[revision]
		if !found {
			return nil, newMissingError(revision)
		} else if index > 0 && (location.segment != locations[0].segment || location.offset < locations[index-1].offset) {
			break
		}
		locations = append(locations, location)
	}
	if len(locations) == 0 {
		return nil, nil
	}
	sectors, err := s.readFrames(locations[0], locations[len(locations)-1])
	var content *batch
	for index, size := 0, 0; err == nil && index < len(locations) && size < maxReplySize; index++ {
		if index == 0 || locations[index] != locations[index-1] {
			if content, err = decodeBatch(sectors, locations[index]); err != nil {
				break
			}
		}
		entryIndex := slices.IndexFunc(content.Entries, func(entry model.HeldEntry) bool { return entry.Revision == revisions[index] })
		if entryIndex < 0 { // The listing has seen a frame whose write had failed, and which is now overwritten.
			return nil, newMissingError(revisions[index])
		}
		entries, size = append(entries, content.Entries[entryIndex]), size+content.Entries[entryIndex].Msgsize()
	}
	return entries, err
}

func (s *store) readChunk(key chunkKey) (*model.SnapshotChunk, error) {
	if location, found := s.index.chunks[key]; found {
		sectors, err := s.readFrames(location, location)
		if err != nil {
			return nil, err
		}
		content, err := decodeBatch(sectors, location)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(content.Chunks, func(chunk model.SnapshotChunk) bool { return chunkKey{chunk.Snapshot, chunk.Offset} == key }); index >= 0 {
			return &content.Chunks[index], nil
		}
	}
	return nil, fmt.Errorf("the node holds no chunk at offset %d of the snapshot at index %d", key.offset, key.snapshot.Revision.Index)
}

func (s *store) answerRead(request *wire.HeldLogRequest) *wire.HeldLogReply {
	reply := &wire.HeldLogReply{ID: request.ID}
	var err error
	isListing := request.Snapshot == nil && len(request.Entries) == 0
	if isListing {
		reply.Listing, err = s.listLog()
	} else if s.index.entries == nil {
		_, err = s.listLog()
	}
	if err == nil && request.Snapshot != nil {
		reply.Chunk, err = s.readChunk(chunkKey{*request.Snapshot, request.Offset})
	} else if err == nil {
		reply.Entries, err = s.readEntries(request.Entries)
	}
	if err != nil {
		reply.Failure = err.Error()
	}
	return reply
}
