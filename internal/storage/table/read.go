package table

import (
	"bytes"
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Version is the state of one key.
type Version struct {
	Value     []byte
	ExpiresAt model.ClusterTime
	// Decree is that of the key's last set or delete. With IsDecreeBound, it is only an upper bound.
	Decree                model.Decree
	IsDecreeBound, Exists bool
}

// NewVersion returns the state that a set or delete leaves. It refers to the entry's value.
func NewVersion(entry *model.Entry) Version {
	return Version{Value: entry.Value, ExpiresAt: entry.ExpiresAt, Decree: entry.Decree, Exists: entry.Kind == model.EntrySet}
}

// NewAbsentVersion returns the state of a key of which manifest has no record.
func NewAbsentVersion(manifest *model.Manifest) Version {
	return Version{Decree: cmp.Or(manifest.ErasedBelow, manifest.Position.Decree+1) - 1, IsDecreeBound: true}
}

// ApplyTime makes a key absent that has expired at now.
func (v *Version) ApplyTime(now model.ClusterTime) {
	if now.HasPassed(v.ExpiresAt) {
		v.Exists, v.Value, v.ExpiresAt = false, nil, 0
	}
}

// Lookup returns the state of key in manifest, whether or not it has expired. It fails with a CorruptionError at a bad
// block, and with ErrDamaged at a gap that is not accepted.
func (s *Store) Lookup(partition model.PartitionID, manifest *model.Manifest, key []byte) (Version, error) {
	version := NewAbsentVersion(manifest)
	err := s.findRecord(partition, manifest, key, func(file *model.TableFile, newest record) {
		version.Decree, version.IsDecreeBound = cmp.Or(newest.decree, newest.decreeBound, file.Through.Decree, manifest.Position.Decree), newest.decree == 0
		if version.Exists = !newest.deleted; version.Exists {
			version.Value, version.ExpiresAt = append([]byte{}, newest.value...), newest.expiresAt
		}
	})
	return version, err
}

// findRecord calls visit with the newest record of key and its file, unless manifest has none. It fails like Lookup.
func (s *Store) findRecord(partition model.PartitionID, manifest *model.Manifest, key []byte, visit func(*model.TableFile, record)) error {
	storedKey, keyHash := encodeKey(make([]byte, 0, len(key)+1), key), xxh3.Hash(key)
	for layer := range iterateLayers(manifest) {
		switch {
		case !layer.covers(key):
			continue
		case layer.gap != nil && layer.gap.Accepted:
			var isHidden bool
			err := s.runOpen(func() (err error) {
				isHidden, err = s.hidesKey(partition, layer.gap, key)
				return err
			})
			if isHidden || err != nil {
				return err
			}
			continue
		case layer.gap != nil:
			return newGapError(layer.gap)
		}
		hasRecord, err := s.mayContain(partition, layer.file, keyHash)
		if hasRecord {
			err = s.useFile(partition, layer.file, false, func(h *handle) (err error) {
				hasRecord, err = h.seekRecord(storedKey, func(newest record) { visit(layer.file, newest) })
				return err
			})
		}
		if err != nil || hasRecord {
			return err
		}
	}
	return nil
}

// seekRecord calls visit with the file's record of storedKey, and reports whether there is one.
func (h *handle) seekRecord(storedKey []byte, visit func(record)) (bool, error) {
	cursor, err := h.newCursor(nil)
	if err != nil {
		return false, err
	}
	defer cursor.Close()
	stored := cursor.SeekPrefixGE(storedKey, storedKey, 0)
	if stored == nil || !bytes.Equal(stored.K.UserKey, storedKey) {
		return false, cursor.Error()
	}
	var newest record
	if err = newest.decode(&stored.K, stored.InPlaceValue()); err == nil {
		visit(newest)
	}
	return true, err
}
