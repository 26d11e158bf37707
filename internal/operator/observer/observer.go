// Package observer finds the best source of reports about a cluster: the metadata leader or, when the members have no
// quorum, the processes that still run.
package observer

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// probeDelay is how long the leader may take to answer before the members are asked whether there is one.
	probeDelay = 200 * time.Millisecond
	// silenceTimeout is how long a process may take to begin its answer before it counts as down.
	silenceTimeout = 600 * time.Millisecond
)

// Source answers the questions that change nothing. *admin.Client is one.
type Source interface {
	triage.Source
	GetPartitions(ctx context.Context) (*api.PartitionList, error)
	GetHistory(ctx context.Context, partition model.PartitionID) (*api.History, error)
	Diagnose(ctx context.Context, partition *model.PartitionID) (*api.Diagnosis, error)
	CopyDiagnosis(ctx context.Context, leader string, output io.Writer) (isAllWell bool, err error)
}

// Observation is a cluster's status, and the source of further reports that agree with it.
type Observation struct {
	Source
	Status *api.Status
}

// Observer observes one cluster.
type Observer struct {
	Client  *admin.Client
	Cluster *config.Cluster
	// OnSilence, if not nil, receives the members to power on when no process answers. Observe then keeps trying, because
	// the processes may be starting.
	OnSilence func(advice string)
}

// Observe returns the leader's status or, as soon as it is clear that no election can end, a provisional one. If partition
// is not nil, a provisional observation is accurate for that partition only.
func (o Observer) Observe(ctx context.Context, partition *model.PartitionID) (*Observation, error) {
	raceContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var provisional *Observation
	var provisionalErr error
	var group sync.WaitGroup
	group.Go(func() {
		if provisional, provisionalErr = o.awaitQuorumLoss(raceContext, partition); provisional != nil || provisionalErr != nil {
			cancel()
		}
	})
	status, err := o.Client.GetStatus(raceContext)
	cancel()
	group.Wait()
	switch {
	case err == nil:
		status.AddConditions(o.Client.ListOwnConditions()...)
		status.AddConditions(o.Client.ListMemberCredentialConditions(ctx, status)...)
		return &Observation{o.Client, status}, nil
	case provisional != nil:
		provisional.Status.AddConditions(o.Client.ListMemberCredentialConditions(ctx, provisional.Status)...)
		return provisional, nil
	default:
		return nil, cmp.Or(provisionalErr, err)
	}
}

// awaitQuorumLoss returns a provisional observation once the members cannot elect a leader, or nil when ctx ends.
func (o Observer) awaitQuorumLoss(ctx context.Context, partition *model.PartitionID) (*Observation, error) {
	for sleep.ForDuration(ctx, probeDelay) == nil {
		members := o.probeMembers(ctx)
		if ctx.Err() != nil || members.mayHaveLeader() {
			continue
		}
		views := o.collectViews(ctx, members, partition)
		switch {
		case ctx.Err() != nil:
		case slices.ContainsFunc(views.nodes, func(view *wire.NodeView) bool { return view.HasLease }):
			// Only a leader with a quorum grants leases, so it may be slow, or out of this machine's reach.
		case members.countRunning() > 0 || len(views.nodes) > 0:
			return o.newProvisionalObservation(members, views)
		case o.OnSilence != nil:
			o.OnSilence(members.describeQuorum().Advice)
			o.OnSilence = nil
		}
	}
	return nil, nil
}
