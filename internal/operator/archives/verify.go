package archives

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// Verification is the result of reading every object.
type Verification struct {
	ObjectsChecked int64     `json:"objects_checked"`
	BytesChecked   int64     `json:"bytes_checked"`
	Problems       []Problem `json:"problems"`
	ObjectsRemoved int       `json:"objects_removed"`
	// Gaps is as in Survey.
	Gaps []Gap `json:"gaps"`
}

// Problem is a corrupt or missing object.
type Problem struct {
	Object string `json:"object"`
	Cause  string `json:"cause"`
	// IsUnreadable is set for a file with a bad sector, which Verify never removes. IsRemovable is set for an object that it can remove.
	IsUnreadable bool `json:"-"`
	IsRemovable  bool `json:"-"`
}

// IsIntact reports whether no object is damaged, and the newest archived entries can be restored.
func (v *Verification) IsIntact() bool {
	return len(v.Problems) == 0 && !slices.ContainsFunc(v.Gaps, func(gap Gap) bool { return gap.To == nil })
}

// IsForked reports whether a partition has a fork marker, which no repair removes.
func (v *Verification) IsForked() bool {
	return slices.ContainsFunc(v.Gaps, func(gap Gap) bool { return gap.Cause == archive.ErrForked.Error() })
}

// DescribeRepair returns the steps that repair the archive, or "" if it is intact or no step does.
func (v *Verification) DescribeRepair() string {
	if v.IsIntact() || v.IsForked() {
		return ""
	}
	steps := "run "
	switch {
	case slices.ContainsFunc(v.Problems, func(problem Problem) bool { return problem.IsUnreadable }):
		// The file's other sectors may be the last copy of a block. Its deletion leaves the checkpoints that name it.
		steps = "run `salvor scrub`. Only if that reaches every node and leaves no block unrepairable, delete each file with a bad sector, " +
			"and run `archive verify --remove-damaged` and then "
	case v.ObjectsRemoved == 0 && slices.ContainsFunc(v.Problems, func(problem Problem) bool { return problem.IsRemovable }):
		steps = "run `archive verify --remove-damaged` and then "
	}
	return "Only the cluster that has written the archive can repair it. While every partition is healthy, " + steps + "`archive sync`."
}

// Verify checks every digest. If removesDamaged is set, it deletes the corrupt objects and the checkpoints that need them, so
// that a running cluster notices their absence.
func (s *Source) Verify(removesDamaged bool) (*Verification, error) {
	var found archive.Verification
	if err := s.archive.RunEach(s.PartitionCount+s.NodeCount, func(index int) error {
		if index < s.PartitionCount {
			return s.archive.VerifyPartition(model.PartitionID(index), &found)
		}
		return s.archive.VerifyBatches(model.NodeID(index-s.PartitionCount), &found)
	}); err != nil {
		return nil, err
	} else if err := s.archive.VerifyLineages(&found); err != nil {
		return nil, err
	}
	slices.SortFunc(found.Problems, func(a, b archive.Problem) int { return cmp.Compare(a.Name, b.Name) })
	result := &Verification{ObjectsChecked: found.ObjectCount, BytesChecked: found.ByteCount, Problems: []Problem{}}
	var damaged []string
	for _, problem := range found.Problems {
		result.Problems = append(result.Problems, Problem{
			problem.Name, problem.Err.Error(), errors.Is(problem.Err, archive.ErrUnreadable), len(problem.RemovableNames) > 0,
		})
		damaged = append(damaged, problem.RemovableNames...)
	}
	if slices.Sort(damaged); removesDamaged && len(damaged) > 0 {
		if s.CheckRemoval != nil {
			if err := s.CheckRemoval(s.listAffectedPartitions(damaged)); err != nil {
				return nil, err
			}
		}
		damaged = slices.Compact(damaged)
		if err := s.archive.RemoveDamagedObjects(damaged); err != nil {
			return nil, err
		}
		result.ObjectsRemoved = len(damaged)
	}
	survey, err := s.readSurvey(len(found.Problems) > 0)
	result.Gaps = survey.Gaps
	return result, err
}

// listAffectedPartitions returns the sorted partitions of which the named objects may have data. A batch can have that of any.
func (s *Source) listAffectedPartitions(names []string) (partitions []model.PartitionID) {
	isAffected, affectsAll := map[model.PartitionID]bool{}, false
	for _, name := range names {
		partition, isFound := s.archive.FindPartition(name)
		isAffected[partition], affectsAll = true, affectsAll || !isFound
	}
	for partition := range model.PartitionID(s.PartitionCount) {
		if affectsAll || isAffected[partition] {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}
