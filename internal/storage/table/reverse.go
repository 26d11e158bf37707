package table

import "bytes"

// retreatSource is advanceSource for a file in descending order. It reads no block that lies outside the source's keys.
func (it *mergingIterator) retreatSource(s *source) (isValid bool, err error) {
	lower := encodeKey(nil, []byte(s.keys.lower))
	if s.positioned {
		isValid, err = s.cursor.readPreviousRecord(lower, &s.record)
	} else {
		s.cursor = it.store.newCursor(it.partition, s.layer.file, it.mode)
		isValid, err = s.cursor.seekRecordBefore(lower, encodeKey(nil, []byte(s.keys.upper)), &s.record)
	}
	return isValid && string(s.key) >= s.keys.lower, err
}

// seekRecordBefore sets result to the last record below upper, which is at most the successor of the file's last key. It may find
// none if that record is below lower. Both are stored keys.
func (c *cursor) seekRecordBefore(lower, upper []byte, result *record) (isFound bool, err error) {
	// If upper is the successor of the last key of a block, the next block may be the lost one.
	if isFound, err := c.seekRecord(bytes.TrimSuffix(upper, []byte{0}), result); !isFound || err != nil {
		return false, err
	}
	if stored := c.data.SeekLT(upper, 0); stored != nil {
		return true, result.decode(&stored.K, stored.InPlaceValue())
	}
	return c.readPreviousBlock(lower, result)
}

// readPreviousRecord is seekRecordBefore for the record before the current one.
func (c *cursor) readPreviousRecord(lower []byte, result *record) (isFound bool, err error) {
	if stored := c.data.Prev(); stored != nil {
		return true, result.decode(&stored.K, stored.InPlaceValue())
	}
	return c.readPreviousBlock(lower, result)
}

func (c *cursor) readPreviousBlock(lower []byte, result *record) (isFound bool, err error) {
	if !c.index.Prev() {
		if !c.hasTwoLevels || !c.topLevel.Prev() {
			return false, nil
		}
		if err := c.loadIndexBlock(); err != nil {
			return false, err
		}
		c.index.Last()
	}
	if bytes.Compare(c.index.Separator(), lower) < 0 {
		return false, nil
	}
	if err := c.loadDataBlock(); err != nil {
		return false, err
	}
	stored := c.data.Last()
	return true, result.decode(&stored.K, stored.InPlaceValue())
}
