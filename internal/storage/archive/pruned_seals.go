package archive

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// readPrunedSeals sets clipRecord and sealSources. A record without its oldest approved seals shows no earlier position to be
// valid, so those seals are taken from the older records that still had them.
func (l *listing) readPrunedSeals() error {
	l.clipRecord = l.record
	for _, object := range slices.Backward(l.records) {
		seals := l.clipRecord.Seals
		if len(seals) == 0 || seals[0].Pruned != model.PrunedApproved || object.key.Ballot < seals[0].Position.Ballot {
			break
		} else if l.record.OmittedBallots.Contains(object.key.Ballot) {
			continue
		}
		older, err := l.archive.readRecord(l.partition, object)
		if ignoreDamage(err) != nil {
			return err
		} else if err != nil {
			continue
		}
		if earlier, isKnown := listSealsThrough(older, seals[0]); isKnown {
			extended := *l.record
			extended.Seals = append(earlier, seals[1:]...)
			l.clipRecord, l.sealSources = &extended, append(l.sealSources, object.key)
		}
	}
	return nil
}

// listSealsThrough returns the seals of older that precede seal, and then seal, if older lacks no approval directly before seal.
// The ballot of older is at least that of seal's position, so any seal between the two is at or beyond that position.
func listSealsThrough(older *model.Record, seal model.Seal) (seals []model.Seal, isKnown bool) {
	if older.IsVoid(seal.Position) {
		return nil, false
	}
	for _, earlier := range older.Seals {
		if earlier.Position.Decree < seal.Position.Decree {
			seals = append(seals, earlier)
		} else if earlier.Pruned == model.PrunedApproved {
			return nil, false
		}
	}
	seal.Pruned = model.PrunedProven
	return append(seals, seal), true
}
