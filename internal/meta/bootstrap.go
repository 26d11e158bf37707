package meta

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/placement"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// bootstrapTimeout is how long a new cluster waits for every node before it creates the partitions. A node with
// data reveals meanwhile that the cluster is not new.
const bootstrapTimeout = 10 * time.Second

// ErrNotBootstrapped refuses an operation of a service that has no definition.
var ErrNotBootstrapped = errors.New("the metadata service is empty. For a new cluster, run `salvor bootstrap`. " +
	"If the cluster has held data, stop its processes and check that their data directories are mounted")

// Bootstrap stores the definition in file unless there is one, and calls done once the partitions exist.
func (l *Leader) Bootstrap(file *config.Cluster, done func(admin.Bootstrap, error)) {
	if l.definition.newest == nil && !l.halted {
		if file.Partitions != l.file.Partitions {
			done(admin.Bootstrap{}, fmt.Errorf("the cluster file of the metadata leader has %d partitions, and this one has %d",
				l.file.Partitions, file.Partitions))
			return
		}
		definition := newDefinition(file, l.state, l.getCommonMemberVersion())
		definition.Origin = max(l.stamp, unrecordedOrigin+1)
		l.proposeDefinition(definition)
		l.command.Addresses = listFileAddresses(file, definition)
	}
	result := admin.Bootstrap{Created: len(l.partitions) == 0, Absent: []string{}}
	l.startOperation(bootstrapTimeout+storeTimeout, &operation{
		isComplete: func() bool { return l.state.Rollback != "" || l.CheckReady(nil) == nil },
		finish: func(err error) {
			result.Partitions = len(l.partitions)
			for _, session := range l.sessions {
				if name := l.GetNodeName(session.node); name != "" && !session.live {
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
		record := &proto.Record{
			Partition: proto.PartitionID(partition), Epoch: 1, Ballot: ballot, Sealed: true,
			Seals: []proto.Seal{{Fence: ballot, Time: l.driver.GetWallTime()}},
		}
		for _, node := range nodes {
			record.Copies = append(record.Copies, proto.Copy{Node: node})
		}
		l.grantRole(record, proto.RoleAssembler)
		l.command.Changes = append(l.command.Changes, Change{Record: record})
	}
}

func placePartitions(state *State) [][proto.ReplicaCount]proto.NodeID {
	racks := make([]string, len(state.Definition.NodeNames))
	for index := range racks {
		racks[index] = state.GetNode(proto.NodeID(index)).Address.Rack
	}
	return placement.Place(racks, state.Definition.Partitions)
}
