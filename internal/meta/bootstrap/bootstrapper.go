// Package bootstrap creates a cluster, and tells whether the leader can answer operators.
package bootstrap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/reconfiguration"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// bootstrapTimeout is how long a bootstrap waits for every node to report an empty data directory.
const bootstrapTimeout = 10 * time.Second

// Bootstrapper stores the first definition, and creates the partitions.
type Bootstrapper struct {
	*leadership.View
	registry    *members.Registry
	proposals   *proposal.Queue
	nodes       *liveness.Tracker
	partitions  *partitions.Table
	operations  *operation.Runner
	definitions *definition.Editor
	executor    *reconfiguration.Executor

	survey       contentsSurvey
	bootstrapped bool
}

func NewBootstrapper(
	view *leadership.View, registry *members.Registry, proposals *proposal.Queue, nodes *liveness.Tracker,
	partitions *partitions.Table, operations *operation.Runner, definitions *definition.Editor, executor *reconfiguration.Executor,
) *Bootstrapper {
	return &Bootstrapper{
		View: view, registry: registry, proposals: proposals, nodes: nodes, partitions: partitions, operations: operations,
		definitions: definitions, executor: executor, bootstrapped: len(view.State.Partitions) > 0,
	}
}

func (b *Bootstrapper) IsBootstrapped() bool { return b.bootstrapped }

// contentsSurvey collects what the nodes' data directories hold. Each bootstrap starts a new one, because an earlier
// answer may predate the mount of a disk.
type contentsSurvey struct {
	id uint64
	// answers maps a node's name to the wire.TaskReply.Contents of its newest process.
	answers map[string]string
	// isAsked holds the IDs of the connections that have been sent the task.
	isAsked map[uint64]bool
	archive archiveSurvey
}

// Bootstrap calls done once the partitions exist. If the service is empty, it first stores the definition in file,
// but only after every node of file has reported an empty data directory.
func (b *Bootstrapper) Bootstrap(file *config.Cluster, done func(api.Bootstrap, error)) {
	b.BootstrapWithOptions(file, api.BootstrapOptions{}, done)
}

// BootstrapWithOptions is Bootstrap with other options than the default ones.
func (b *Bootstrapper) BootstrapWithOptions(file *config.Cluster, options api.BootstrapOptions, done func(api.Bootstrap, error)) {
	if b.definitions.GetNewest() != nil || b.IsHalted() {
		b.waitForPartitions(file, options, done)
		return
	}
	if err := compareFiles(b.File, file); err != nil {
		done(api.Bootstrap{}, err)
		return
	}
	b.survey = contentsSurvey{id: b.operations.NewReplyID(), answers: make(map[string]string), isAsked: make(map[uint64]bool)}
	b.survey.archive = b.newArchiveSurvey(file, options)
	for _, name := range slices.Sorted(maps.Keys(b.nodes.GetConnections())) {
		b.RequestContents(leadership.Connection{ID: b.nodes.GetConnections()[name], Name: name})
	}
	isDecided := func() bool { return b.definitions.GetNewest() != nil || b.IsHalted() }
	b.operations.StartOperation(bootstrapTimeout, &operation.Operation{
		IsComplete: func() bool {
			return isDecided() || len(b.survey.listSilent(file)) == 0 && b.survey.archive.isComplete(file)
		},
		Finish: func(err error) {
			if err == nil && !isDecided() {
				if err = cmp.Or(b.survey.checkEmpty(file), b.survey.archive.checkAbsent(file)); err == nil {
					b.proposeFirstDefinition(file, options)
				}
			}
			if err != nil {
				done(api.Bootstrap{}, err)
			} else {
				b.waitForPartitions(file, options, done)
			}
		},
	})
}

// compareFiles refuses an operator's file that describes another cluster than the leader's. A bootstrap would not ask
// a node that only the leader's file has, and a `meta rebuild` may not wait for one that only the operator's has.
func compareFiles(leaderFile, operatorFile *config.Cluster) error {
	if operatorFile.Partitions != leaderFile.Partitions {
		return fmt.Errorf("the cluster file of the metadata leader has %d partitions, and this one has %d",
			leaderFile.Partitions, operatorFile.Partitions)
	}
	for _, node := range slices.Concat(leaderFile.Nodes, operatorFile.Nodes) {
		if _, found := leaderFile.FindNode(node.Name); !found {
			return fmt.Errorf("the cluster file of the metadata leader lacks node %s; restart the members with this file", node.Name)
		} else if _, found := operatorFile.FindNode(node.Name); !found {
			return fmt.Errorf("the cluster file of the metadata leader has node %s, and this one does not", node.Name)
		}
	}
	return nil
}

// RequestContents asks the process at connection to answer the running survey, if there is one.
func (b *Bootstrapper) RequestContents(connection leadership.Connection) {
	if survey := &b.survey; survey.answers != nil && b.definitions.GetNewest() == nil && !survey.isAsked[connection.ID] {
		survey.isAsked[connection.ID] = true
		delete(survey.answers, connection.Name)
		b.Driver.SendNode(connection.ID, &wire.Task{ID: survey.id, Kind: wire.TaskReportContents})
		if archive := &survey.archive; archive.url != "" {
			b.Driver.SendNode(connection.ID, &wire.Task{ID: archive.id, Kind: wire.TaskFindArchive, Name: string(archive.url)})
		}
	}
}

func (b *Bootstrapper) HandleContents(connection leadership.Connection, reply *wire.TaskReply) {
	if survey := &b.survey; survey.answers != nil && reply.ID == survey.id && connection.ID == b.nodes.GetConnections()[connection.Name] {
		survey.answers[connection.Name] = reply.Contents
	} else if survey.archive.url != "" && reply.ID == survey.archive.id {
		survey.archive.replies[connection.Name] = reply
	}
}

// listSilent returns the nodes of file that have not answered.
func (s *contentsSurvey) listSilent(file *config.Cluster) (names []string) {
	for _, node := range file.Nodes {
		if _, HasAnswered := s.answers[node.Name]; !HasAnswered {
			names = append(names, node.Name)
		}
	}
	return names
}

// checkEmpty returns an error unless every node of file has answered, and no node holds data.
func (s *contentsSurvey) checkEmpty(file *config.Cluster) error {
	for _, name := range slices.Sorted(maps.Keys(s.answers)) {
		if contents := s.answers[name]; contents != "" {
			return fmt.Errorf("the cluster is not new, so nothing was stored: the data directory of %s holds %s. Check the mounts of "+
				"the members. To start over, save the data with `salvor inspect --export`, and empty the directory", name, contents)
		}
	}
	if silent := s.listSilent(file); len(silent) > 0 {
		return fmt.Errorf("%w, and %d did not answer within %v, such as %s; nothing was stored",
			api.ErrBootstrapIncomplete, len(silent), bootstrapTimeout, silent[0])
	}
	return nil
}

func (b *Bootstrapper) proposeFirstDefinition(file *config.Cluster, options api.BootstrapOptions) {
	definition := leadership.NewDefinition(file, b.State, b.registry.GetCommonMemberVersion())
	definition.Origin, definition.KeyHash = max(b.Stamp, model.UnrecordedOrigin+1), file.KeyHash
	definition.AwaitsRestore = options.AwaitsRestore
	b.definitions.ProposeDefinition(definition)
	b.proposals.Next.Addresses = leadership.ListFileAddresses(file, definition)
	for _, node := range file.Nodes {
		id, _ := definition.FindNode(node.Name)
		b.executor.ProposeLocation(id, node.Zone, "") // The node reports its host.
		b.definitions.ProposeClusterClientPort(id, node.ClusterClientPort)
	}
}

// waitForPartitions calls done once the partitions exist. They are created when every node has registered.
func (b *Bootstrapper) waitForPartitions(file *config.Cluster, options api.BootstrapOptions, done func(api.Bootstrap, error)) {
	result := api.Bootstrap{Created: b.partitions.GetCount() == 0, Absent: []string{}}
	b.operations.StartOperation(operation.StoreTimeout, &operation.Operation{
		IsComplete: func() bool { return b.State.Rollback != "" || b.CheckReady(nil) == nil },
		Finish: func(err error) {
			result.Partitions = b.partitions.GetCount()
			for _, session := range b.nodes.ListSessions() {
				if name := b.GetNodeName(session.GetNode()); name != "" && !session.IsLive() {
					result.Absent = append(result.Absent, name)
				}
			}
			done(result, cmp.Or(err, b.CheckReady(nil), b.CheckPartitionCount(file.Partitions), b.checkPendingRestore(options)))
		},
	})
}

// CreatePartitions proposes each partition as sealed at the empty history, from where it opens like any other.
func (b *Bootstrapper) CreatePartitions() {
	b.bootstrapped = true
	ballot := b.GetBallotBase()
	for partition, nodes := range PlacePartitions(b.State) {
		record := &model.Record{
			Partition: model.PartitionID(partition), Epoch: 1, Ballot: ballot, Sealed: true,
			Seals: []model.Seal{{Fence: ballot, Time: b.Driver.GetWallTime()}},
		}
		for _, node := range nodes {
			record.Copies = append(record.Copies, model.Copy{Node: node})
		}
		b.executor.GrantRole(record, model.RoleAssembler)
		b.proposals.Next.Changes = append(b.proposals.Next.Changes, metastate.Change{Record: record})
	}
}

func PlacePartitions(state *metastate.State) [][model.ReplicaCount]model.NodeID {
	locations := make([]placement.Location, len(state.Definition.NodeNames))
	for index := range locations {
		stored := state.GetNode(model.NodeID(index))
		locations[index] = placement.Location{Zone: stored.Zone, Rack: stored.Address.Rack}
	}
	return placement.PlaceGroups(locations, state.Definition.GetKeyMap())
}
