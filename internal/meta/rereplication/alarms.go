package rereplication

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A copy does not converge once it has received divergenceFactor times the size of its partition. Delayed merges
// raise that size, so the same holds for a copy that has received that multiple of what it first lacked, and now lacks more.
const divergenceFactor = 2

// partitionAlarms has one alarm for each cause, which counts the partitions and describes the first.
type partitionAlarms struct {
	causes, examples []string
	counts           []int
}

func (a *partitionAlarms) addPartition(cause string, partition model.PartitionID, detail string) {
	index := slices.Index(a.causes, cause)
	if index < 0 {
		index, a.causes, a.counts = len(a.causes), append(a.causes, cause), append(a.counts, 0)
		a.examples = append(a.examples, fmt.Sprint(partition, detail))
	}
	a.counts[index]++
}

// ListAlarms names the cause of everything that keeps a partition from three copies in the right locations.
func (s *Scheduler) ListAlarms() (alarms []string) {
	var stuck partitionAlarms
	overdue := fmt.Sprintf("it has passed its deadline of %v", s.GetDeadline())
	wallTime := s.leader.Driver.GetWallTime()
	isOverdue := func(partition model.PartitionID) bool {
		return !s.state.Policy.Paused && s.getRebuildAge(partition, wallTime) > s.GetDeadline()
	}
	for _, request := range s.queue {
		switch {
		case s.partitions[request.Partition].phase != requestQueued || request.Kind == MovedCopy:
		case !s.leader.GetRecord(request.Partition).Sealed && !s.partitions[request.Partition].isThirdDue: // The impaired member has its alarm.
		case request.Obstacle == ObstacleNoRoom:
			stuck.addPartition("no node has disk space beyond what its live writes need; add nodes or disk space", request.Partition, "")
		case request.Obstacle == ObstacleNoNode:
			stuck.addPartition("no further node can take a copy; start or add nodes", request.Partition, "")
		case s.state.Policy.Paused && request.Kind == SecondCopy:
			stuck.addPartition("it is paused although they refuse writes; run `salvor rebuild resume`", request.Partition, "")
		case isOverdue(request.Partition):
			stuck.addPartition(overdue, request.Partition, "")
		}
	}
	for _, partition := range s.active {
		state := &s.partitions[partition]
		for _, progress := range state.copies {
			var cause string
			switch {
			case progress.phase == copyStalled:
				cause = "a copy receives nothing; check the disks of its node and its sources, and the network between them"
			case !progress.isRunning():
			case progress.isDiverging || progress.receivedBytes > divergenceFactor*state.size && state.size > 0:
				cause = "a copy is slower than the writes that replace its tables; raise the rebuild's rate, or add disk space on its sources"
			case isOverdue(partition):
				cause = overdue
			}
			if cause != "" {
				sources := s.leader.GetNodeNames(s.appendSources(nil, s.leader.GetRecord(partition)))
				if len(sources) == 0 && s.leader.GetDefinition().HasArchive(s.leader.GetRecord(partition)) {
					sources = []string{"archive"}
				}
				stuck.addPartition(cause, partition, fmt.Sprintf(" on %s from %v", s.leader.GetNodeName(progress.node), sources))
				break // The alarm counts partitions, not copies.
			}
		}
	}
	for index, cause := range stuck.causes {
		alarms = append(alarms,
			fmt.Sprintf("the rebuild of %d partitions, such as %s, is not finishing: %s", stuck.counts[index], stuck.examples[index], cause))
	}
	// A scan of all partitions would take the leader's time from a mass recovery.
	state := &s.balance
	if s.leader.Now() >= state.misplacedUntil && !s.table.IsRecoveringMany() {
		state.misplaced, state.misplacedUntil = s.countMisplaced(), s.leader.Now()+time.Duration(len(s.partitions))*misplacedLifetimePerPartition
	}
	if misplaced := state.misplaced; misplaced.count > 0 {
		alarms = append(alarms, fmt.Sprintf("%d partitions, such as %d, have two copies in one %s; they move once another %s has a live "+
			"node with disk space that is not far above its share of copies", misplaced.count, misplaced.example, misplaced.domain, misplaced.domain))
	}
	return alarms
}

// misplacedLifetimePerPartition bounds the share of the leader's time that `status` spends in countMisplaced.
const misplacedLifetimePerPartition = 50 * time.Microsecond

// misplacement counts the partitions whose members span fewer zones or racks than the cluster permits.
type misplacement struct {
	count   int
	example model.PartitionID
	// domain is "zone" or "rack", for example.
	domain string
}

func (s *Scheduler) countMisplaced() (result misplacement) {
	locations := s.listLocations()
	zones, racks := make(map[string]bool), make(map[string]bool)
	for node, location := range locations {
		if stored := s.state.GetNode(model.NodeID(node)); stored.Address.Name != "" && !stored.Decommissioned {
			zones[location.Zone], racks[location.Rack] = true, true
		}
	}
	delete(zones, "")
	// isAvoidable reports whether three members in the given domains could span more of domainCount.
	isAvoidable := func(a, b, c string, domainCount int) bool {
		return domainCount >= 2 && a == b && b == c || domainCount >= model.ReplicaCount && (a == b || b == c || a == c)
	}
	for _, partition := range s.state.Partitions {
		members := partition.Record.WriteSet
		if len(members) != model.ReplicaCount {
			continue
		}
		switch a, b, c := locations[members[0].Node], locations[members[1].Node], locations[members[2].Node]; {
		case isAvoidable(a.Rack, b.Rack, c.Rack, len(racks)):
			result = misplacement{result.count + 1, partition.Record.Partition, "rack"}
		case isAvoidable(a.Zone, b.Zone, c.Zone, len(zones)):
			result = misplacement{result.count + 1, partition.Record.Partition, "zone"}
		}
	}
	return result
}
