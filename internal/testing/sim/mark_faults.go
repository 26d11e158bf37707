package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// loneSurvivorPeriod outlasts the leader's wait for a second witness.
const loneSurvivorPeriod = 4 * time.Second

// leaveLoneSurvivor cuts the power of all nodes. Of one write set of the survivor, which is often the lying disk, no other
// member returns soon.
func (s *schedule) leaveLoneSurvivor(survivor *Node) {
	if s.random.IntN(2) == 0 {
		survivor = s.lossyNode
	}
	record := s.GetRecord(model.PartitionID(s.random.IntN(s.Config.Partitions)))
	if record == nil {
		return
	}
	s.countFault("lone survivor", survivor.Address())
	for _, node := range s.Nodes {
		truth, cut := &s.machines[node.ID], fault.PowerCut{Torn: s.random.IntN(2) == 0, Seed: s.random.Uint64()}
		if truth.losesPowerOnExit = false; node == s.lossyNode && s.random.IntN(4) != 0 {
			truth.hasReplacedDisk, cut.LoseSynced = true, 1+s.drawPause()
		}
		node.CutPower(cut)
		delay := s.drawPause() / 8
		if node != survivor && slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return member.Node == node.ID }) {
			delay += loneSurvivorPeriod
		}
		s.runDuringFaults(delay, node.Start)
	}
}

func (s *schedule) changeHolderCount(*Node) {
	assignment := fmt.Sprint("mark_holders=", s.random.IntN(model.MaxHolderCount+1))
	s.countFault("holder count change", assignment)
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Settings, error)) {
		leader.SetSettings([]string{assignment}, done)
	}, func(api.Settings, error) {})
}

// HasMarkAlarm reports whether alarm is that of node's log having ended below a remote mark.
func (n *Node) HasMarkAlarm(alarm string) bool {
	return strings.HasPrefix(alarm, n.Address().String()+": the log ended below its remote mark")
}

// checkMarkAlarms requires that no intact, honest disk is accused of having lost synced writes.
func (s *schedule) checkMarkAlarms() error {
	alarms := s.GetLeader().GetStatus().Alarms
	for _, node := range s.Nodes {
		if !slices.ContainsFunc(alarms, node.HasMarkAlarm) {
			continue
		}
		s.Coverage["alarm for a missed mark"]++
		if truth := s.machines[node.ID]; !truth.hasReplacedDisk && !truth.hasDamagedLog {
			return fmt.Errorf("the honest disk of %v has an alarm: %v", node.Address(), alarms)
		}
	}
	return nil
}
