package incident

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestDeletesAfterAnotherProgramHasTakenTheReserve(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		writes := s.writeTable(200)
		for _, node := range s.Nodes {
			s.keepDiskFull(node)
		}
		// The deletes succeed until the preallocated log segments are used.
		isRefused := false
		for index := 0; index < 5000 && !isRefused; index++ {
			isRefused = s.RouteRequest(wire.OperationDelete, writes[index%len(writes)].Key).Response.Status != wire.StatusOK
		}
		knownbug.ExpectSymptom(s.t, 2418, isRefused, "a delete fails, because the reserve is not allocated")
	})
}
