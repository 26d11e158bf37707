package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// changeChunkLength is the number of changes that a thread takes at a time.
const changeChunkLength = 64

// ApplyInParallel is Apply for a command with at most one change of each partition. runParallel calls work for each index
// below count.
func (s *State) ApplyInParallel(revision model.Revision, command *Command, runParallel func(count int, work func(index int))) {
	s.applyCommand(revision, command, func(changes []Change) {
		chunks := slices.Collect(slices.Chunk(changes, changeChunkLength))
		runParallel(len(chunks), func(index int) {
			var remaining []Change
			for _, change := range chunks[index] {
				if s.isIndependent(change.Record) {
					s.applyChange(change)
				} else {
					remaining = append(remaining, change)
				}
			}
			chunks[index] = remaining
		})
		s.applyChanges(slices.Concat(chunks...))
	})
}

// isIndependent reports whether the change to next leaves the nodes and the number of partitions as they are.
func (s *State) isIndependent(next *model.Record) bool {
	return int(next.Partition) < len(s.Partitions) &&
		!slices.ContainsFunc(s.Partitions[next.Partition].Record.Copies, func(holder model.Copy) bool { return next.FindCopy(holder.Node) == nil })
}
