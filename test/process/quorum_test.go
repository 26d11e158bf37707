package process

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// startZonedCluster starts three members and six nodes in zoneCount zones.
func startZonedCluster(t *testing.T, zoneCount int) *cluster {
	c := createCluster(t, local.Options{Nodes: 6, Racks: 6, Zones: zoneCount, Metas: 3, Partitions: 64, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	return c
}

// runCommand runs an operator command, decodes its JSON into result, and returns its exit code.
func (c *cluster) runCommand(result any, arguments ...string) int {
	command := exec.CommandContext(c.newContext(), os.Args[0], append(arguments, "--json", "--cluster", c.GetClusterFile())...)
	output, err := command.Output()
	c.lastOutputs.Store(strings.Join(arguments, " "), fmt.Sprintf("%s, %v: %.3000s", time.Now().Format(time.StampMilli), command.ProcessState, output))
	require.NoError(c.t, json.Unmarshal(output, result), "salvor %v: %v: %s", arguments, err, output)
	return command.ProcessState.ExitCode()
}

func (c *cluster) waitForStatus(isExpected func(*api.Status) bool) *api.Status {
	c.t.Helper()
	return waitForCommand(c, 0, isExpected, "status")
}

func (c *cluster) checkStop(targets ...string) (check api.StopCheck) {
	exitCode := c.runCommand(&check, append([]string{"ok-to-stop"}, targets...)...)
	require.Equal(c.t, map[bool]int{true: 0, false: 3}[check.OK], exitCode)
	return check
}

func TestStatusAndStopCheckCoverTheMembers(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, 3)
	c.waitForStatus(func(status *api.Status) bool { return len(status.Alarms) == 0 })
	for _, target := range []string{"m0", "r1", "z2"} {
		require.Eventually(t, func() bool { return c.checkStop(target).OK }, testTimeout, 50*time.Millisecond, target)
	}
	require.True(t, c.checkStop("m0", "z1").LosesQuorum)
	require.NotEmpty(t, c.checkStop("z0", "z1").AtRisk)

	require.NoError(t, c.Pause("m2"))
	check := c.checkStop("m0")
	require.True(t, check.LosesQuorum)
	require.Contains(t, check.WaitingFor, "m2")
	status := c.waitForStatus(func(status *api.Status) bool {
		return !status.Provisional && status.Metas[0].Alive && status.Metas[1].Alive && !status.Metas[2].Alive
	})
	require.Regexp(t, `m2: the metadata member \(zone z2, `, status.Alarms)
}

func TestDiagnosisWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, 2)
	require.Regexp(t, `zone z0 holds a metadata quorum \(m0, m2\)`, c.waitForStatus(func(*api.Status) bool { return true }).Alarms)
	requireDiagnosis := func(waitingFor ...string) (dead []model.PartitionID) {
		var diagnosis api.Diagnosis
		require.Equal(t, 3, c.runCommand(&diagnosis, "diagnose"))
		require.True(t, diagnosis.Provisional)
		require.False(t, diagnosis.Metadata.Quorum)
		require.Equal(t, waitingFor, diagnosis.Metadata.WaitingFor)
		require.Contains(t, diagnosis.Metadata.Advice, "m0 (zone z0, ")
		for _, partition := range diagnosis.Partitions {
			require.True(t, partition.Loss == nil || partition.Loss.Token == "")
			dead = append(dead, partition.ID)
		}
		require.NotEmpty(t, dead)
		return dead
	}
	requireUnavailable := func(partition model.PartitionID) {
		key := "key"
		for c.Config.GetKeyMap().FindPartition([]byte(key)) != partition {
			key += "x"
		}
		conn := c.dialAddress(c.Config.Nodes[1].ClientAddress)
		require.Regexp(t, "^-UNAVAILABLE", conn.sendLine("GET %s", key).readLine())
		require.Regexp(t, "^-UNAVAILABLE", conn.sendLine("SET %s value", key).readLine())
	}

	require.Eventually(t, func() bool { return c.checkStop("m0").OK }, testTimeout, 50*time.Millisecond, "m1 is current")
	require.NoError(t, c.Pause("z0"))
	for _, partition := range requireDiagnosis("m0", "m2")[:4] {
		requireUnavailable(partition)
	}

	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Start("z1"))
	c.waitForStatus(func(status *api.Status) bool { return status.Metas[1].Alive && status.Nodes[1].Alive })
	require.Len(t, requireDiagnosis("m0", "m2"), c.Config.Partitions)
	requireUnavailable(0)
	var diagnosis api.Diagnosis
	require.Equal(t, 3, c.runCommand(&diagnosis, "diagnose", "--partition", "0"))
	require.NotEmpty(t, diagnosis.Partitions[0].DropHistory, "the restarted member replays its log")

	require.NoError(t, c.Kill("m1"))
	require.Len(t, requireDiagnosis("m0", "m1", "m2"), c.Config.Partitions)

	require.NoError(t, c.Start("all"))
	c.waitUntilHealthy()
	diagnosis = api.Diagnosis{}
	require.Zero(t, c.runCommand(&diagnosis, "diagnose"))
	require.Equal(t, api.NewLeaderProvenance(), diagnosis.Provenance)
}

func TestMemberThatCannotAppendDoesNotCountTowardTheQuorum(t *testing.T) {
	t.Parallel()
	t.Run("follower is killed", func(t *testing.T) { verifyQuorumWithFullMember(t, false) })
	t.Run("leader is killed", func(t *testing.T) { verifyQuorumWithFullMember(t, true) })
}

func verifyQuorumWithFullMember(t *testing.T, isLeaderKilled bool) {
	c := startThreeMembers(t)
	leader := c.waitForStatus(hasHealthyPartition).Leader
	followers := local.ExcludeNames([]string{"m0", "m1", "m2"}, []string{leader})
	require.NoError(t, c.Limit(local.Limits{DiskFreeBytes: new(int64(0))}, followers[0]))
	// A state file that was being replaced at that time frees its sectors afterwards, so the first entries may still fit.
	for index := range 8 {
		c.requireSuccess(new(any), "settings", "set", fmt.Sprintf("replace_after=%dm", 11+index))
	}
	c.waitForStatus(func(status *api.Status) bool {
		return slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool { return condition.Subject == followers[0] })
	})

	require.NoError(t, c.Kill(map[bool]string{true: leader, false: followers[1]}[isLeaderKilled]))
	c.waitForStatus(func(status *api.Status) bool { return !status.Metadata.Quorum })
	var diagnosis api.Diagnosis
	require.Equal(t, 3, c.runCommand(&diagnosis, "diagnose"))
	require.Contains(t, diagnosis.Metadata.Advice, followers[0])

	require.NoError(t, c.Limit(local.Limits{}, followers[0]))
	c.waitForStatus(func(status *api.Status) bool { return status.Metadata.Quorum })
}
