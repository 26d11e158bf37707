package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/cli"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// loadedCluster has three founders, TLS, and a load whose client has the founders' cluster file.
type loadedCluster struct {
	*cluster
	firstFile, history string
	load               *exec.Cmd
}

func startLoadedCluster(t *testing.T, settings config.Settings) *loadedCluster {
	settings.LogSize = 32 << 20
	c := &loadedCluster{cluster: createCluster(t, local.Options{Nodes: 3, Metas: 3, Partitions: 6, TLS: true, Foreground: true, Settings: settings})}
	require.NoError(t, c.Up(c.newContext()))
	directory := filepath.Dir(c.GetClusterFile())
	c.firstFile, c.history = filepath.Join(directory, "first.yaml"), filepath.Join(directory, "history.jsonl")
	require.NoError(t, c.Config.Save(c.firstFile))
	c.load = exec.CommandContext(t.Context(), os.Args[0], "load", "--cluster", c.firstFile, "--duration", "0", "--rate", "200", "--keys", "200", "--history", c.history)
	require.NoError(t, c.load.Start())
	require.Eventually(t, func() bool { return c.getHistorySize() > 4096 }, testTimeout, 10*time.Millisecond)
	return c
}

func (c *loadedCluster) getHistorySize() int64 {
	info, err := os.Stat(c.history)
	if err != nil {
		return 0
	}
	return info.Size()
}

// checkHistory ends the load, whose final reads must succeed, and checks it with the founders' cluster file.
func (c *loadedCluster) checkHistory() {
	require.NoError(c.t, c.load.Process.Signal(os.Interrupt))
	require.NoError(c.t, c.load.Wait())
	var output bytes.Buffer
	require.Zero(c.t, cli.Run(c.newContext(), []string{"check", c.history, "--offline"}, &output, &output), &output)
	require.Zero(c.t, cli.Run(c.newContext(), []string{"check", c.history, "--cluster", c.firstFile}, &output, &output), &output)
}

// repeatCommand reports whether the command has succeeded within testTimeout. A fault may interrupt any attempt.
func (c *cluster) repeatCommand(arguments ...string) bool {
	ctx := c.newContext()
	var outputs []string
	for ctx.Err() == nil {
		var output bytes.Buffer
		if cli.Run(ctx, append(arguments, "--cluster", c.GetClusterFile()), &output, &output) == 0 {
			return true
		}
		outputs = slices.Compact(append(outputs, output.String()))
	}
	c.t.Logf("the last outputs of %q: %q", arguments, outputs[max(0, len(outputs)-5):])
	return false
}

func (c *cluster) addMember(name string, isStandby bool) {
	require.NoError(c.t, c.AddMeta(name, "", isStandby))
	require.True(c.t, c.repeatCommand("meta", "add", name))
}

// waitForMembers waits for a leader with the given members, each as NAME or NAME:standby, and for six healthy partitions.
func (c *cluster) waitForMembers(expected ...string) *api.Status {
	c.t.Helper()
	return c.waitForStatus(func(status *api.Status) bool {
		var members []string
		for _, member := range status.Metas {
			members = append(members, strings.TrimSuffix(member.Name+":"+member.Role, ":"+api.MemberVoter))
		}
		return !status.Provisional && status.Partitions.Healthy == 6 && slices.Equal(members, slices.Sorted(slices.Values(expected)))
	})
}

// countLogLines returns the number of occurrences of text in each member's log.
func (c *cluster) countLogLines(text string) map[string]int {
	counts := map[string]int{}
	for _, member := range c.Config.Metas {
		log, _ := os.ReadFile(c.GetLogFile(member.Name)) // A missing log has no line.
		counts[member.Name] = bytes.Count(log, []byte(text))
	}
	return counts
}

func TestNodesAndClientsFollowTheReplacementOfEveryMember(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, config.Settings{})
	require.NoError(t, c.Stop("n2")) // It misses every change.
	for index, founder := range []string{"m0", "m1", "m2"} {
		c.addMember(fmt.Sprint("m", index+3), false)
		require.True(t, c.repeatCommand("meta", "remove", founder))
		require.NoError(t, c.Kill(founder))
	}
	newest, err := os.ReadFile(c.GetClusterFile())
	require.NoError(t, err)
	// startOutdated starts nodes with the founders' file, which the commands then use too.
	startOutdated := func(names ...string) {
		first, err := os.ReadFile(c.firstFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(c.GetClusterFile(), first, 0o644))
		require.NoError(t, c.Start(names...))
	}
	startOutdated("n2")
	c.waitForMembers("m3", "m4", "m5")
	for _, node := range c.Config.Nodes {
		require.Eventually(t, func() bool {
			stored, _ := os.ReadFile(filepath.Join(c.GetDataDirectory(node.Name), "members"))
			return bytes.Contains(stored, []byte(`"m5"`)) && !bytes.Contains(stored, []byte(`"m2"`))
		}, testTimeout, 10*time.Millisecond)
	}

	require.NoError(t, c.CutPower(fault.PowerCut{Torn: true, Seed: 1}, "all"))
	startOutdated("nodes")
	status := c.waitForStatus(func(status *api.Status) bool { return status.Provisional && status.Metas[0].Name == "m3" })
	require.Equal(t, []string{"m3", "m4", "m5"}, status.Metadata.WaitingFor)
	require.NoError(t, os.WriteFile(c.GetClusterFile(), newest, 0o644))
	require.NoError(t, c.Start("metas")) // The removed founders return too, with their disks.
	c.waitForMembers("m3", "m4", "m5")

	require.NoError(t, c.Kill("metas"))
	require.NoError(t, c.Wipe("metas"))
	c.Config.Metas = c.Config.Metas[3:]
	require.NoError(t, c.Config.Save(c.GetClusterFile()))
	require.NoError(t, c.Start("metas")) // They found a group that no file of a node or a client lists.
	c.requireSuccess(&api.MetaRebuild{}, "meta", "rebuild")
	require.NoError(t, c.Kill("m3"))
	c.waitForMembers("m3", "m4", "m5")
	c.checkHistory()
}

// The command's file and n2 know only m0, whose disk equals that of a new cluster.
func TestRemovedFounderLeadsNoCommandOrNode(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 6, TLS: true, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	first, err := os.ReadFile(c.GetClusterFile())
	require.NoError(t, err)
	require.NoError(t, c.Stop("n2"))
	c.addMember("m1", false)
	require.True(t, c.repeatCommand("meta", "remove", "m0"))
	require.NoError(t, c.Kill("m0"))
	require.NoError(t, c.Wipe("m0"))
	require.NoError(t, os.WriteFile(c.GetClusterFile(), first, 0o644))
	require.NoError(t, c.Start("m0"))
	require.Eventually(t, func() bool { return c.countLogLines("this member is not in service")["m0"] > 0 }, testTimeout, 10*time.Millisecond)
	require.NoError(t, c.Start("n2"))
	c.waitForStatus(func(status *api.Status) bool {
		require.NotEqual(t, "m0", status.Leader)
		return !status.Provisional && status.Partitions.Healthy == 6
	})

	require.NoError(t, c.Kill("m1")) // m0 is now the group from which the lost service is rebuilt.
	require.True(t, c.repeatCommand("meta", "rebuild"))
	c.waitForMembers("m0")
}

// m0 is still listed, as a standby. It founds a group on an empty directory while m1 is down.
func TestDemotedFounderLeadsNoCommandOrClient(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 6, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	c.writeAllKeys("first")
	first, err := os.ReadFile(c.GetClusterFile())
	require.NoError(t, err)
	c.addMember("m1", false)
	c.Config.Metas[0].Standby = true
	require.NoError(t, c.Config.Save(c.GetClusterFile()))
	require.True(t, c.repeatCommand("meta", "add", "m0"))
	c.waitForMembers("m0:standby", "m1")
	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Wipe("m0"))

	const electionLine = "became the metadata leader"
	electionCount := c.countLogLines(electionLine)["m0"]
	require.NoError(t, os.WriteFile(c.GetClusterFile(), first, 0o644))
	require.NoError(t, c.Start("m0"))
	require.Eventually(t, func() bool { return c.countLogLines(electionLine)["m0"] > electionCount }, testTimeout, 10*time.Millisecond)
	require.NoError(t, c.Start("nodes"))
	require.NoError(t, c.Config.Save(c.GetClusterFile()))
	require.NoError(t, c.Start("m1"))
	require.Eventually(t, func() bool { return c.countLogLines("this member is not in service")["m0"] > 0 }, testTimeout, 10*time.Millisecond)
	c.waitForStatus(func(status *api.Status) bool { return status.Leader == "m1" && status.Partitions.Healthy == 6 })
	c.requireAllKeys("first")
	for _, node := range c.Config.Nodes { // The router of each may have subscribed to m0 first.
		conn := c.dialAddress(node.ClientAddress)
		for deadline := time.Now().Add(testTimeout); conn.sendLine("EXISTS parcel0").readLine() != ":1"; time.Sleep(10 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "%s serves no read", node.Name)
		}
	}
}

func TestRebuildBeforeTheNodesHaveStartedAdvisesNoBootstrap(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 6, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start("metas"))
	var output bytes.Buffer
	require.NotZero(t, cli.Run(c.newContext(), []string{"meta", "rebuild", "--cluster", c.GetClusterFile()}, &output, &output))
	require.NotContains(t, output.String(), "salvor bootstrap")
	require.NoError(t, c.Start("nodes"))
	require.True(t, c.repeatCommand("meta", "rebuild"))
}

func TestStatusNamesTheRemovedMemberThatEmptyOnesAwait(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 3, Partitions: 6, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	require.True(t, c.repeatCommand("meta", "remove", "m2"))
	for _, node := range c.Config.Nodes {
		require.Eventually(t, func() bool {
			stored, _ := os.ReadFile(filepath.Join(c.GetDataDirectory(node.Name), "members"))
			return bytes.Contains(stored, []byte(`"m0"`)) && !bytes.Contains(stored, []byte(`"m2"`))
		}, testTimeout, 10*time.Millisecond)
	}
	require.NoError(t, c.Kill("metas"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start("m0", "m1"))
	c.waitForStatus(func(status *api.Status) bool {
		return strings.Contains(status.Metadata.Advice, "still lists the removed m2")
	})

	require.NoError(t, c.Kill("metas"))
	c.Config.Metas = c.Config.Metas[:2]
	require.NoError(t, c.Config.Save(c.GetClusterFile()))
	require.NoError(t, c.Start("metas"))
	require.True(t, c.repeatCommand("meta", "rebuild"))
	c.waitForMembers("m0", "m1")
}

func TestFaultAtEachStepOfAChangeOfTheMembersLosesNoWrite(t *testing.T) {
	t.Parallel()
	waitForOtherLeader := func(c *cluster, leader string) {
		c.waitForStatus(func(status *api.Status) bool { return !status.Provisional && status.Leader != leader })
	}
	for name, injectFault := range map[string]func(c *cluster, leader string){
		"power cut of the members": func(c *cluster, _ string) {
			require.NoError(c.t, c.CutPower(fault.PowerCut{Torn: true, Seed: 1}, "metas"))
			require.NoError(c.t, c.Start("metas"))
		},
		"power cut of the new member": func(c *cluster, _ string) {
			require.NoError(c.t, c.CutPower(fault.PowerCut{Torn: true, Seed: 2}, "m3"))
			require.NoError(c.t, c.Start("m3"))
		},
		"pause of the leader": func(c *cluster, leader string) {
			require.NoError(c.t, c.Pause(leader))
			waitForOtherLeader(c, leader)
			require.NoError(c.t, c.Resume(leader))
		},
		"isolation of the leader": func(c *cluster, leader string) {
			require.NoError(c.t, c.Isolate([]string{leader}, nil, false))
			waitForOtherLeader(c, leader)
			require.NoError(c.t, c.Heal())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoadedCluster(t, config.Settings{})
			require.NoError(t, c.AddMeta("m3", "", false))
			// A leader logs each step before it appends it. Slow disks keep the step in progress until the fault.
			require.NoError(t, c.Limit(local.Limits{DiskLatency: new(10 * time.Millisecond)}, "metas"))
			var commands sync.WaitGroup
			defer commands.Wait()
			var isChanged bool
			commands.Go(func() { isChanged = c.repeatCommand("meta", "add", "m3") && c.repeatCommand("meta", "remove", "m0") })
			for _, step := range []string{"its address is stored", "role=joining", "it has caught up", "server=m0 role=removed"} {
				var leader string
				require.Eventually(t, func() bool {
					for member, count := range c.countLogLines(step) {
						if count > 0 {
							leader = member
						}
					}
					return leader != ""
				}, testTimeout, time.Millisecond, step)
				injectFault(c.cluster, leader)
			}
			commands.Wait()
			require.True(t, isChanged)
			c.waitForMembers("m1", "m2", "m3")
			require.NoError(t, c.Kill("m1"))
			c.waitForMembers("m1", "m2", "m3") // The leader needs the vote of m3.
			c.checkHistory()
		})
	}
}

func TestStandbyReplacesADeadVoterAndTheServiceIsRebuiltAfterwards(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, config.Settings{ReplaceAfter: 3 * time.Second})
	require.NoError(t, c.Kill("m0"))
	require.Contains(t, c.requireExitCode(1, "meta", "remove", "m1"), "would lose the metadata quorum")
	c.addMember("m3", true)
	c.waitForMembers("m0:standby", "m1", "m2", "m3")
	require.NoError(t, c.Start("m0"))
	require.True(t, c.checkStop("m1", "m2").LosesQuorum, "a standby counts toward no quorum")
	require.NoError(t, c.Kill("m1"))
	c.waitForMembers("m0", "m1:standby", "m2", "m3")

	require.NoError(t, c.Kill("metas"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start("metas"))
	c.requireSuccess(&api.MetaRebuild{}, "meta", "rebuild")
	require.True(t, c.repeatCommand("meta", "add", "m3"))
	c.waitForMembers("m0", "m1", "m2", "m3:standby")
	c.checkHistory()
}

func TestMemberMovesWithItsDiskAndIsWipedThere(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, config.Settings{})
	require.NoError(t, c.Stop("m0"))
	c.addMember("m0", false)
	require.Equal(t, c.Config.Metas[0].Address, c.waitForMembers("m0", "m1", "m2").Metas[0].Address)
	require.NoError(t, c.Kill("m0"))
	require.NoError(t, c.Wipe("m0"))
	countRemovals := func() (total int) {
		for _, count := range c.countLogLines("another disk has succeeded it") {
			total += count
		}
		return total
	}
	removalCount := countRemovals()
	require.NoError(t, c.Start("m0"))
	require.Eventually(t, func() bool { return countRemovals() > removalCount }, testTimeout, 10*time.Millisecond)
	require.True(t, c.repeatCommand("meta", "add", "m0"))
	require.NoError(t, c.Kill("m1"))
	c.waitForMembers("m0", "m1", "m2")
	c.checkHistory()
}
