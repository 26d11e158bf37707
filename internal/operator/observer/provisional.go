package observer

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// processViews holds the answers of the running processes to api.PathView.
type processViews struct {
	members []*metastate.State
	nodes   []*wire.NodeView
}

// collectViews asks the running members and every node at once. A process that fails to answer counts as down.
func (o Observer) collectViews(ctx context.Context, members memberProbe, partition *model.PartitionID) (views processViews) {
	views.members, views.nodes = make([]*metastate.State, len(members.reports)), make([]*wire.NodeView, len(o.Cluster.Nodes))
	var group sync.WaitGroup
	for index, member := range members.cluster.Metas {
		if members.reports[index] == nil {
			continue
		}
		group.Go(func() {
			data, err := o.Client.GetMemberView(ctx, member, partition, silenceTimeout)
			if state, decodeErr := meta.DecodeView(data); err == nil && decodeErr == nil {
				views.members[index] = state
			}
		})
	}
	for index, node := range o.Cluster.Nodes {
		group.Go(func() {
			data, err := o.Client.GetNodeView(ctx, node, partition, silenceTimeout)
			if view := new(wire.NodeView); err == nil && model.Decode(data, view) == nil && view.Dump.Address.Name == node.Name {
				views.nodes[index] = view
			}
		})
	}
	group.Wait()
	return processViews{removeZeros(views.members), removeZeros(views.nodes)}
}

func removeZeros[Element comparable](elements []Element) []Element {
	var zero Element
	return slices.DeleteFunc(elements, func(element Element) bool { return element == zero })
}

// provisionalSource is the Source of a cluster without a leader.
type provisionalSource struct {
	state   *meta.Provisional
	status  *api.Status
	cluster *config.Cluster
}

func (o Observer) newProvisionalObservation(members memberProbe, views processViews) (*Observation, error) {
	state, err := meta.NewProvisional(members.cluster, views.members, views.nodes, time.Now().UnixNano())
	if err != nil {
		return nil, err
	}
	status := state.GetStatus()
	status.Provenance, status.Metas = api.Provenance{Provisional: true, Metadata: members.describeQuorum()}, members.listMembers()
	status.AddConditions(api.NewCondition(api.ConditionNoQuorum, api.SubjectCluster, status.Metadata.Advice))
	return &Observation{&provisionalSource{state, &status, o.Cluster}, &status}, nil
}

func (s *provisionalSource) GetPartitions(context.Context) (*api.PartitionList, error) {
	return new(s.state.ListPartitions()), nil
}

func (s *provisionalSource) checkPartition(partition *model.PartitionID) error {
	if partition != nil && int(*partition) >= s.cluster.Partitions {
		return fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", *partition, s.cluster.Partitions-1)
	}
	return nil
}

func (s *provisionalSource) GetHistory(_ context.Context, partition model.PartitionID) (*api.History, error) {
	if err := s.checkPartition(&partition); err != nil {
		return nil, err
	}
	return new(s.state.GetHistory(partition)), nil
}

func (s *provisionalSource) Diagnose(_ context.Context, partition *model.PartitionID) (*api.Diagnosis, error) {
	if err := s.checkPartition(partition); err != nil {
		return nil, err
	}
	diagnosis := s.state.Diagnose(partition)
	diagnosis.Provenance, diagnosis.Conditions = s.status.Provenance, s.status.Conditions
	return &diagnosis, nil
}

func (s *provisionalSource) DiagnoseBriefly(ctx context.Context, _ string) (*api.Diagnosis, error) {
	return s.Diagnose(ctx, nil)
}

func (s *provisionalSource) CopyDiagnosis(ctx context.Context, _ string, output io.Writer) (isAllWell bool, err error) {
	diagnosis, err := s.Diagnose(ctx, nil)
	if err != nil {
		return false, err
	}
	return diagnosis.IsAllWell(), admin.EncodeJSON(output, diagnosis)
}
