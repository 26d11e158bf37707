package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// fillCluster writes until every disk is down to its reserve, and returns the number of keys.
func (s *scenario) fillCluster() int {
	for _, node := range s.Nodes {
		node.Disk.SetFreeBytes(new(int64(smallDiskSize)))
	}
	refusal, keyCount := s.writeUntilRefused(maxFillingKeyCount)
	require.NotNil(s.t, refusal)
	return keyCount
}

func (s *scenario) waitUntilValueIsAccepted() {
	s.t.Helper()
	s.pollUntil(time.Minute, "a new value is accepted", func() bool { return s.Put("new").IsOK() })
}

func TestExpiriesFreeAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		const timeToLive = 2 * time.Minute
		for index := range s.fillCluster() / 2 {
			s.pollUntil(time.Minute, "the expiry is set", func() bool {
				response := s.requestWith(history.Arguments{TTL: timeToLive}, wire.OperationExpire, formatFillingKey(index)).Response
				require.Contains(s.t, []wire.Status{wire.StatusOK, wire.StatusTryAgain}, response.Status, "key %d: %s", index, response.Detail)
				return response.Status == wire.StatusOK
			})
		}
		require.Len(s.t, s.getWriteSet(), 3)
		s.Run(timeToLive)
		s.waitUntilValueIsAccepted()
	})
}

func TestDeletesOfFewLargeValuesFreeAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		const smallKeyCount, deleteCount = 6000, 150
		for index := range smallKeyCount {
			s.RouteWrite(wire.OperationSet, fmt.Sprint("small-", index), time.Minute)
		}
		s.Run(observationPeriod)
		s.fillCluster()
		s.runTask(wire.TaskCheckpoint)
		for index := range deleteCount {
			require.True(s.t, s.RouteRequest(wire.OperationDelete, formatFillingKey(index)).IsOK())
		}
		s.waitUntilValueIsAccepted()
	})
}
