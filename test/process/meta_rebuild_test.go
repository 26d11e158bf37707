package process

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func (c *cluster) requireSuccess(result any, arguments ...string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.runCommand(result, arguments...) == 0 }, testTimeout, 50*time.Millisecond, arguments)
}

func isHalted(status *api.Status) bool {
	return slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool { return condition.Kind == api.ConditionMetadataLost })
}

func TestFortyNodesNeedNoApprovalWithoutTheMetadataAndOneRack(t *testing.T) {
	c := createCluster(t, local.Options{Nodes: 40, Racks: 5, Metas: 3, Partitions: 120, Foreground: true, Settings: config.Settings{LogSize: 8 << 20, IsolationTimeout: 3 * time.Second}})
	require.NoError(t, c.Up(c.newContext()))
	c.writeAllKeys("before")
	require.NoError(t, c.CutPower(fault.PowerCut{}, "all"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start("metas", "r1", "r2", "r3", "r4"))
	var result api.MetaRebuild
	c.requireSuccess(&result, "meta", "rebuild")
	require.True(t, result.Proven)
	require.Len(t, result.Unheard, 8)
	c.requireAllKeys("before")
	c.writeAllKeys("after")
}

func TestIncident59RebuildWithoutTheNodesOfAnApprovedRestartProvesNothing(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{
		Nodes: 6, Metas: 1, Partitions: 1, Foreground: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second},
	})
	require.NoError(t, c.Up(c.newContext()))
	var ignored any
	// sendCommand returns the replicas, and a connection to the first that awaits the reply to line.
	sendCommand := func(line string) ([]string, *lineConn) {
		c.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
		var list api.PartitionList
		c.requireSuccess(&list, "partitions")
		primary, _ := c.Config.FindNode(*list.Partitions[0].Primary)
		return list.Partitions[0].Replicas, c.dialAddress(c.Config.Nodes[primary].ClientAddress).sendLine("%s", line)
	}
	getLoss := func() *api.Loss {
		c.waitForStatus(func(status *api.Status) bool { return !status.Provisional && status.Partitions.Dead == 1 })
		var diagnosis api.Diagnosis
		require.Equal(t, 3, c.runCommand(&diagnosis, "diagnose"))
		require.NotNil(t, diagnosis.Partitions[0].Loss)
		return diagnosis.Partitions[0].Loss
	}

	first, conn := sendCommand("SET key abandoned")
	require.Equal(t, "+OK", conn.readLine())
	require.NoError(t, c.CutPower(fault.PowerCut{}, first...))
	c.requireSuccess(&ignored, append([]string{"decommission"}, first...)...)
	require.Eventually(t, func() bool {
		return c.runCommand(&ignored, "recover", "--partition", "0", "--accept-loss", getLoss().Token) != 1
	}, testTimeout, 50*time.Millisecond)
	second, conn := sendCommand("SET key current")
	require.Equal(t, "+OK", conn.readLine())

	require.NoError(t, c.CutPower(fault.PowerCut{}, "all"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start(append(first, "metas")...))
	c.waitForStatus(isHalted)
	require.Contains(t, c.requireExitCode(1, "meta", "rebuild"), strings.Join(slices.Sorted(slices.Values(second)), ", ")+" did not answer")
	for _, dryRun := range []string{"--dry-run=true", "--dry-run=false"} {
		var result api.MetaRebuild
		c.requireSuccess(&result, "meta", "rebuild", dryRun, "--force", "--gone", strings.Join(second, ","))
		require.Equal(t, 1, result.Incomplete)
	}
	require.Equal(t, 3, c.runCommand(&ignored, "recover"))
	getLoss()

	require.NoError(t, c.Start(second...))
	c.requireSuccess(&ignored, "meta", "rebuild")
	_, conn = sendCommand("GET key")
	require.Equal(t, []string{"$7", "current"}, []string{conn.readLine(), conn.readLine()})
}

func TestRebuildsOfDisjointNodesIssueDifferentReceipts(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{
		Nodes: 6, Metas: 1, Partitions: 1, Foreground: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second},
	})
	require.NoError(t, c.Up(c.newContext()))
	var ignored any
	var names []string
	for _, node := range c.Config.Nodes {
		names = append(names, node.Name)
	}
	// rebuildAndWrite returns the report of a rebuild that hears only the nodes in heard, and a receipt from after its approval.
	rebuildAndWrite := func(heard, gone []string) (loss *api.Loss, receipt api.Point) {
		require.NoError(t, c.Stop("all")) // After a power cut, a spare may have no revision with which to halt the service.
		require.NoError(t, c.Wipe("metas"))
		require.NoError(t, c.Start(slices.Concat(heard, []string{"metas"})...))
		c.requireSuccess(&ignored, "meta", "rebuild", "--force", "--gone", strings.Join(gone, ","))
		c.requireSuccess(&ignored, append([]string{"decommission"}, gone...)...)
		require.Eventually(t, func() bool {
			var diagnosis api.Diagnosis
			if c.runCommand(&diagnosis, "diagnose") != 3 || len(diagnosis.Partitions) == 0 || diagnosis.Provisional {
				return false
			}
			loss = diagnosis.Partitions[0].Loss
			return loss != nil && c.runCommand(&ignored, "recover", "--partition", "0", "--accept-loss", loss.Token) != 1
		}, testTimeout, 50*time.Millisecond)
		c.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
		var list api.PartitionList
		c.requireSuccess(&list, "partitions")
		primary, _ := c.Config.FindNode(*list.Partitions[0].Primary)
		conn := c.dialAddress(c.Config.Nodes[primary].ClientAddress).sendLine("PUT key %s", heard[0])
		reply := strings.Join([]string{conn.readLine(), conn.readLine(), conn.readLine(), conn.readLine()}, " ")
		_, err := fmt.Sscanf(reply, "*3 :0 :%d :%d", &receipt.Ballot, &receipt.Decree)
		require.NoError(t, err, reply)
		return loss, receipt
	}

	c.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
	_, lost := rebuildAndWrite(names[:3], names[3:])
	loss, later := rebuildAndWrite(names[3:], names[:3])
	require.NotEqual(t, lost.Ballot, later.Ballot)
	require.True(t, loss.HasReceipt(lost.Ballot, lost.Decree))
	require.False(t, loss.HasReceipt(later.Ballot, later.Decree))
}

func TestRevocationSurvivesAForcedRebuild(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{
		Nodes: 3, Metas: 1, Partitions: 1, Foreground: true, TLS: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second},
	})
	require.NoError(t, c.Up(c.newContext()))
	c.requireExitCode(0, "issue", "operator", "revoked")
	command := []string{"partitions", "--credential", filepath.Join(filepath.Dir(c.GetClusterFile()), "cluster-credentials", "revoked.pem")}
	c.requireExitCode(0, command...)
	c.requireExitCode(0, "revoke", "revoked")

	require.NoError(t, c.CutPower(fault.PowerCut{}, "all"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start("metas", "n0", "n1"))
	var result api.MetaRebuild
	c.requireSuccess(&result, "meta", "rebuild", "--force", "--gone", "n2")
	require.False(t, result.Proven)
	require.Contains(t, c.requireExitCode(1, command...), "is revoked")

	require.NoError(t, c.CutPower(fault.PowerCut{}, "all"))
	require.NoError(t, c.Start("metas"))
	c.requireSuccess(new(any), "settings")
	require.Contains(t, c.requireExitCode(1, command...), "is revoked", "the member has not stored the revocation")
}
