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
	// newer holds the layers of target above the gap.
	target *model.Manifest
	newer  []layer
	// hasLastingRecord is the result of Merge.HasLastingRecord.
	hasLastingRecord bool
}

// LimitToSalvage applies limits to an extraction that is to replace gap in target. The extraction fails with ErrDamaged at a
// record of another history that a read of target would reach.
func (m *Merge) LimitToSalvage(target *model.Manifest, gap *model.Gap, limits SalvageLimits) {
	layers := slices.Collect(iterateLayers(target))
	m.salvage = &salvageFilter{SalvageLimits: limits, target: target, newer: layers[:findGapLayer(layers, gap)]}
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

// HasLastingRecord reports whether a finished extraction with LimitToSalvage has written a record that is no orphan in the target. The
// next merge drops an orphan, so a salvage that counted it as progress would repeat forever.
func (m *Merge) HasLastingRecord() bool { return m.salvage.hasLastingRecord }

// noteSalvagedRecord follows the write of r.
func (m *Merge) noteSalvagedRecord(r *record) {
	filter := m.salvage
	if filter == nil || filter.hasLastingRecord {
		return
	}
	if filter.hasLastingRecord = r.deleted || r.valueType != model.TypeElement; filter.hasLastingRecord {
		return
	}
	owner, incarnation, _, _ := model.ParseElementKey(r.key)
	err := m.store.searchLayers(m.partition, filter.target, newLookupKey(owner, nil), readRandom, func(_ *model.TableFile, header record) {
		filter.hasLastingRecord = !header.deleted && model.GetIncarnation(header.valueType, header.value) == incarnation
	})
	filter.hasLastingRecord = filter.hasLastingRecord || err != nil // A merge keeps the elements of a header that it cannot read.
}
