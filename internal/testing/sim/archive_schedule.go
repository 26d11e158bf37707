package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// lateRequestTimeout is how long after the end of the faults a request to the store may still arrive or be answered.
const lateRequestTimeout = 3 * time.Second

// RunArchiveSchedule is RunSchedule for a cluster that is given an archive, whose store has faults too.
func RunArchiveSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	s.faultsEnd *= 2 // Garbage collection starts after a retention period.
	settings := []string{"archive=" + string(ArchiveURL), fmt.Sprint("archive_retention=", s.drawDuration(time.Second, 6*time.Second))}
	s.After(s.drawPause(), func() { s.setSettingsUntilStored(settings) })
	s.faults = append(s.faults, (*schedule).disturbStore, (*schedule).disturbStore, (*schedule).damageObject)
	return s.run(func() error { return s.checkArchive(settings) })
}

func (s *schedule) setSettingsUntilStored(assignments []string) {
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Settings, error)) {
		leader.SetSettings(assignments, done)
	}, func(_ api.Settings, err error) {
		if err != nil {
			s.runDuringFaults(50*time.Millisecond, func() { s.setSettingsUntilStored(assignments) })
		}
	})
}

// disturbStore gives one fate to some or all requests, of node or of all nodes, for a while.
func (s *schedule) disturbStore(node *Node) {
	fates := [...]StoreFate{StoreIsSlow, StoreFails, StoreFails, StoreLoses, StoreIsLate, StoreDuplicates, StoreCorrupts}
	fate, end := fates[s.random.IntN(len(fates))], min(s.now+3*s.drawPause(), s.faultsEnd)
	sparsity, affectsAll := 1+s.random.IntN(3), s.random.IntN(2) == 0
	s.Store.slownessEnd = s.faultsEnd + lateRequestTimeout
	s.Store.Filter = func(request StoreRequest) (StoreFate, time.Duration) {
		if s.now >= end || !affectsAll && request.Node != node || s.random.IntN(sparsity) > 0 {
			return StoreSucceeds, 0
		}
		return fate, s.drawPause()
	}
}

// damageObject corrupts or deletes a stored object.
func (s *schedule) damageObject(*Node) {
	names := s.Store.ListNames()
	if len(names) == 0 {
		return
	}
	name := names[s.random.IntN(len(names))]
	if s.Store.monitor.damagedObjects[name] == nil {
		s.Store.monitor.damagedObjects[name] = slices.Clone(s.Store.GetContent(name))
	}
	if s.random.IntN(2) == 0 {
		s.countFault("corrupt object", name)
		s.CorruptObject(name)
	} else {
		s.countFault("lost object", name)
		s.checkError(s.Store.Delete([]string{name}))
	}
}

// checkArchive repairs the archive as the manual says. It must then be intact, reach every acknowledged write, and have no condition.
func (s *schedule) checkArchive(settings []string) error {
	s.finalizeUpgrade()
	s.Run(lateRequestTimeout)
	if err := s.SetSettings(settings...); err != nil {
		return err
	}
	for _, isRepaired := range []bool{false, true} {
		if err := s.SyncArchive(); err != nil {
			return err
		}
		source, err := s.OpenArchive()
		if err != nil {
			return err
		}
		if result, err := source.Verify(!isRepaired); err != nil {
			return err
		} else if isRepaired && !result.IsIntact() {
			return fmt.Errorf("the archive is damaged after its repair: %+v", result)
		}
	}
	for partition := range model.PartitionID(s.Config.Partitions) {
		head, _, err := s.ReadArchiveIndex(partition).ReadHead()
		if acknowledged := s.checker.partitions[partition].highestAcknowledged; err == nil && head.Position.Decree < acknowledged {
			err = fmt.Errorf("the archive reaches decree %d of partition %d after a sync, and %d is acknowledged", head.Position.Decree, partition, acknowledged)
		}
		if err != nil {
			return err
		}
	}
	for range settleRoundCount {
		if len(s.ListArchiveConditions()) == 0 {
			return cmp.Or(s.Err(), s.checkRestore())
		}
		s.Run(time.Second)
	}
	return fmt.Errorf("the archive keeps its conditions: %v", s.ListArchiveConditions())
}

// checkRestore requires that a new cluster gives the same answers after a restore.
func (s *schedule) checkRestore() error {
	var reads []*Call
	for index := range s.keyCount {
		reads = append(reads, s.Get(fmt.Sprint("key", index)))
	}
	syncErr := s.SyncArchive()
	source, err := s.OpenArchive()
	if err := cmp.Or(syncErr, err); err != nil {
		return err
	}
	request, gaps, err := source.PlanRestore(archive.Latest)
	if err != nil || len(gaps) > 0 {
		return cmp.Or(err, fmt.Errorf("the latest point has the gaps %v after a sync", gaps))
	}
	target := NewCluster(Options{Seed: ^s.options.Seed, Nodes: 3 + s.random.IntN(3), Partitions: s.Config.Partitions, Trace: s.options.Trace})
	defer target.Close()
	if err := target.RestoreArchive(s.Cluster, request); err != nil || !target.RunUntil(operatorTimeout, target.IsHealthy) {
		return fmt.Errorf("restore: %w", cmp.Or(err, target.Err(), errors.New("the cluster did not become healthy")))
	}
	for _, read := range reads {
		restored := target.Get(read.Key)
		if read.IsOK() && (!restored.IsOK() || restored.Value != read.Value) {
			return fmt.Errorf("%s has the value %d, and after a restore %d with the status %d", read.Key, read.Value, restored.Value, restored.Response.Status)
		}
	}
	return target.Err()
}

// ListArchiveConditions returns those of the status.
func (c *Cluster) ListArchiveConditions() []api.Condition {
	return slices.DeleteFunc(c.GetLeader().GetStatus().Conditions, func(condition api.Condition) bool {
		return condition.Kind != api.ConditionArchiveBehind
	})
}
