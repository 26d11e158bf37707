// Package snapshots holds the states of one partition that exports are reading. A snapshot keeps its tables on the disk and its
// entries in memory, so it ends with its last page, with an error, and after idleTimeout.
package snapshots

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	idleTimeout = 30 * time.Second
	// maxSnapshotCount bounds the snapshots of one partition. A further one replaces the one with the oldest read.
	maxSnapshotCount = 4
)

type snapshot struct {
	*table.Snapshot
	id       uint64
	position model.Position
	losses   model.LossState
	// pageIndex is the last page that was asked for. start is its first key, and next that of the following page once it is known.
	pageIndex   uint64
	start, next []byte
	expiresAt   time.Duration
	unpin       func()
}

// Set holds the snapshots of one partition under one ballot. The zero value has none.
type Set struct {
	ballot model.Ballot
	// snapshots is in the order of their last reads.
	snapshots []*snapshot
}

// Source is the present state of a serving replica.
type Source struct {
	Tables    *engine.Engine
	Partition model.PartitionID
	Ballot    model.Ballot
	Manifest  *model.Manifest
	// Entries follow Manifest, and end at Position.
	Entries  []model.Entry
	Position model.Position
	Time     model.ClusterTime
	Losses   model.LossState
}

func (s *Set) removeSnapshot(removed *snapshot) {
	if index := slices.Index(s.snapshots, removed); index >= 0 {
		s.snapshots = slices.Delete(s.snapshots, index, index+1)
		removed.unpin()
	}
}

func (s *Set) expireSnapshot(tables *engine.Engine, current *snapshot) {
	if remaining := current.expiresAt - tables.Host.Now(); remaining > 0 && slices.Contains(s.snapshots, current) {
		id := current.id // The timer must not keep the entries of a removed snapshot in memory.
		tables.Host.RunAfter(remaining, func() {
			if current := s.findSnapshot(id); current != nil {
				s.expireSnapshot(tables, current)
			}
		})
	} else {
		s.removeSnapshot(current)
	}
}

func (s *Set) findSnapshot(id uint64) *snapshot {
	if index := slices.IndexFunc(s.snapshots, func(other *snapshot) bool { return other.id == id }); index >= 0 {
		return s.snapshots[index]
	}
	return nil
}

// openSnapshot returns the snapshot of query at its page, or nil.
func (s *Set) openSnapshot(source *Source, query *wire.ExportQuery) *snapshot {
	for s.ballot != source.Ballot && len(s.snapshots) > 0 { // A later ballot may have discarded their uncommitted entries.
		s.removeSnapshot(s.snapshots[0])
	}
	s.ballot = source.Ballot
	current, expiresAt := s.findSnapshot(query.Snapshot), source.Tables.Host.Now()+idleTimeout
	switch {
	case current == nil && query.PageIndex == 0:
		if len(s.snapshots) == maxSnapshotCount {
			s.removeSnapshot(s.snapshots[0])
		}
		current = &snapshot{
			Snapshot: table.NewSnapshot(source.Partition, source.Manifest, slices.Clone(source.Entries), source.Time),
			id:       query.Snapshot, position: source.Position, losses: source.Losses,
			expiresAt: expiresAt, unpin: source.Tables.PinManifest(source.Partition, source.Manifest),
		}
		s.snapshots = append(s.snapshots, current)
		s.expireSnapshot(source.Tables, current)
		return current
	case current == nil:
		return nil
	case query.PageIndex == current.pageIndex+1 && current.next != nil:
		current.pageIndex, current.start, current.next = query.PageIndex, current.next, nil
	case query.PageIndex != current.pageIndex:
		return nil
	}
	current.expiresAt = expiresAt
	s.snapshots = append(slices.DeleteFunc(s.snapshots, func(other *snapshot) bool { return other == current }), current)
	return current
}

// ReadPage calls done with the response to the encoded wire.ExportQuery, which holds once barrier is committed, or with the error of the tables.
func (s *Set) ReadPage(source *Source, encoded []byte, done func(response wire.Response, barrier model.Decree, err error)) {
	var query wire.ExportQuery
	if err := model.Decode(encoded, &query); err != nil {
		done(wire.Response{Status: wire.StatusInvalid, Detail: fmt.Sprintf("the export query is malformed: %v", err)}, 0, nil)
		return
	}
	current := s.openSnapshot(source, &query)
	if current == nil {
		done(wire.Response{}, 0, nil)
		return
	}
	var page, next []byte
	start, store := current.start, source.Tables.Store
	source.Tables.ReadForClient(source.Partition, current.Manifest, true, func() (err error) {
		var records []byte
		records, next, err = store.ReadSnapshot(current.Snapshot, start)
		page = model.Append(nil, &wire.ExportPage{
			Position: current.position, Records: records, IsLast: next == nil, Losses: current.losses, StartHash: xxh3.Hash(start), NextHash: xxh3.Hash(next),
		})
		return err
	}, func(err error) {
		if !errors.Is(err, engine.ErrOverloaded) && (err != nil || next == nil) {
			s.removeSnapshot(current)
		} else if err == nil && current.pageIndex == query.PageIndex {
			current.next = next
		}
		done(wire.Response{Found: true, Value: page}, current.position.Decree, err)
	})
}
