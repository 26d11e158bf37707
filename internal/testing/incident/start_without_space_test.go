package incident

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/fault"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The failed sync stands for a full disk whose blocks are shared, in a directory that has no allocated reserve file.
func TestStartWhoseOverwriteFindsNoSpaceLosesNoWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.buildHistories((*scenario).stopNodes)
		s.a.Disk.FailFileSync(1, fault.SyncFailure{Files: "log", NoSpace: true})
		s.a.Start()
		knownbug.ExpectSymptom(t, 128, vfs.IsFull(s.a.ExitErr), "the start fails with ENOSPC")
		s.startNodes(s.a)
		s.waitForReader(s.a)
	})
}
