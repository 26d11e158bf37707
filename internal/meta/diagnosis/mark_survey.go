package diagnosis

import (
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// markAnswer is what one holder has supplied for the partition of an Evaluation.
type markAnswer struct {
	wire.MarkedPartition
	holder model.MarkHolder
	// isUninterrupted is set if holder.Run has answered.
	isUninterrupted bool
}

// markQuestion is one item of a wire.MarkSurvey.
type markQuestion struct {
	found  *Evaluation
	holder model.MarkHolder
}

// listMarkHolders returns the recorded holders, on their granted disks, of those members of record whose runs have ended or are down.
func (s *Surveyor) listMarkHolders(record *model.Record) (holders []model.MarkHolder) {
	for _, member := range record.WriteSet {
		grant := record.FindCopy(member.Node)
		run := s.State.GetNode(member.Node).FindMarkedRun(grant.Run)
		mayChangeHolders := grant.Run == s.GetRun(member.Node) && (s.nodes.GetSession(member.Node).IsLive() || s.marks.IsChangingHolders(member.Node))
		if run != nil && grant.Role.IsMember() && !mayChangeHolders {
			holders = append(holders, run.Holders...)
		}
	}
	return slices.DeleteFunc(holders, func(holder model.MarkHolder) bool { return !s.State.HasGeneration(holder.Member) })
}

// addMarksToSurvey asks the live mark holders about those of findings that end at the decree limit, and then calls done.
func (s *Surveyor) addMarksToSurvey(findings []Evaluation, isFence bool, done func(error)) {
	id, surveys, questions := s.operations.NewReplyID(), map[model.NodeID]*wire.MarkSurvey{}, map[model.NodeID][]markQuestion{}
	for index := range findings {
		found := &findings[index]
		if found.unmarked = found.Decision; !found.Decision.MayUseMarks(found.Record) {
			continue
		}
		for _, holder := range s.listMarkHolders(found.Record) {
			node := holder.Member.Node
			if !s.nodes.GetSession(node).IsLive() {
				continue
			} else if surveys[node] == nil {
				surveys[node] = &wire.MarkSurvey{ID: id, Run: s.GetRun(node), IsFence: isFence}
			}
			item := wire.MarkSurveyItem{Grant: holder.Grant, Partition: found.Record.Partition, Ballot: found.Record.Ballot, After: found.Decision.Point.Decree}
			surveys[node].Items, questions[node] = append(surveys[node].Items, item), append(questions[node], markQuestion{found, holder})
		}
	}
	if len(surveys) == 0 {
		done(nil)
		return
	}
	getSurvey := func(node model.NodeID) wire.Message { return surveys[node] }
	s.operations.AskNodes(id, slices.Sorted(maps.Keys(surveys)), getSurvey, SurveyTimeout, func(node model.NodeID, message wire.Message) {
		if reply, isReply := message.(*wire.MarkSurveyReply); isReply && len(reply.Partitions) == len(questions[node]) {
			for index, asked := range questions[node] {
				asked.found.marks = append(asked.found.marks, markAnswer{reply.Partitions[index], asked.holder, surveys[node].Run == asked.holder.Run})
			}
		}
	}, func(silent []model.NodeID, err error) {
		for _, node := range silent {
			for _, asked := range questions[node] {
				asked.found.SilentHolders = append(asked.found.SilentHolders, node)
			}
		}
		for index := range findings {
			s.ApplyMarks(&findings[index], &findings[index].Decision)
		}
		done(err)
	})
}

// FenceHolders asks the mark holders of findings again, and makes them refuse further marks. It returns new evaluations without an
// earlier answer.
func (s *Surveyor) FenceHolders(findings []Evaluation, done func(fenced []Evaluation, err error)) {
	fenced := make([]Evaluation, len(findings))
	for index := range findings {
		fenced[index] = Evaluation{Record: findings[index].Record, Decision: findings[index].unmarked}
	}
	s.addMarksToSurvey(fenced, true, func(err error) { done(fenced, err) })
}

// ApplyMarks narrows the loss of decision by those answers of found whose grants are still recorded. A member whose holder was dropped
// may have acknowledged more.
func (s *Surveyor) ApplyMarks(found *Evaluation, decision *recovery.Decision) {
	if len(found.marks) == 0 {
		return
	}
	var evidence recovery.MarkEvidence
	recorded := s.listMarkHolders(found.Record)
	for _, answer := range found.marks {
		if evidence.Keys = append(evidence.Keys, answer.Keys...); !answer.HasDecree || !slices.Contains(recorded, answer.holder) {
			continue
		}
		marked := recovery.MarkedDecree{Decree: answer.Decree, Run: answer.holder.Run, IsUninterrupted: answer.isUninterrupted}
		marked.IsRefuted = s.marks.GetVerdicts()[marked.Run] == recovery.MarkMissed
		if run := s.State.GetNode(answer.holder.Member.Node).FindMarkedRun(answer.holder.Run); run != nil {
			marked.PeerRuns = run.PeerRuns
		}
		evidence.Decrees = append(evidence.Decrees, marked)
	}
	decision.ApplyMarks(found.Record, evidence)
}
