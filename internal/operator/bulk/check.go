package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
)

// maxListedRecordCount bounds ImportResult.BadRecords.
const maxListedRecordCount = 100

// collectionPart is a record of a collection that has several.
type collectionPart struct {
	record
	location string
	// index counts the earlier records of the file.
	index int64
}

// fileState covers the segments of a file so far.
type fileState struct {
	recordCount int64
	// lastPart is nil unless a collection has more parts.
	lastPart *collectionPart
}

// inputCheck finds the bad records of an input before any is imported.
type inputCheck struct {
	*importer
	openFiles map[*inputFile]*fileState
}

// checkFiles reads files once, and sets their checksums.
func (i *importer) checkFiles(ctx context.Context, files []*inputFile) error {
	check := inputCheck{i, map[*inputFile]*fileState{}}
	if err := processSegments(ctx, files, check.parseSegment); err != nil {
		return err
	} else if i.result.BadRecordCount > 0 {
		return fmt.Errorf("the input has bad records or files (%d); the first is %s", i.result.BadRecordCount, i.result.BadRecords[0])
	}
	return nil
}

func (r *ImportResult) addBadRecord(format string, arguments ...any) {
	if r.BadRecordCount++; len(r.BadRecords) < maxListedRecordCount {
		r.BadRecords = append(r.BadRecords, fmt.Sprintf(format, arguments...))
	}
}

func (c *inputCheck) parseSegment(s *segment) (consume func() error) {
	var found ImportResult
	var parts []*collectionPart
	var recordCount int64
	s.visitRecords(func(r *record, position int64, err error) {
		if err == nil {
			err = c.Limits.CheckAccess(r.key, true)
		}
		switch {
		case err != nil && r.key != nil:
			found.addBadRecord("%s: key %.64q: %v", s.formatLocation(position), r.key, err)
		case err != nil:
			found.addBadRecord("%s: %v", s.formatLocation(position), err)
		case r.partIndex != 0 || r.hasMore:
			part := &collectionPart{*r, s.formatLocation(position), recordCount}
			part.key, part.items, parts = slices.Clone(r.key), nil, append(parts, part)
		}
		if recordCount++; err == nil && !r.hasMore {
			found.KeyCount++
		}
	})
	return func() error {
		c.updateResult(func(result *ImportResult) {
			result.KeyCount, result.CheckedSize = result.KeyCount+found.KeyCount, result.CheckedSize+s.readSize
			result.BadRecordCount += found.BadRecordCount
			result.BadRecords = append(result.BadRecords, found.BadRecords[:min(len(found.BadRecords), maxListedRecordCount-len(result.BadRecords))]...)
			state := cmp.Or(c.openFiles[s.file], &fileState{})
			for _, part := range parts {
				part.index += state.recordCount
				c.addPart(state, part)
			}
			if c.openFiles[s.file], state.recordCount = state, state.recordCount+recordCount; s.isLast {
				c.finishFile(s, state)
			}
		})
		return nil
	}
}

func (c *inputCheck) addPart(state *fileState, part *collectionPart) {
	last := state.lastPart
	isNext := last != nil && part.index == last.index+1 && part.partIndex == last.partIndex+1 &&
		bytes.Equal(part.key, last.key) && part.valueType == last.valueType && part.expiresAt == last.expiresAt
	if last != nil && !isNext {
		c.reportUnfinishedPart(last)
	} else if last == nil && part.partIndex != 0 {
		c.result.addBadRecord("%s: key %.64q: part %d follows no earlier part", part.location, part.key, part.partIndex)
	}
	if state.lastPart = part; !part.hasMore {
		state.lastPart = nil
	}
}

func (c *inputCheck) reportUnfinishedPart(last *collectionPart) {
	c.result.addBadRecord("%s: key %.64q: the next record is not part %d, with the same type and expiry", last.location, last.key, last.partIndex+1)
}

func (c *inputCheck) finishFile(last *segment, state *fileState) {
	if last.file.checksum = last.checksum; last.err != nil {
		c.result.addBadRecord("%v", last.err)
	} else if state.lastPart != nil {
		c.reportUnfinishedPart(state.lastPart)
	}
	delete(c.openFiles, last.file)
}
