package archive

import (
	"cmp"
	"slices"
)

func compareCheckpointKeys(a, b checkpointKey) int {
	return cmp.Or(cmp.Compare(a.Position.Decree, b.Position.Decree), cmp.Compare(a.DeletionSequence, b.DeletionSequence))
}

// sortCheckpoints reads the manifests of those that have the same position, as after a merge or a salvage.
func (l *listing) sortCheckpoints() (err error) {
	ranks := map[string][]uint64{}
	compare := func(a, b keyedObject[checkpointKey]) int {
		return cmp.Or(compareCheckpointKeys(a.key, b.key), cmp.Compare(a.key.WriterBallot, b.key.WriterBallot), slices.Compare(ranks[a.Name], ranks[b.Name]))
	}
	slices.SortStableFunc(l.checkpoints, compare)
	var tied []keyedObject[checkpointKey]
	for index := 1; index < len(l.checkpoints); index++ {
		if compare(l.checkpoints[index-1], l.checkpoints[index]) == 0 {
			tied = append(tied, l.checkpoints[index-1:index+1]...)
		}
	}
	for _, checkpoint := range slices.Compact(tied) {
		if ranks[checkpoint.Name], err = l.readNewestFileID(checkpoint); ignoreDamage(err) != nil {
			return err
		}
	}
	slices.SortStableFunc(l.checkpoints, compare)
	return nil
}

// readNewestFileID returns the ballot and the sequence of the checkpoint's newest table.
func (l *listing) readNewestFileID(checkpoint keyedObject[checkpointKey]) (newest []uint64, err error) {
	manifest, err := l.archive.readManifest(checkpoint)
	for _, file := range manifest.Files {
		if id := []uint64{uint64(file.ID.Ballot), file.ID.Sequence}; slices.Compare(id, newest) > 0 {
			newest = id
		}
	}
	return newest, err
}
