package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Invariant: before a server stores a record, the archive has a lineage that contains the record's leadership.

// lineageKey is the first revision of the last leadership of a lineage.
type lineageKey struct {
	Epoch              model.ServiceEpoch
	Term, Index, Stamp uint64
}

func (lineageKey) getKind() string { return ".lineage" }

func (k lineageKey) getRevision() model.Revision {
	return model.Revision{Epoch: k.Epoch, Term: k.Term, Index: k.Index, Stamp: k.Stamp}
}

func (a *Archive) getLineageDirectory() string { return a.cluster + "/lineage" }

func (a *Archive) listLineages() ([]keyedObject[lineageKey], error) {
	objects, err := listObjects(a.store, a.getLineageDirectory())
	return selectObjects[lineageKey](objects), err
}

// readLineages omits the corrupt ones of objects. Each lineage ends with the first entry of its last leadership.
func (a *Archive) readLineages(objects []keyedObject[lineageKey]) (lineages []model.Lineage, err error) {
	for _, object := range objects {
		var lineage model.Lineage
		if err := readEnvelope(a.store, object.Name, object.Size, &lineage); err == nil {
			lineages = append(lineages, lineage)
		} else if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnreadable) {
			return nil, err
		}
	}
	return lineages, nil
}

// ReadLineages returns the lineage of each branch whose servers have stored records.
func (a *Archive) ReadLineages() ([]model.Lineage, error) {
	objects, err := a.listLineages()
	if err != nil {
		return nil, err
	}
	return a.readLineages(objects)
}

// PutLineage stores lineage in place of its prefixes, unless the archive has its last leadership. It fails with ErrHigherBallot
// if the archive has a newer branch: ballots do not order two branches, so a record of lineage could displace that branch's.
func (a *Archive) PutLineage(lineage model.Lineage) error {
	key := lineageKey{lineage.GetEpoch(), lineage.Last.Term, lineage.Last.FirstIndex, lineage.Last.Stamp}
	start := key.getRevision()
	objects, err := a.listLineages()
	if err != nil {
		return err
	}
	newer, err := a.readLineages(slices.DeleteFunc(slices.Clone(objects), func(object keyedObject[lineageKey]) bool {
		return start.IsAfter(object.key.getRevision())
	}))
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(newer, func(stored model.Lineage) bool { return !stored.Contains(start) }):
		return fmt.Errorf("the archive follows a newer branch of the metadata log than term %d of service epoch %v: %w", start.Term, start.Epoch, ErrHigherBallot)
	case len(newer) > 0:
		return nil
	}
	lineage.Last.LastIndex, lineage.Last.LastBallot = start.Index, lineage.Last.BallotBase // Every node stores the same content.
	if err := a.putObject(formatName(a.getLineageDirectory(), key), encodeEnvelope(&lineage)); err != nil {
		return err
	}
	var prefixes []string
	for _, object := range objects {
		if object.key != key && lineage.Contains(object.key.getRevision()) {
			prefixes = append(prefixes, object.Name)
		}
	}
	_ = a.deleteObjects(prefixes) // A store that refuses deletions must still take uploads. The next leadership repeats it.
	return nil
}
