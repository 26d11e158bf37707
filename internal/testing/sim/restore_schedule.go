package sim

import (
	"path"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// registrationDuration is the time in which nearly every started node registers.
const registrationDuration = 60 * time.Millisecond

// backup is an image of a disk, with the run and the generation that were registered when it was taken.
type backup struct {
	image      fault.Image
	run        model.RunID
	generation model.Generation
	// isExposed is set once a start on the unchanged image has registered as another generation.
	isExposed bool
}

// RunRestoreSchedule is RunSchedule with repeated restores of disks and of single files, and runs that end unregistered.
func RunRestoreSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	s.faults = s.faults[:1+s.random.IntN(len(s.faults))]
	s.faults = append(s.faults, (*schedule).takeBackup, (*schedule).restoreAndRestart, (*schedule).restartWithShortRun)
	if seed%2 == 1 {
		s.faults = []func(*schedule, *Node){(*schedule).evictCache} // No restart then interrupts the sequences.
	}
	s.disableRedundantEvidence()
	for start := s.drawDuration(300*time.Millisecond, time.Second); start < s.faultsEnd; start += loneSurvivorPeriod + time.Second {
		s.After(start, func() { s.startSequence((*schedule).restoreRepeatedly) })
	}
	s.faultsEnd += loneSurvivorPeriod
	return s.run(func() error { return nil })
}

func (s *schedule) takeBackup(node *Node) {
	truth, stored := &s.machines[node.ID], s.GetState().GetNode(node.ID)
	if node == s.lossyNode || node.run != nil && node.run.id == stored.Address.Run {
		s.tracef("backup %d of %v", len(truth.backups), node.Address())
		truth.backups = append(truth.backups, &backup{image: node.Disk.Snapshot(), run: stored.Address.Run, generation: stored.Generation})
	}
}

// restorableNames lists what a restore replaces. Only the lying disk gets less than the whole directory.
var restorableNames = [...]string{".", ".", "log", "log", "identity"}

func (s *schedule) restoreAndRestart(node *Node) {
	s.startOnBackup(node, s.restoreBackup(node, restorableNames[s.random.IntN(len(restorableNames))]))
	s.restartLater(node)
}

// restoreBackup restores name from one of node's backups. It returns that backup if it has replaced the whole disk.
func (s *schedule) restoreBackup(node *Node, name string) *backup {
	truth := &s.machines[node.ID]
	if len(truth.backups) == 0 {
		return nil
	}
	index := s.random.IntN(len(truth.backups))
	chosen := truth.backups[index]
	if node != s.lossyNode && s.isResumableRun(node, chosen.run) {
		return nil
	}
	s.tracef("%v gets its backup %d", node.Address(), index)
	if truth.hasReplacedDisk = true; node == s.lossyNode && name != "." {
		truth.hasDamagedLog, s.hasRestoredLog = true, s.hasRestoredLog || name == "log"
		s.restoreFiles(node, chosen.image, name)
		return nil
	}
	node.Restore(chosen.image)
	return chosen
}

// startOnBackup starts node, and requires that an image which has once lost its generation never regains it.
// restored may be nil.
func (s *schedule) startOnBackup(node *Node, restored *backup) {
	node.Start()
	if node.run == nil || restored == nil {
		return
	}
	run, wasExposed := node.run, restored.isExposed
	s.After(registrationDuration/2, func() {
		stored := s.GetState().GetNode(node.ID)
		if stored.Address.Run != run.id {
			return
		}
		if stored.Generation != restored.generation {
			restored.isExposed = true
		} else if wasExposed {
			s.failf("I5: an image of %v has regained generation %d, which an earlier start on it had lost", node.Address(), stored.Generation)
		}
	})
}

// restoreFiles kills node, and replaces its file or directory name with that of image. An injected error leaves a part of it.
func (s *schedule) restoreFiles(node *Node, image fault.Image, name string) {
	node.Kill()
	s.countFault("restored "+name, node.Address())
	source, target := mountImage(image), node.Disk.FS()
	for _, file := range listFiles(target, name) {
		_ = target.Remove(file)
	}
	for _, file := range listFiles(source, name) {
		if content, err := vfs.ReadFile(source, file); err == nil {
			_ = vfs.WriteAtomic(target, file, content)
		}
	}
	node.Restore(node.Disk.Snapshot())
}

// listFiles returns the paths of the files in the directory name, or else name.
func listFiles(fileSystem vfs.FS, name string) []string {
	names, err := fileSystem.List(name)
	if err != nil {
		return []string{name}
	}
	for index := range names {
		names[index] = path.Join(name, names[index])
	}
	return names
}

func (s *schedule) restartWithShortRun(node *Node) {
	s.killNode(node)
	s.runUnregistered(node)
}

// runUnregistered starts node, and ends that run before or during its registration.
func (s *schedule) runUnregistered(node *Node) {
	s.countFault("short run", node.Address())
	node.Start()
	run, end := node.run, [...]func(){node.Stop, node.Stop, node.Stop, node.Kill}[s.random.IntN(4)]
	endRun := func(*Node) {
		if node.run == run {
			end()
		}
	}
	if s.random.IntN(8) == 0 {
		s.runDuringFaults(s.drawDuration(0, 30*networkLatency), func() { endRun(node) })
		return
	}
	s.addTrigger(transitionRegistration, node, endRun)
	cutEnd := s.now + registrationDuration
	s.Filter = func(from, _ Address, message wire.Message) Fate {
		// The run stores its identity only after the answer to its first request.
		if request, isRegister := message.(*wire.Register); isRegister && !request.Stored && from == node.Address() && s.now < cutEnd {
			return Drop
		}
		return Deliver
	}
}

// restoreRepeatedly takes backups of the lying disk between writes, and kills every node. That disk then goes through
// restores, runs and reboots, while the other nodes stay down.
func (s *schedule) restoreRepeatedly(members writeSet) {
	node, delay := s.lossyNode, time.Duration(0)
	addStep := func(duration time.Duration, action func()) {
		s.runDuringFaults(delay, action)
		delay += duration
	}
	for range 1 + s.random.IntN(3) {
		addStep(writeDuration, func() {
			s.takeBackup(node)
			s.sendWrites(members.primary, members.partition, 1, 8)
		})
	}
	addStep(0, func() {
		node.OnExit = nil
		for _, other := range s.Nodes {
			other.Kill()
			s.runDuringFaults(loneSurvivorPeriod, other.Start)
		}
		if s.random.IntN(3) == 0 {
			s.takeBackup(node)
		}
	})
	name, registers := restorableNames[s.random.IntN(len(restorableNames))], s.random.IntN(2) == 0
	for range 1 + s.random.IntN(5) {
		var restored *backup
		addStep(0, func() { restored = s.restoreBackup(node, name) })
		if !registers {
			for range 1 + s.random.IntN(3) {
				addStep(registrationDuration, func() { s.runUnregistered(node) })
			}
			continue
		}
		addStep(registrationDuration, func() { s.startOnBackup(node, restored) })
		if s.random.IntN(2) == 0 {
			addStep(0, node.Reboot)
		}
	}
	addStep(0, func() {
		node.OnExit = func() { s.handleExit(node) }
		node.Start()
	})
}
