package table

import (
	"bytes"
	"cmp"
	"slices"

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
	// Type is model.TypeNone unless Exists is set.
	Type model.ValueType
	// Annotations is that of the record, also once it has expired.
	model.Annotations
}

// NewVersion returns the state that operation leaves at decree. It refers to the operation's value.
func NewVersion(operation model.Operation, decree model.Decree) Version {
	return Version{
		Value: operation.Value, ExpiresAt: operation.ExpiresAt, Decree: decree, Exists: operation.Type != model.TypeNone, Type: operation.Type,
		Annotations: operation.Annotations,
	}
}

// GetAssignments returns the last assignments of the value and of the expiry, which a write that keeps both inherits. That of a
// collection's value is its creation, and that of an expired value is the assignment of the expiry.
func (v *Version) GetAssignments() model.Inheritance {
	own := model.NewAssignment(v.Decree, 0)
	if v.IsDecreeBound {
		own = own.AddFlag(model.AssignmentIsBound)
	}
	expiry := cmp.Or(v.Inheritance.Expiry, own)
	if !v.Exists {
		return model.Inheritance{Value: expiry, Expiry: expiry}
	} else if incarnation := model.GetIncarnation(v.Type, v.Value); incarnation != 0 {
		own = model.NewAssignment(incarnation, 0)
	}
	return model.Inheritance{Value: cmp.Or(v.Inheritance.Value, own), Expiry: expiry}
}

// NewAbsentVersion returns the state of a key of which manifest has no record.
func NewAbsentVersion(manifest *model.Manifest) Version {
	return Version{Decree: cmp.Or(manifest.ErasedBelow, manifest.Position.Decree+1) - 1, IsDecreeBound: true}
}

// ApplyTime makes a key absent that has expired at now.
func (v *Version) ApplyTime(now model.ClusterTime) {
	if now.HasPassed(v.ExpiresAt) {
		v.Exists, v.Type, v.Value, v.ExpiresAt = false, model.TypeNone, nil, 0
	}
}

// Lookup returns the state of key in manifest, whether or not it has expired. It fails with a CorruptionError at a bad
// block, and with ErrDamaged at a gap that is not accepted.
func (s *Store) Lookup(partition model.PartitionID, manifest *model.Manifest, key []byte) (Version, error) {
	return s.findVersion(partition, manifest, key, readRandom, nil)
}

// LookupCached is Lookup if the cache holds all that it needs. It performs no I/O. The caller must not change the value.
func (s *Store) LookupCached(partition model.PartitionID, manifest *model.Manifest, key []byte) (version Version, isCached bool) {
	version, err := s.findVersion(partition, manifest, key, readCached, nil)
	return version, err == nil
}

func (s *Store) findVersion(partition model.PartitionID, manifest *model.Manifest, key []byte, mode readMode, nearby *NearbyElements) (Version, error) {
	version := NewAbsentVersion(manifest)
	err := s.findRecord(partition, manifest, newLookupKey(key, nearby), mode, func(file *model.TableFile, newest record) {
		version.Decree, version.IsDecreeBound = cmp.Or(newest.decree, newest.decreeBound, file.Through.Decree, manifest.Position.Decree), newest.decree == 0
		if version.Exists, version.Annotations = !newest.deleted, newest.annotations; version.Exists {
			version.Value, version.ExpiresAt, version.Type = slices.Clip(newest.value), newest.expiresAt, newest.valueType
			if mode != readCached || int64(len(newest.value)) < file.BlockSize { // A small value must not keep its block alive.
				version.Value = append([]byte{}, newest.value...)
			}
		}
	})
	return version, err
}

// lookupKey is a key as sstables and filters need it.
type lookupKey struct {
	stored []byte
	hash   uint64
	// nearby may be nil.
	nearby *NearbyElements
}

func newLookupKey(key []byte, nearby *NearbyElements) lookupKey {
	return lookupKey{encodeKey(make([]byte, 0, len(key)+1), key), xxh3.Hash(key), nearby}
}

// findRecord calls visit with the newest record of key and its file, unless manifest has none. It fails like Lookup.
func (s *Store) findRecord(partition model.PartitionID, manifest *model.Manifest, key lookupKey, mode readMode, visit func(*model.TableFile, record)) error {
	return s.runOpen(func() error { return s.searchLayers(partition, manifest, key, mode, visit) })
}

// searchLayers is findRecord within runOpen.
func (s *Store) searchLayers(
	partition model.PartitionID, manifest *model.Manifest, target lookupKey, mode readMode, visit func(*model.TableFile, record),
) (err error) {
	key := decodeKey(target.stored)
	for layer := range iterateLayers(manifest) {
		isDecided := false
		switch {
		case !layer.covers(key):
		case layer.file != nil:
			isDecided, err = s.searchFile(partition, layer.file, &target, mode, visit)
		case !layer.gap.Accepted:
			err = newGapError(layer.gap)
		case mode == readCached && !hidesWholeRange(layer.gap):
			err = errNotCached
		default:
			isDecided, err = s.hidesKey(partition, layer.gap, key)
		}
		if isDecided || err != nil {
			return err
		}
	}
	return nil
}

// searchFile calls visit with the file's record of key, and reports whether there is one.
func (s *Store) searchFile(
	partition model.PartitionID, file *model.TableFile, key *lookupKey, mode readMode, visit func(*model.TableFile, record),
) (hasRecord bool, err error) {
	mayContain, isFiltered := s.testCachedFilter(file, key)
	if !mayContain {
		return false, nil
	}
	c := s.newCursor(partition, file, mode)
	defer c.close()
	if isFiltered || mode == readCached {
		return c.visitRecord(key, visit)
	}
	if err := c.openFile(); err != nil {
		return false, err
	}
	usage := &c.handle.entry.filterUsage
	defer func() { usage.countLookup(hasRecord) }()
	if usage.expectsRecord() && !c.handle.entry.hasHadDamage.Load() {
		// A bad block fails only the keys that pass the filter.
		if hasRecord, err = c.visitRecord(key, visit); AsCorruption(err) == nil {
			return hasRecord, err
		}
	}
	if mayContain, err = c.handle.testFilter(key); !mayContain || err != nil {
		return false, err
	}
	return c.visitRecord(key, visit)
}

func (c *cursor) visitRecord(key *lookupKey, visit func(*model.TableFile, record)) (hasRecord bool, err error) {
	var next record
	if isFound, err := c.seekRecord(key.stored, &next); !isFound || err != nil || !bytes.Equal(next.key, decodeKey(key.stored)) {
		return false, err
	}
	if visit(c.file, next); key.nearby != nil && next.valueType.IsCollection() && next.valueType != model.TypeList {
		key.nearby.addFollowing(c, decodeKey(key.stored))
	}
	return true, nil
}
