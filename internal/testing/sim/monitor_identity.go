package sim

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// checkRegister requires that a run is stored on its disk before it asks to be registered. The exception is a run that
// says it is unstored, and whose disk has had no space for the identity, or for the log, which must be durable first.
func (m *monitor) checkRegister(run *observedRun, request *wire.Register) {
	m.onTransition(transitionPromise, run.machine)
	if request.Stored || run.replacedRuns[request.Replaces] {
		return
	}
	run.replacedRuns[request.Replaces] = true
	m.onTransition(transitionRegistration, run.machine)
	var stored model.Identity
	disk := run.machine.Disk
	mayBeUnstored := request.IsUnstored && (disk.HasReturnedNoSpace("identity") || disk.HasReturnedNoSpace("log"))
	data, _, err := vfs.ReadMirrored(disk.FS(), "identity")
	if err == nil && model.Decode(data, &stored) == nil && stored.Run != run.id && !mayBeUnstored {
		m.failf("I5: %v registers run %d, and its disk has run %d", run.address, run.id, stored.Run)
	}
	m.checkReleaseFormat(&stored)
}

// checkRegistrations requires that a new generation ends only a run that its request has named.
func (m *monitor) checkRegistrations() {
	for index := range m.GetState().Nodes {
		stored, previous := &m.GetState().Nodes[index], m.registrations[index]
		if stored.Generation > previous.highestGeneration && !m.runsByID[stored.Address.Run].replacedRuns[previous.run] {
			m.failf("I5: generation %d of n%d ended run %d, which its registration did not name", stored.Generation, index, previous.run)
		}
		if ended := m.runsByID[previous.run]; ended != nil && stored.Address.Run != previous.run && stored.Generation == previous.generation {
			ended.hasRestarted = true
		}
		m.registrations[index] = registration{stored.Address.Run, stored.Generation, max(previous.highestGeneration, stored.Generation)}
	}
}
