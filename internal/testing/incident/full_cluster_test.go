package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// limitFreeBytes leaves node with freeBytes, after its log has shrunk to fit.
func (s *scenario) limitFreeBytes(node *sim.Node, freeBytes int64) {
	for range 2000 {
		node.Disk.SetFreeBytes(&freeBytes)
		s.Run(time.Millisecond)
	}
}

const (
	smallDiskSize      = 16 << 20
	fillingValueSize   = 16 << 10
	maxFillingKeyCount = smallDiskSize / fillingValueSize
)

var smallDiskOptions = sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize, settings.LogSize = 2<<20, 16<<20 }}

func formatFillingKey(index int) string { return fmt.Sprint("filling-", index) }

// writeUntilRefused returns a refusal with StatusReadOnly that has lasted for 2 s, or nil, and the number of keys before it.
func (s *scenario) writeUntilRefused(maxKeyCount int) (refusal *sim.Call, keyCount int) {
	s.SetValueSize(fillingValueSize)
	for acceptedAt := s.Now(); keyCount < maxKeyCount; s.Run(10 * time.Millisecond) {
		if call := s.Put(formatFillingKey(keyCount)); call.Response.Status != wire.StatusReadOnly {
			keyCount, acceptedAt = keyCount+1, s.Now()
		} else if s.Now() > acceptedAt+2*time.Second {
			return call, keyCount
		}
	}
	return nil, keyCount
}

func TestDeletesFreeAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		}
		refusal, keyCount := s.writeUntilRefused(maxFillingKeyCount)
		require.NotNil(s.t, refusal)
		require.Regexp(s.t, "the disk of n. is full", refusal.Response.Detail)
		require.Greater(s.t, keyCount, maxFillingKeyCount/2)
		require.Regexp(s.t, api.ConditionDisksFull, fmt.Sprintf("%#v", s.GetLeader().GetStatus().Conditions))

		deleteKeys := func(firstIndex, stride int) {
			for index := firstIndex; index < keyCount; index += stride {
				require.Equal(s.t, wire.StatusOK, s.RouteRequest(wire.OperationDelete, formatFillingKey(index)).Response.Status)
			}
		}
		deleteKeys(0, 6)
		s.waitUntil("the tables are smaller than the values", func() bool { return s.getManifest().GetSize() < int64(keyCount)*fillingValueSize })
		deleteKeys(1, 2)
		s.Run(5 * time.Second)
		response := s.Put(formatFillingKey(0)).Response
		require.Equal(s.t, wire.StatusOK, response.Status, "%s; %s", response.Detail, s.GetLeader().GetStatus().Alarms)
		s.waitForWriteSet(s.a, s.b, s.c)
	})
}

func TestOneFullDiskRefusesNoValue(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.c.Disk.SetFreeBytes(new(int64(smallDiskSize / 8)))
		refusal, _ := s.writeUntilRefused(maxFillingKeyCount / 4)
		require.Nil(s.t, refusal)
	})
}
