package diagnosis

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// DiagnoseWithTables is DiagnoseBriefly of the whole cluster, which also has the tables of checked read. Without that, a bad block
// that no read has met is in no report. Only the reads since the first call with lookupID count, unless that is 0.
func (s *Surveyor) DiagnoseWithTables(checked []model.PartitionID, lookupID uint64, done func(api.Diagnosis, error)) {
	checked = slices.Compact(slices.Sorted(slices.Values(checked)))
	if count := len(checked); count > 0 && int(checked[count-1]) >= s.partitions.GetCount() {
		done(api.Diagnosis{}, fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", checked[count-1], s.partitions.GetCount()-1))
		return
	}
	s.RequestTableVerification(nil)
	s.sendTableVerification(checked, false, lookupID)
	s.surveyAndDescribe(nil, checked, lookupID, done)
}

// checkTables returns how far the tables of checked are read. findings includes those partitions.
func (s *Surveyor) checkTables(findings []Evaluation, checked []model.PartitionID, lookupID uint64) *api.TableCheck {
	check := &api.TableCheck{Covered: []model.PartitionID{}, Pending: []model.PartitionID{}}
	for index := range findings {
		found := &findings[index]
		if _, isChecked := slices.BinarySearch(checked, found.Record.Partition); !isChecked {
			continue
		}
		server, loss, sources := s.partitions.GetActiveServer(found.Record.Partition), found.Decision.Loss, s.listReadSources(found)
		hasReport := loss != nil && !loss.IsContradiction() && (server == nil || len(loss.Blocks) > 0 && s.findSilentServer(found) == nil)
		isRereading := func(source recovery.Survivor) bool {
			return source.Tables != nil && found.Record.FindCopy(source.Member.Node) != nil && !slices.Contains(source.Tables.FinishedLookups, lookupID)
		}
		switch {
		case lookupID != 0 && slices.ContainsFunc(sources, isRereading):
			check.Pending = append(check.Pending, found.Record.Partition)
		case hasReport:
			check.Covered = append(check.Covered, found.Record.Partition)
		case slices.ContainsFunc(sources, func(source recovery.Survivor) bool { return source.Tables == nil }):
		case len(sources) == 0 || slices.ContainsFunc(sources, func(source recovery.Survivor) bool { return source.Tables.VerifiedBytes < source.Tables.TotalBytes }):
			check.Pending = append(check.Pending, found.Record.Partition)
		case !slices.ContainsFunc(sources, func(source recovery.Survivor) bool { return hasUnapprovedBlock(found.Record, &source) }):
			check.Covered = append(check.Covered, found.Record.Partition)
		}
	}
	return check
}

// listReadSources returns the server among the survivors of found or, if the partition is dead, all of them.
func (s *Surveyor) listReadSources(found *Evaluation) []recovery.Survivor {
	server := s.partitions.GetActiveServer(found.Record.Partition)
	return slices.DeleteFunc(slices.Clone(found.Decision.Survivors), func(survivor recovery.Survivor) bool {
		return server != nil && survivor.Member.Node != server.Node
	})
}

func hasUnapprovedBlock(record *model.Record, survivor *recovery.Survivor) bool {
	return slices.ContainsFunc(survivor.LostBlocks, func(block model.LostBlock) bool { return !record.IsAccepted(block) })
}
