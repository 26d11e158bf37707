package table

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// SalvageLimits tells which records of an older copy may fill a gap.
type SalvageLimits struct {
	// ProvenThrough is the decree through which a digest proves the copy to be of the partition's history. A later record is
	// another history's, unless the partition has written its key since the gap.
	ProvenThrough model.Decree
	// Excluded has the keys whose records may be stale.
	Excluded model.KeyRangeSet
	// Remaining has the keys that stay lost unless they have a record. The output repeats no record that is already above the gap.
	Remaining model.KeyRangeSet
}

type salvageFilter struct {
	SalvageLimits
	// newer holds the layers above the gap.
	newer []layer
}

// LimitToSalvage applies limits to an extraction that is to replace gap in target. The extraction fails with ErrDamaged at a
// record of another history that a read of target would reach.
func (m *Merge) LimitToSalvage(target *model.Manifest, gap *model.Gap, limits SalvageLimits) {
	layers := slices.Collect(iterateLayers(target))
	m.salvage = &salvageFilter{limits, layers[:findGapLayer(layers, gap)]}
}

// isSalvaged reports whether the output may have r.
func (m *Merge) isSalvaged(r *record) (bool, error) {
	if m.salvage == nil {
		return true, nil
	}
	if m.salvage.Excluded.Contains(r.key) {
		return false, nil
	}
	decree := max(r.decree, r.decreeBound)
	isProven := decree <= m.salvage.ProvenThrough
	if isProven && !m.salvage.Remaining.Contains(r.key) {
		return true, nil
	}
	isHidden, err := m.isHiddenByNewerLayer(r.key)
	if err == nil && !isHidden && !isProven {
		err = fmt.Errorf("%w: the older copy has a write at decree %d that the partition lacks", ErrDamaged, decree)
	}
	return !isHidden, err
}

// isHiddenByNewerLayer reports whether a readable record or a gap above the salvaged gap decides key.
func (m *Merge) isHiddenByNewerLayer(key []byte) (bool, error) {
	target := newLookupKey(key, nil)
	for _, newer := range m.salvage.newer {
		if !newer.covers(key) {
			continue
		}
		if newer.gap != nil {
			return true, nil
		}
		hasRecord, err := m.store.searchFile(m.partition, newer.file, &target, readRandom, func(*model.TableFile, record) {})
		if AsCorruption(err) == nil && (hasRecord || err != nil) {
			return hasRecord, err
		}
	}
	return false, nil
}
