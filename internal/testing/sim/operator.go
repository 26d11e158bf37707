package sim

import (
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// operatorTimeout bounds an operator command, with its retries.
const operatorTimeout = 30 * time.Second

// StartCommand sends one operator request to the present leader, and does not wait for it.
func StartCommand[Result any](c *Cluster, start func(*meta.Leader, func(Result, error)), done func(Result, error)) {
	leader := c.meta.leader
	var zero Result
	if leader == nil || leader.paused {
		done(zero, meta.ErrNotLeader)
		return
	}
	leader.handle(func() {
		if err := leader.service.GetLeader().CheckReady(nil); err != nil && !errors.Is(err, c.meta.ignoredErr) {
			done(zero, err)
		} else {
			start(leader.service.GetLeader(), done)
		}
	})
}

// RunCommand runs the cluster until an operator request has its answer. Like the tool, it repeats the request
// when the leader changes.
func RunCommand[Result any](c *Cluster, start func(*meta.Leader, func(Result, error))) (result Result, err error) {
	for deadline := c.now + operatorTimeout; c.now < deadline && c.Err() == nil; c.Run(50 * time.Millisecond) {
		answered := false
		StartCommand(c, start, func(value Result, failure error) { result, err, answered = value, failure, true })
		if c.RunUntil(deadline-c.now, func() bool { return answered }) && !errors.Is(err, meta.ErrNotLeader) {
			return result, err
		}
	}
	return result, errors.Join(errors.New("the operator command timed out"), c.Err())
}

// Diagnose is `salvor diagnose --partition`.
func (c *Cluster) Diagnose(partition model.PartitionID) (api.PartitionDiagnosis, error) {
	diagnosis, err := RunCommand(c, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(&partition, done) })
	if err != nil {
		return api.PartitionDiagnosis{}, err
	}
	c.recordShownReports(&diagnosis)
	return diagnosis.Partitions[0], nil
}

// Recover is one request of `salvor recover`.
func (c *Cluster) Recover() (api.Recovery, error) {
	return RunCommand(c, func(leader *meta.Leader, done func(api.Recovery, error)) { leader.Recover(nil, done) })
}

// Approve is `salvor recover --partition --accept-loss`.
func (c *Cluster) Approve(partition model.PartitionID, token string) (api.Recovery, error) {
	c.checker.approvedTokens = append(c.checker.approvedTokens, token)
	return RunCommand(c, func(leader *meta.Leader, done func(api.Recovery, error)) {
		leader.Approve(partition, token, "operator", done)
	})
}

// SetRebuild is `salvor rebuild pause`, `resume` and `set`.
func (c *Cluster) SetRebuild(change api.RebuildChange) (api.RebuildStatus, error) {
	return RunCommand(c, func(leader *meta.Leader, done func(api.RebuildStatus, error)) { leader.SetRebuild(change, done) })
}

// Bootstrap is `salvor bootstrap`.
func (c *Cluster) Bootstrap() (api.Bootstrap, error) {
	return c.BootstrapWithOptions(api.BootstrapOptions{})
}

// BootstrapWithOptions is `salvor bootstrap --ignore-archive`, or the first request of `salvor restore`.
func (c *Cluster) BootstrapWithOptions(options api.BootstrapOptions) (api.Bootstrap, error) {
	c.meta.ignoredErr = meta.ErrNotBootstrapped
	defer func() { c.meta.ignoredErr = nil }()
	return RunCommand(c, func(leader *meta.Leader, done func(api.Bootstrap, error)) {
		leader.BootstrapWithOptions(c.Config, options, done)
	})
}

// SetSettings is `salvor settings set`.
func (c *Cluster) SetSettings(assignments ...string) error {
	_, err := RunCommand(c, func(leader *meta.Leader, done func(api.Settings, error)) { leader.SetSettings(assignments, done) })
	return err
}

// RebuildMeta is `salvor meta rebuild`.
func (c *Cluster) RebuildMeta(goneNodes ...string) (api.MetaRebuild, error) {
	return c.RunMetaRebuild(api.MetaRebuildRequest{Gone: goneNodes})
}

// RunMetaRebuild is RebuildMeta with all its parameters.
func (c *Cluster) RunMetaRebuild(request api.MetaRebuildRequest) (api.MetaRebuild, error) {
	c.meta.ignoredErr = meta.ErrRolledBack
	defer func() { c.meta.ignoredErr = nil }()
	return RunCommand(c, func(leader *meta.Leader, done func(api.MetaRebuild, error)) { leader.RestoreMetadata(request, done) })
}

// StartMetaRebuild sends one request of RunMetaRebuild, and does not wait for its answer.
func (c *Cluster) StartMetaRebuild(request api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	c.meta.ignoredErr = meta.ErrRolledBack
	defer func() { c.meta.ignoredErr = nil }()
	StartCommand(c, func(leader *meta.Leader, done func(api.MetaRebuild, error)) { leader.RestoreMetadata(request, done) }, done)
}

// RunTask is `salvor checkpoint` or `salvor scrub`.
func (c *Cluster) RunTask(kind wire.TaskKind) (state api.TaskState, err error) {
	id := c.random.Uint64()
	for deadline := c.now + operatorTimeout; c.now < deadline; c.Run(20 * time.Millisecond) {
		state, err = RunCommand(c, func(leader *meta.Leader, done func(api.TaskState, error)) { leader.PollTask(kind, id, done) })
		if err != nil || state.Done {
			return state, err
		}
	}
	return state, errors.New("the task did not finish")
}

// GetPartitionState returns partition's state according to the leader.
func (c *Cluster) GetPartitionState(partition model.PartitionID) wire.PartitionState {
	if leader := c.GetLeader(); leader != nil && leader.CheckReady(nil) == nil {
		return leader.GetPartitionState(partition)
	}
	return wire.StateDead
}

// IsHealthy reports whether the leader sees every partition healthy, and every member holds its role.
func (c *Cluster) IsHealthy() bool {
	for partition := range model.PartitionID(c.Config.Partitions) {
		if c.GetPartitionState(partition) != wire.StateHealthy || c.GetRoute(partition).State != wire.RouteWritable {
			return false
		}
		record := c.GetRecord(partition)
		for _, member := range record.WriteSet {
			node := c.Nodes[member.Node]
			if r := node.GetReplica(partition); r == nil || r.GetRole() != record.FindCopy(member.Node).Role || !node.run.node.HasLease() {
				return false
			}
		}
	}
	return true
}
