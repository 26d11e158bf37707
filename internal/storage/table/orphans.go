package table

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// An element is an orphan once no entry can write a header of its incarnation again. An entry writes such a header only if it has read
// one that had not expired. So it is an orphan if the merge's checkpoint has none that is live at Merge.Time, and no later entry has
// one. A merge's inputs alone prove nothing: an earlier merge may have made a delete of a header whose expiry a newer one extends.

// orphanFilter finds the orphans of one merge.
type orphanFilter struct {
	manifest *model.Manifest
	// later holds the later entries until laterPrefixes holds the element prefixes of their headers.
	later         []model.Entry
	laterPrefixes map[string]bool
	// prefix is that of the last collection that the merge has met, and isDead tells whether its elements are orphans.
	prefix []byte
	isDead bool
}

// DropOrphans makes the merge omit the elements of deleted, replaced and expired collections. The files of manifest, which has the
// inputs, must stay until the merge ends. later holds every entry of the primary after manifest and the merge's own entries.
func (m *Merge) DropOrphans(manifest *model.Manifest, later []model.Entry) {
	m.orphans = &orphanFilter{manifest: manifest, later: later}
}

// isOrphan takes the merge's records other than strings, in order. It runs within runOpen.
func (m *Merge) isOrphan(r *record) bool {
	filter := m.orphans
	switch {
	case filter == nil || r.deleted:
		return false
	case r.valueType.IsCollection(): // A newer header may have replaced it, which a later merge will find.
		filter.prefix, filter.isDead = model.AppendElementPrefix(filter.prefix[:0], r.key, model.GetIncarnation(r.valueType, r.value)), false
		return false
	case r.valueType != model.TypeElement:
		return false
	case len(filter.prefix) == 0 || !bytes.HasPrefix(r.key, filter.prefix):
		owner, incarnation, name, _ := model.ParseElementKey(r.key)
		filter.prefix = append(filter.prefix[:0], r.key[:len(r.key)-len(name)]...)
		filter.isDead = !filter.hasLaterHeader() && !m.mayHaveHeader(owner, incarnation)
	}
	return filter.isDead
}

func (f *orphanFilter) hasLaterHeader() bool {
	if f.laterPrefixes == nil {
		f.laterPrefixes = make(map[string]bool)
		for index := range f.later {
			for _, operation := range f.later[index].Operations() {
				if operation.Type.IsCollection() {
					f.laterPrefixes[string(model.AppendElementPrefix(nil, operation.Key, model.GetIncarnation(operation.Type, operation.Value)))] = true
				}
			}
		}
		f.later = nil
	}
	return f.laterPrefixes[string(f.prefix)]
}

// mayHaveHeader reports whether the newest record of owner cannot be read, or is a header of incarnation that this merge does
// not remove as expired.
func (m *Merge) mayHaveHeader(owner []byte, incarnation model.Decree) (isLive bool) {
	visit := func(file *model.TableFile, newest record) {
		// A header that outlasts its elements would return with a hole in a restored cluster whose time is earlier.
		if file == nil || slices.Contains(m.result.listReplacedFiles(), *file) {
			newest.applyTime(m.Time)
		}
		isLive = !newest.deleted && model.GetIncarnation(newest.valueType, newest.value) == incarnation
	}
	if index, isFound := slices.BinarySearchFunc(m.entries, owner, func(entry *record, key []byte) int { return bytes.Compare(entry.key, key) }); isFound {
		visit(nil, *m.entries[index])
		return isLive
	}
	err := m.store.searchLayers(m.partition, m.orphans.manifest, newLookupKey(owner, nil), readRandom, visit)
	return isLive || err != nil
}
