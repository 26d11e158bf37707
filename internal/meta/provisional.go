package meta

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/bootstrap"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Provisional answers an operator's questions without a quorum, from the states of surviving members and the views of
// live nodes. It describes them with a Leader that never runs, so its reports have a leader's form. A member or node that
// is down may hold a later record, so no answer is a decision, and no loss report has a token.
type Provisional struct {
	leader   *Leader
	evidence [][]model.Evidence
	// incompleteNodes names the nodes whose evidence may lack a lost block.
	incompleteNodes []string
}

// provisionalDriver is the Driver of a Leader that handles no event.
type provisionalDriver struct {
	leadership.Driver
	wallTime int64
}

func (provisionalDriver) Now() time.Duration   { return 0 }
func (d provisionalDriver) GetWallTime() int64 { return d.wallTime }

// CaptureView captures the state. The result may run concurrently with later calls. It applies the commands that replay
// supplies, and encodes the state with no history except that of partition, which may be nil.
func (s *Service) CaptureView(partition *model.PartitionID, replay func(uint64, func(model.Revision, []byte) error) error) func() ([]byte, error) {
	captured := s.member.State.Clone()
	encodeBriefly := func(state *metastate.State) []byte {
		for index := range state.Partitions {
			if partition == nil || index != int(*partition) {
				state.Partitions[index].History = metastate.History{}
			}
		}
		return metastate.EncodeVersioned(state)
	}
	return func() ([]byte, error) {
		encoded := encodeBriefly(captured)
		var replayed *metastate.State // It shares no memory with the live state.
		err := replay(captured.Applied.Index, func(revision model.Revision, data []byte) (err error) {
			if replayed == nil {
				replayed, err = DecodeView(encoded)
			}
			command := &metastate.Command{}
			if err = cmp.Or(err, command.Decode(data)); err == nil {
				replayed.Apply(revision, command)
			}
			return err
		})
		if err != nil || replayed == nil {
			return encoded, err
		}
		return encodeBriefly(replayed), nil
	}
}

// DecodeView decodes the result of Service.CaptureView.
func DecodeView(data []byte) (*metastate.State, error) {
	state := &metastate.State{}
	return state, metastate.DecodeVersioned(data, state)
}

// NewProvisional takes ownership of the members' states and of the nodes' views. wallTime is in Unix nanoseconds.
func NewProvisional(file *config.Cluster, states []*metastate.State, views []*wire.NodeView, wallTime int64) (*Provisional, error) {
	service := NewService(provisionalDriver{wallTime: wallTime}, file, slog.New(slog.DiscardHandler))
	service.member.State = mergeViews(file, states, views)
	if err := service.member.LoadDefinition(); err != nil {
		return nil, err
	}
	state, viewsByNode := service.member.State, make(map[model.NodeID]*wire.NodeView)
	p := &Provisional{evidence: make([][]model.Evidence, len(state.Partitions))}
	for _, view := range views {
		node, isKnown := service.member.FindNodeID(view.Dump.Address.Name)
		if !isKnown || !isOfOrigin(view, state.Definition) {
			continue
		}
		stored := state.GetOrCreateNode(node)
		viewsByNode[node], stored.Address.Run, stored.Generation, stored.Software = view, view.Run, view.Dump.Generation, view.Dump.Software
		if view.HasUnreadFiles {
			p.incompleteNodes = append(p.incompleteNodes, view.Dump.Address.Name)
		}
		for _, item := range view.Evidence {
			if int(item.Partition) < len(p.evidence) {
				item.Epoch, item.Member.Node = state.Partitions[item.Partition].Record.Epoch, node
				p.evidence[item.Partition] = append(p.evidence[item.Partition], item)
			}
		}
	}
	for index := range state.Partitions {
		partition := &state.Partitions[index]
		if partition.Record.Revision.IsAfter(state.Applied) { // No member has the record.
			partition.Record = metastate.WidenUnknownLimit(partition.Record, p.evidence[index])
		}
		server := partition.Record.FindServer()
		if server != nil && server.Run == state.GetNode(server.Node).Address.Run && !servesWithoutLeader(partition.Record, viewsByNode) {
			server.Run = 0
		}
	}
	p.leader = newLeader(service, 0, 0)
	p.leader.nodes.LoadViews(viewsByNode)
	p.leader.marks.PresumeVerdicts(viewsByNode)
	for index, evidence := range p.evidence {
		p.leader.partitions.CountState(model.PartitionID(index))
		if slices.ContainsFunc(evidence, func(item model.Evidence) bool { return len(item.LostBlocks) > 0 }) {
			p.leader.partitions.SetLostBlocksExpiry(model.PartitionID(index), math.MaxInt64)
		}
	}
	return p, p.leader.CheckPartitionCount(file.Partitions)
}

// servesWithoutLeader reports whether the server of record answers clients, although nobody can change the record.
func servesWithoutLeader(record *model.Record, views map[model.NodeID]*wire.NodeView) bool {
	return !slices.ContainsFunc(record.Copies, func(holder model.Copy) bool {
		switch view := views[holder.Node]; {
		case !holder.Role.IsMember() && holder.Role != model.RoleReader:
			return false
		case view == nil || view.Run != holder.Run:
			return true
		default:
			return holder.Role == model.RolePrimary && view.IsIsolated || holder.Role == model.RoleReader && !view.HasLease
		}
	})
}

func isOfOrigin(view *wire.NodeView, definition *model.Definition) bool {
	return view.Dump.Definition == nil || view.Dump.Definition.Origin == definition.Origin
}

// mergeViews returns the newest of states, with the newest definition and records of views.
func mergeViews(file *config.Cluster, states []*metastate.State, views []*wire.NodeView) *metastate.State {
	state := &metastate.State{}
	for _, other := range states {
		if other.Applied.IsAfter(state.Applied) {
			state = other
		}
	}
	for _, view := range views {
		held := view.Dump.Definition
		if held != nil && (state.Definition == nil || isOfOrigin(view, state.Definition) && held.Revision.IsAfter(state.Definition.Revision)) {
			state.Definition = held
		}
	}
	if state.Definition == nil {
		state.Definition = leadership.NewImplicitDefinition(file, state)
	}
	for index, node := range file.Nodes {
		if id, found := state.Definition.FindNode(node.Name); found && state.GetNode(id).Address.Name == "" {
			*state.GetOrCreateNode(id) = metastate.NodeRecord{Address: node.GetAddress(id), Zone: file.Nodes[index].Zone}
		}
	}
	for id := len(state.Partitions); id < state.Definition.Partitions; id++ {
		state.Partitions = append(state.Partitions, metastate.Partition{
			Record: &model.Record{Partition: model.PartitionID(id), Seals: []model.Seal{{}}},
		})
	}
	for _, view := range views {
		if isOfOrigin(view, state.Definition) {
			mergeRecords(state, view.Dump.ListValidRecords(len(state.Partitions)))
		}
	}
	presumeFirstPlacement(state)
	return state
}

func isPresumed(record *model.Record) bool { return record.Epoch == 0 }

// presumeFirstPlacement gives each partition of which no process has a record the write set that a bootstrap would choose.
func presumeFirstPlacement(s *metastate.State) {
	if !slices.ContainsFunc(s.Partitions, func(partition metastate.Partition) bool { return isPresumed(partition.Record) }) {
		return
	}
	for id, nodes := range bootstrap.PlacePartitions(s) {
		if record := s.Partitions[id].Record; isPresumed(record) {
			for _, node := range nodes {
				record.Copies = append(record.Copies, model.Copy{Node: node, Role: model.RoleBackup, Generation: s.GetNode(node).Generation})
			}
			record.DecreeLimit = metastate.UnknownDecreeLead
			metastate.SetWriteSet(record)
		}
	}
}

// mergeRecords replaces the records that are older than those in records, and raises the generations to the ones they name.
func mergeRecords(s *metastate.State, records []*model.Record) {
	for _, record := range records {
		if partition := &s.Partitions[record.Partition]; record.Revision.IsAfter(partition.Record.Revision) {
			partition.Record, partition.Committed = record, 0 // An approval may have lowered the committed point.
			for _, member := range record.WriteSet {
				node := s.GetOrCreateNode(member.Node)
				node.Generation = max(node.Generation, member.Generation)
			}
		}
	}
}

// GetStatus is Leader.GetStatus without the members, of which only the caller knows.
func (p *Provisional) GetStatus() api.Status { return p.leader.GetStatusWithoutMembers() }

// ListPartitions is Leader.ListPartitions.
func (p *Provisional) ListPartitions() api.PartitionList { return p.leader.ListPartitions() }

// GetHistory is Leader.GetHistory. It is empty unless a member's state has the history of partition.
func (p *Provisional) GetHistory(partition model.PartitionID) api.History {
	return p.leader.GetHistory(partition)
}

// Diagnose is Leader.Diagnose.
func (p *Provisional) Diagnose(partition *model.PartitionID) api.Diagnosis {
	l := p.leader
	result := api.Diagnosis{Partitions: []api.PartitionDiagnosis{}, LocalErrors: l.nodes.ListLocalErrors(), Unresponsive: append([]string{}, p.incompleteNodes...)}
	for _, id := range l.ListDiagnosedPartitions(partition) {
		stored := &l.State.Partitions[id]
		decision := l.EvaluateEvidence(stored.Record, stored.Committed, p.evidence[id])
		described := l.DescribeEvaluation(&diagnosis.Evaluation{Record: stored.Record, Decision: decision})
		if absent := recovery.ListAbsentMembers(stored.Record, decision.Survivors); described.Verdict == recovery.VerdictProven && len(absent) > 0 {
			described.Verdict, described.MayHaveContinued = recovery.VerdictUnproven, l.GetNodeNames(absent)
			described.Reason += "; that holds only if the partition has not continued on " + strings.Join(described.MayHaveContinued, " or ") +
				" under a later record, which only a metadata quorum can tell"
		}
		described.DropHistory = l.GetDropHistory(id, 0)
		if isPresumed(stored.Record) {
			described.Reason = "no running member or node has a record of the partition, so its first placement is presumed"
		}
		if described.Loss != nil {
			described.Loss.Token = ""
		}
		result.Partitions = append(result.Partitions, described)
	}
	return result
}
