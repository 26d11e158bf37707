package meta

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// bootstrapTimeout is how long a bootstrap waits for every node to report an empty data directory.
const bootstrapTimeout = 10 * time.Second

// ErrNotBootstrapped refuses an operation of a service that has no definition.
var ErrNotBootstrapped = errors.New("the metadata service is empty. For a new cluster, run `salvor bootstrap`. " +
	"If the cluster has held data, stop its processes and check that their data directories are mounted")

// contentsSurvey collects what the nodes' data directories hold. Each bootstrap starts a new one, because an earlier
// answer may predate the mount of a disk.
type contentsSurvey struct {
	id uint64
	// answers maps a node's name to the wire.TaskReply.Contents of its newest process.
	answers map[string]string
	// isAsked holds the IDs of the connections that have been sent the task.
	isAsked map[uint64]bool
}

// Bootstrap calls done once the partitions exist. If the service is empty, it first stores the definition in file,
// but only after every node of file has reported an empty data directory.
func (l *Leader) Bootstrap(file *config.Cluster, done func(api.Bootstrap, error)) {
	if l.definition.newest != nil || l.halted {
		l.waitForPartitions(file, done)
		return
	}
	if err := compareFiles(l.file, file); err != nil {
		done(api.Bootstrap{}, err)
		return
	}
	l.definition.survey = contentsSurvey{id: l.newReplyID(), answers: make(map[string]string), isAsked: make(map[uint64]bool)}
	for _, name := range slices.Sorted(maps.Keys(l.connections)) {
		l.requestContents(Connection{ID: l.connections[name], Name: name})
	}
	isDecided := func() bool { return l.definition.newest != nil || l.halted }
	l.startOperation(bootstrapTimeout, &operation{
		isComplete: func() bool { return isDecided() || len(l.definition.survey.listSilent(file)) == 0 },
		finish: func(err error) {
			if err == nil && !isDecided() {
				if err = l.definition.survey.checkEmpty(file); err == nil {
					l.proposeFirstDefinition(file)
				}
			}
			if err != nil {
				done(api.Bootstrap{}, err)
			} else {
				l.waitForPartitions(file, done)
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

// requestContents asks the process at connection to answer the running survey, if there is one.
func (l *Leader) requestContents(connection Connection) {
	if survey := &l.definition.survey; survey.answers != nil && l.definition.newest == nil && !survey.isAsked[connection.ID] {
		survey.isAsked[connection.ID] = true
		delete(survey.answers, connection.Name)
		l.driver.SendNode(connection.ID, &wire.Task{ID: survey.id, Kind: wire.TaskReportContents})
	}
}

func (l *Leader) handleContents(connection Connection, reply *wire.TaskReply) {
	if survey := &l.definition.survey; survey.answers != nil && reply.ID == survey.id && connection.ID == l.connections[connection.Name] {
		survey.answers[connection.Name] = reply.Contents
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

func (l *Leader) proposeFirstDefinition(file *config.Cluster) {
	definition := newDefinition(file, l.state, l.getCommonMemberVersion())
	definition.Origin = max(l.stamp, model.UnrecordedOrigin+1)
	l.proposeDefinition(definition)
	l.command.Addresses = listFileAddresses(file, definition)
	for _, node := range file.Nodes {
		id, _ := definition.FindNode(node.Name)
		l.proposeZone(id, node.Zone)
	}
}

// waitForPartitions calls done once the partitions exist. They are created when every node has registered.
func (l *Leader) waitForPartitions(file *config.Cluster, done func(api.Bootstrap, error)) {
	result := api.Bootstrap{Created: len(l.partitions) == 0, Absent: []string{}}
	l.startOperation(storeTimeout, &operation{
		isComplete: func() bool { return l.state.Rollback != "" || l.CheckReady(nil) == nil },
		finish: func(err error) {
			result.Partitions = len(l.partitions)
			for _, session := range l.sessions {
				if name := l.GetNodeName(session.node); name != "" && !session.isLive() {
					result.Absent = append(result.Absent, name)
				}
			}
			done(result, cmp.Or(err, l.CheckReady(nil), l.CheckPartitionCount(file.Partitions)))
		},
	})
}

// CheckPartitionCount refuses the count of a cluster file with which keys would map to the wrong partitions.
func (l *Leader) CheckPartitionCount(count int) error {
	if stored := l.cluster.Partitions; stored != 0 && count != stored {
		return fmt.Errorf("the cluster has %d partitions, and the cluster file has %d", stored, count)
	}
	return nil
}

// createPartitions proposes each partition as sealed at the empty history, from where it opens like any other.
func (l *Leader) createPartitions() {
	l.bootstrapped = true
	ballot := l.getBallotBase()
	for partition, nodes := range placePartitions(l.state) {
		record := &model.Record{
			Partition: model.PartitionID(partition), Epoch: 1, Ballot: ballot, Sealed: true,
			Seals: []model.Seal{{Fence: ballot, Time: l.driver.GetWallTime()}},
		}
		for _, node := range nodes {
			record.Copies = append(record.Copies, model.Copy{Node: node})
		}
		l.grantRole(record, model.RoleAssembler)
		l.command.Changes = append(l.command.Changes, metastate.Change{Record: record})
	}
}

func placePartitions(state *metastate.State) [][model.ReplicaCount]model.NodeID {
	locations := make([]placement.Location, len(state.Definition.NodeNames))
	for index := range locations {
		stored := state.GetNode(model.NodeID(index))
		locations[index] = placement.Location{Zone: stored.Zone, Rack: stored.Address.Rack}
	}
	return placement.Place(locations, state.Definition.Partitions)
}
