// Package diagnosis explains why partitions are dead, and what an approval would lose. It changes no record, except that it has the
// nodes listed whose quarantine may repair a lost block.
package diagnosis

import (
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/meta/status"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// SurveyTimeout is how long a diagnosis waits for a live node's evidence.
	SurveyTimeout = 600 * time.Millisecond
	// listedDropHistoryLength bounds each partition's drop history in a diagnosis of the whole cluster.
	listedDropHistoryLength = 4

	causeReplacedDisk = "runs on another disk than before"
)

// Surveyor evaluates unfenced evidence, and has the tables verified on which a loss report depends.
type Surveyor struct {
	*leadership.View
	samples       *Sampler
	nodes         *liveness.Tracker
	partitions    *partitions.Table
	operations    *operation.Runner
	clock         *clustertime.Keeper
	members       *members.Monitor
	commits       *commit.Pipeline
	marks         *markholders.Tracker
	archiveReader *archiveread.Coordinator
	status        *status.Collector
	scheduler     *rereplication.Scheduler

	// nextTableVerificationAt is when the leader repeats its wire.VerifyTables.
	nextTableVerificationAt time.Duration
}

func NewSurveyor(
	view *leadership.View, samples *Sampler, nodes *liveness.Tracker, partitions *partitions.Table, operations *operation.Runner,
	clock *clustertime.Keeper, members *members.Monitor, commits *commit.Pipeline, marks *markholders.Tracker,
	archiveReader *archiveread.Coordinator, status *status.Collector, scheduler *rereplication.Scheduler,
) *Surveyor {
	return &Surveyor{
		View: view, samples: samples, nodes: nodes, partitions: partitions, operations: operations, clock: clock, members: members,
		commits: commits, marks: marks, archiveReader: archiveReader, status: status, scheduler: scheduler,
	}
}

// Evaluation is the decision that unfenced evidence supports for record.
type Evaluation struct {
	Record   *model.Record
	Decision recovery.Decision
	// SilentHolders lists the live mark holders that did not answer in time.
	SilentHolders []model.NodeID

	marks []markAnswer
	// unmarked is Decision before ApplyMarks.
	unmarked recovery.Decision
}

// SurveyPartitions evaluates partitions with one request to each live node. It fences nothing. silent lists the nodes
// without complete evidence.
func (s *Surveyor) SurveyPartitions(partitions []model.PartitionID, done func(findings []Evaluation, silent []model.NodeID, err error)) {
	s.surveyCopies(partitions, func(findings []Evaluation, silent []model.NodeID, err error) {
		if err != nil {
			done(findings, silent, err)
		} else {
			s.addMarksToSurvey(findings, false, func(err error) { done(findings, silent, err) })
		}
	})
}

// SurveyForApproval is SurveyPartitions for one partition. If token is that of the report that ends at the decree limit, that report stands.
// If it is that of the report from marks, the holders are asked again with a fence, so that the old write set acknowledges nothing beyond
// their answers. Any other token fences nothing.
func (s *Surveyor) SurveyForApproval(partition model.PartitionID, token string, done func(findings []Evaluation, silent []model.NodeID, err error)) {
	token = strings.TrimSuffix(token, api.ArchiveWaiverSuffix)
	s.surveyCopies([]model.PartitionID{partition}, func(findings []Evaluation, silent []model.NodeID, err error) {
		if loss := findings[0].Decision.Loss; err != nil || loss == nil || loss.Token == token {
			done(findings, silent, err)
			return
		}
		s.addMarksToSurvey(findings, false, func(err error) {
			if err != nil || findings[0].Decision.Loss.Token != token {
				done(findings, silent, err)
			} else {
				s.FenceHolders(findings, func(fenced []Evaluation, err error) { done(fenced, silent, err) })
			}
		})
	})
}

// surveyCopies is SurveyPartitions without the mark holders.
func (s *Surveyor) surveyCopies(partitions []model.PartitionID, done func(findings []Evaluation, silent []model.NodeID, err error)) {
	findings := make([]Evaluation, len(partitions))
	saved := make([]model.Decree, len(partitions))
	evidence := make([][]model.Evidence, len(partitions))
	items := make([][]wire.FenceItem, len(s.nodes.ListSessions()))
	for index, partition := range partitions {
		record := s.GetRecord(partition)
		findings[index].Record, saved[index] = record, s.partitions.GetEntry(partition).GetKnownCommitted(&s.State.Partitions[partition])
		for _, holder := range record.Copies {
			items[holder.Node] = append(items[holder.Node], wire.FenceItem{Partition: partition, Epoch: record.Epoch})
		}
	}
	var nodes, incomplete []model.NodeID
	for _, session := range s.nodes.ListSessions() {
		if session.IsLive() && len(items[session.GetNode()]) > 0 {
			nodes = append(nodes, session.GetNode())
		}
	}
	id := s.operations.NewReplyID()
	s.operations.AskNodes(id, nodes, func(node model.NodeID) wire.Message {
		return s.operations.NewSurvey(node, id, items[node])
	}, SurveyTimeout, func(node model.NodeID, message wire.Message) {
		if reply, isEvidence := message.(*wire.FenceReply); isEvidence {
			if reply.HasUnreadFiles {
				incomplete = append(incomplete, node)
			}
			for _, item := range reply.Evidence {
				if index, found := slices.BinarySearch(partitions, item.Partition); found {
					evidence[index] = append(evidence[index], item)
				}
			}
		}
	}, func(silent []model.NodeID, err error) {
		silent = slices.Concat(silent, incomplete)
		slices.Sort(silent)
		for index := range findings {
			if current := s.GetRecord(partitions[index]); findings[index].Record.Sealed && !current.Sealed {
				// The partition has opened during the survey, so its new writes would seem to contradict the seal.
				findings[index].Record, saved[index] = current, 0
				for item := range evidence[index] {
					evidence[index][item].Epoch = current.Epoch
				}
			}
			findings[index].Decision = s.EvaluateEvidence(findings[index].Record, saved[index], evidence[index])
		}
		if err != nil {
			done(findings, silent, err)
		} else {
			s.addArchiveToSurvey(findings, evidence, func(err error) { done(findings, silent, err) })
		}
	})
}

// EvaluateEvidence decides on unfenced evidence. The copies of a serving partition answer at different times, so under
// load they would seem to contradict each other: there the server's evidence decides, and the rest is only listed.
func (s *Surveyor) EvaluateEvidence(record *model.Record, savedCommitted model.Decree, evidence []model.Evidence) recovery.Decision {
	decision := recovery.DecideWithMarks(record, savedCommitted, evidence, s.marks.GetVerdicts())
	server := s.partitions.GetActiveServer(record.Partition)
	isFromServer := func(item model.Evidence) bool { return server != nil && item.Member == server.GetMember() }
	if index := slices.IndexFunc(evidence, isFromServer); index >= 0 {
		survivors := decision.Survivors
		decision = recovery.DecideWithMarks(record, savedCommitted, evidence[index:index+1], s.marks.GetVerdicts())
		decision.Survivors = survivors
		decision.WaitingFor = slices.DeleteFunc(decision.WaitingFor, func(node model.NodeID) bool {
			return s.nodes.GetSession(node).IsLive() && s.explainUnaskedCopy(server.Node, node) == ""
		})
		if decision.Loss != nil && len(decision.Loss.Blocks) > 0 && len(s.State.GetNode(server.Node).FormerDisks) > 0 {
			decision.WaitingFor = append(decision.WaitingFor, server.Node)
		}
		slices.Sort(decision.WaitingFor)
		decision.WaitingFor = slices.Compact(decision.WaitingFor)
	}
	return decision
}

// explainUnaskedCopy returns why a live node may have data that server has failed to get from it, or "".
func (s *Surveyor) explainUnaskedCopy(server, node model.NodeID) string {
	switch {
	case s.nodes.IsImpaired(node) || s.nodes.HasReportedSilence(server, node):
		return "runs, but the primary cannot rely on its answers"
	case len(s.State.GetNode(node).FormerDisks) > 0:
		return causeReplacedDisk
	default:
		return ""
	}
}

// Diagnose evaluates one partition or, if partition is nil, each that is dead or has lost blocks.
func (s *Surveyor) Diagnose(partition *model.PartitionID, done func(api.Diagnosis, error)) {
	historyLimit := 0
	if partition == nil {
		historyLimit = listedDropHistoryLength
	}
	s.DiagnoseBriefly(partition, func(diagnosis api.Diagnosis, err error) {
		for index := range diagnosis.Partitions {
			listed := &diagnosis.Partitions[index]
			listed.DropHistory = s.GetDropHistory(listed.ID, historyLimit)
		}
		done(diagnosis, err)
	})
}

// ListDiagnosedPartitions returns partition or, if that is nil, each that is dead or has lost blocks.
func (s *Surveyor) ListDiagnosedPartitions(partition *model.PartitionID) (partitions []model.PartitionID) {
	if partition != nil {
		return []model.PartitionID{*partition}
	}
	for id := range model.PartitionID(s.partitions.GetCount()) {
		if s.partitions.GetReportedServer(id) == nil || s.partitions.MayHaveLostBlocks(id) {
			partitions = append(partitions, id)
		}
	}
	return partitions
}

// addUnreportedPartitions returns the sorted union of listed and the partitions whose server has had no occasion to report its lost
// blocks: it has sent no periodic heartbeat since it applied the partition's record, or it may still be verifying an approved copy.
func (s *Surveyor) addUnreportedPartitions(listed []model.PartitionID) []model.PartitionID {
	all := slices.Clone(listed)
	for id := range model.PartitionID(s.partitions.GetCount()) {
		if server := s.partitions.GetReportedServer(id); server != nil && s.GetRecord(id).Revision.IsAfter(s.nodes.GetSession(server.Node).GetChangesRevision()) {
			all = append(all, id)
		} else if isSealedByApproval(s.GetRecord(id)) {
			all = append(all, id)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// DiagnoseBriefly is Diagnose without the drop histories, which are half of its size.
func (s *Surveyor) DiagnoseBriefly(partition *model.PartitionID, done func(api.Diagnosis, error)) {
	s.RequestTableVerification(partition)
	s.surveyAndDescribe(partition, nil, 0, done)
}

// surveyAndDescribe is DiagnoseBriefly without a request to read tables. The diagnosis has a TableCheck if checked, which is sorted, has elements.
func (s *Surveyor) surveyAndDescribe(partition *model.PartitionID, checked []model.PartitionID, lookupID uint64, done func(api.Diagnosis, error)) {
	listed := s.ListDiagnosedPartitions(partition)
	surveyed := listed
	if partition == nil {
		surveyed = s.addUnreportedPartitions(slices.Concat(listed, checked))
	}
	s.SurveyPartitions(surveyed, func(findings []Evaluation, silent []model.NodeID, err error) {
		diagnosis := api.Diagnosis{
			Partitions: make([]api.PartitionDiagnosis, 0, len(findings)), LocalErrors: s.nodes.ListLocalErrors(),
			Unresponsive: s.GetNodeNames(silent), Provenance: s.members.GetProvenance(), Conditions: s.status.GetStatus().Conditions,
			Unconfirmed: s.commits.ExplainUnconfirmedWrites(partition),
		}
		if len(checked) > 0 {
			diagnosis.TableCheck = s.checkTables(findings, checked, lookupID)
		}
		for index := range findings {
			found := &findings[index]
			if server := s.findSilentServer(found); server != nil {
				// A server that has connected during the survey was not asked.
				if name := s.GetNodeName(server.Node); !slices.Contains(diagnosis.Unresponsive, name) {
					diagnosis.Unresponsive = append(diagnosis.Unresponsive, name)
				}
				if partition != nil {
					diagnosis.Partitions = append(diagnosis.Partitions, s.describeSilentServer(found, server))
				}
				continue
			}
			if isVerifyingApprovedCopy(found) {
				diagnosis.Unverified = append(diagnosis.Unverified, found.Record.Partition)
			}
			// A serving partition whose server gave no evidence may seem to have lost decrees.
			_, isListed := slices.BinarySearch(listed, found.Record.Partition)
			hasLoss := found.Decision.Loss != nil && (isListed || len(found.Decision.Loss.Blocks) > 0)
			if partition != nil || hasLoss || len(s.listPendingBlocks(found)) > 0 || s.partitions.GetReportedServer(found.Record.Partition) == nil {
				diagnosis.Partitions = append(diagnosis.Partitions, s.DescribeEvaluation(found))
			}
		}
		brokenLinks := s.nodes.FindBrokenLinks()
		for index := range diagnosis.Partitions {
			described := &diagnosis.Partitions[index]
			described.State = s.partitions.GetReportedState(described.ID, brokenLinks).String()
		}
		if err != nil {
			done(diagnosis, err)
		} else {
			s.addQuarantinedCopies(&diagnosis, partition, func(err error) { done(diagnosis, err) })
		}
	})
}
