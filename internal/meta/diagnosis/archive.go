package diagnosis

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// archiveSurveyTimeout is how long a diagnosis waits for the archive.
const archiveSurveyTimeout = 3 * time.Second

// NeedsArchive reports whether the archive may reduce the loss of found.
func (s *Surveyor) NeedsArchive(found *Evaluation) bool {
	return found.Decision.Problem != recovery.ProblemNone && s.GetDefinition().HasArchive(found.Record) && s.partitions.GetActiveServer(found.Record.Partition) == nil
}

// mayBenefitFromArchive is NeedsArchive, and also holds for lost blocks, which the nodes repair from a readable archive.
func (s *Surveyor) mayBenefitFromArchive(found *Evaluation) bool {
	loss := found.Decision.Loss
	return s.NeedsArchive(found) || loss != nil && len(loss.Blocks) > 0 && s.GetDefinition().HasArchive(found.Record)
}

// addArchiveToSurvey decides again those of findings that the archive may improve, and then calls done. evidence has
// the answers of each finding's nodes. A survey of one partition, as before an approval, takes no earlier answer on trust.
func (s *Surveyor) addArchiveToSurvey(findings []Evaluation, evidence [][]model.Evidence, done func(error)) {
	var awaited []model.PartitionID
	for index := range findings {
		record := findings[index].Record
		if s.mayBenefitFromArchive(&findings[index]) && (len(findings) == 1 || !s.archiveReader.GetAnswer(record).IsCurrent(s.Now())) {
			awaited = append(awaited, record.Partition)
			s.archiveReader.RequestEvidence(record.Partition)
		}
	}
	finish := func(err error) {
		for index := range findings {
			found := &findings[index]
			if answer := s.archiveReader.GetAnswer(found.Record); answer != nil && s.NeedsArchive(found) {
				found.Decision = s.EvaluateEvidence(answer.CompleteRecord(found.Record), found.Decision.Floor, answer.AppendEvidence(evidence[index], found.Record.Epoch))
			}
		}
		done(err)
	}
	if len(awaited) == 0 || !s.nodes.MayHaveLiveNode() {
		finish(nil)
		return
	}
	s.operations.StartOperation(archiveSurveyTimeout, &operation.Operation{Finish: finish, IsComplete: func() bool {
		for len(awaited) > 0 && !s.archiveReader.IsReadPending(awaited[0]) {
			awaited = awaited[1:]
		}
		return len(awaited) == 0
	}})
}

// explainArchive continues the reason of a diagnosis that lacks the archive among its survivors.
func (s *Surveyor) explainArchive(found *Evaluation) string {
	switch answer := s.archiveReader.GetAnswer(found.Record); {
	case !s.mayBenefitFromArchive(found):
		return ""
	case found.Decision.UsesArchive():
		return explainPartialRead(answer)
	case s.CheckServerArchiveAccess(found) != nil:
		return "; " + s.CheckServerArchiveAccess(found).Error()
	case s.IsArchiveReadPending(found):
		return "; the archive has NOT been read yet, and may hold more: diagnose again before an approval"
	case answer.Error != "":
		return "; the archive could NOT be read, and may hold more: repair the access to it before an approval (" + answer.Error + ")"
	case s.isDirectoryEmpty(found):
		return "; " + api.ArchiveNotFoundWarning + ", and may hold more: no live node has a restorable position in its directory, " +
			"so check that it is mounted before an approval"
	case !s.NeedsArchive(found) || answer.PartialError != "":
		return explainPartialRead(answer)
	default:
		return "; the archive holds no restorable position"
	}
}

// explainPartialRead warns of a position that may be from a node's own disk, because another node could not read the directory.
func explainPartialRead(answer *planner.ArchiveAnswer) string {
	if answer == nil || answer.PartialError == "" {
		return ""
	}
	return "; the archive could NOT be read by every node, and may hold more: repair the access to it before an approval (" + answer.PartialError + ")"
}

// CheckServerArchiveAccess fails if the lost blocks of found may be in an archive that other nodes can read, and its server cannot.
func (s *Surveyor) CheckServerArchiveAccess(found *Evaluation) error {
	answer, server := s.archiveReader.GetAnswer(found.Record), s.partitions.GetActiveServer(found.Record.Partition)
	switch {
	case server == nil || !s.mayBenefitFromArchive(found):
		return nil
	case s.archiveReader.LacksAccess(found.Record, server.Node):
		remedy := ""
		if s.GetDefinition().HasDirectoryStore() {
			remedy = ", and check that every live node has mounted the same directory"
		}
		return fmt.Errorf("the archive could NOT be read by %s, which serves the partition, but by another node, and may hold the lost keys: "+
			"repair the access of %[1]s, or stop it so that another copy serves, before an approval%s", s.GetNodeName(server.Node), remedy)
	case s.GetDefinition().HasDirectoryStore() && (answer == nil || !answer.IncludesServer):
		// The server cannot tell its own disk from the store.
		return fmt.Errorf("the archive has NOT been read yet by %s and the other nodes, and may hold more: diagnose again before an approval",
			s.GetNodeName(server.Node))
	default:
		return nil
	}
}
