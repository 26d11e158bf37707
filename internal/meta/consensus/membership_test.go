package consensus

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const testReplaceAfter = time.Minute

// startChangeableGroup is startGroup for a group whose members may change.
func startChangeableGroup(t *testing.T, memberCount int) *testGroup {
	g := newGroup(t, memberCount)
	g.replaceAfter = testReplaceAfter
	g.start(g.names...)
	g.commit("first")
	g.waitForConvergence()
	return g
}

func (g *testGroup) startNewMember(name string) {
	g.names, g.disks[name] = append(slices.Clip(g.names), name), newDisk()
	g.start(name)
}

// requestAddition makes one request of the current leader, if there is one.
func (g *testGroup) requestAddition(location model.MetaMember) (isComplete bool, err error) {
	leader, term := g.findLeader()
	if term == 0 {
		return false, ErrLeadershipEnded
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return leader.AddMember(ctx, term, location)
}

func (g *testGroup) admit(name string, isStandby bool) {
	g.t.Helper()
	location := g.getLocation(name)
	location.Standby = isStandby
	require.Eventually(g.t, func() bool {
		isComplete, _ := g.requestAddition(location)
		return isComplete
	}, waitTimeout, planInterval, "timeout waiting until %s is admitted", name)
}

func (g *testGroup) addMembers(names ...string) {
	for _, name := range names {
		g.startNewMember(name)
		g.admit(name, false)
	}
}

func (g *testGroup) removeMember(name string) error {
	for {
		leader, term := g.waitForLeader()
		if err := leader.RemoveMember(term, name); !errors.Is(err, ErrLeadershipEnded) {
			return err
		}
	}
}

// describeServers returns the leader's servers by name. A nonvoter has parentheses, and a server that is no founder an apostrophe.
func (g *testGroup) describeServers() string {
	leader, term := g.findLeader()
	if term == 0 {
		return ""
	}
	var descriptions []string
	for _, element := range leader.getConfiguration().Servers {
		description := element.getName()
		if description != element.ID {
			description += "'"
		}
		if !element.IsVoter {
			description += "(standby)"
		}
		descriptions = append(descriptions, description)
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, " ")
}

func (g *testGroup) waitForServers(expected string) {
	g.t.Helper()
	for start := time.Now(); g.describeServers() != expected && time.Since(start) < waitTimeout; {
		time.Sleep(planInterval)
	}
	require.Equal(g.t, expected, g.describeServers())
	g.commit("with the servers " + expected)
}

func (g *testGroup) requireNoLeaderFor(duration time.Duration) {
	g.t.Helper()
	time.Sleep(duration)
	_, term := g.findLeader()
	require.Zero(g.t, term)
}

func TestEveryFounderCanBeReplaced(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{1, 3} {
		sockettest.Run(t, func(t *testing.T) {
			g := startChangeableGroup(t, founderCount)
			founders := g.names
			g.addMembers("m3", "m4", "m5")
			for _, name := range founders {
				require.NoError(t, g.removeMember(name))
			}
			g.waitForServers("m3' m4' m5'")
			g.kill(founders...)
			g.compactAndRestart("m3", "m4", "m5")
			g.kill("m3")
			g.waitForServers("m3' m4' m5'")
			g.waitForConvergence()
		})
	}
}

func TestNewMemberLearnsTheConfigurationFromASnapshot(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.kill("m2")
		g.addMembers("m3", "m4")
		require.NoError(t, g.removeMember("m0"))
		g.kill("m0")
		g.commit("before the snapshots")
		g.compactAndRestart("m1", "m3", "m4")
		g.start("m2")
		g.commit("after the snapshots")
		g.waitForConvergence()
		g.kill("m2")
		g.start("m2")
		g.waitForConvergence()
		members, _, _ := g.getProcess("m2").ListMembers()
		require.Equal(t, []model.MetaMember{g.getLocation("m1"), g.getLocation("m2"), g.getLocation("m3"), g.getLocation("m4")}, members)
	})
}

func TestChangeThatWouldLoseTheQuorumIsRefused(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		leader := g.commit("before the failure")
		others := g.getOthers(leader)
		g.kill(others[0])
		require.ErrorContains(t, g.removeMember(others[1]), "would lose the metadata quorum: 2 of the 2 resulting voters are needed, and these are down or behind: "+others[0])
		require.ErrorContains(t, g.removeMember(leader), "would lose the metadata quorum")
		_, err := g.requestAddition(model.MetaMember{Name: "m3", Address: "m3:7400"})
		require.ErrorContains(t, err, "must run at m3:7400")
		require.NoError(t, g.removeMember(others[0]))
		require.NoError(t, g.removeMember(others[1]))
		require.ErrorContains(t, g.removeMember(leader), "is the only voter")
		g.waitForServers(leader)
	})
}

func TestMembersChangeOnlyIfTheStateMachinePermitsIt(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startGroup(t, 5)
		require.ErrorContains(t, g.removeMember("m0"), "permits no change")
		g.kill("m0", "m1")
		g.disks["m0"].Wipe()
		g.start("m0")
		time.Sleep(waitTimeout)
		g.waitForServers("m0 m1 m2 m3 m4")
	})
}

func TestWipedMemberBecomesANewServerWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 5)
		g.kill("m0", "m1")
		g.disks["m0"].Wipe()
		g.start("m0")
		g.waitForServers("m0' m1 m2 m3 m4")
		g.kill("m2")
		g.commit("with the vote of the new m0")
		g.waitForConvergence()
	})
}

func TestLostDiskNeverVotesUnderItsFormerID(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.startNewMember("m3")
		g.admit("m3", true)
		g.kill("m0")
		g.disks["m0"].Wipe()
		config := g.createConfig("m0")
		config.Members = g.names[:3] // Every founder answers, which suffices without a stored configuration.
		g.startWithConfig(config)
		g.waitForServers("m0' m1 m2 m3'(standby)")
	})
}

// The first disk of m0 lacks an entry that only its successor and m1 hold, and m2 counts that successor as a voter.
func TestFormerDiskDoesNotVoteForItsSuccessor(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.startNewMember("m3")
		g.admit("m3", true)
		g.kill("m0", "m3")
		first := g.disks["m0"]
		g.disks["m0"] = newDisk()
		g.start("m0")
		g.waitForServers("m0' m1 m2 m3'(standby)")
		g.waitForConvergence()
		g.setIsolated("m2", true)
		g.commit(onlyOnTwoMembers)
		g.kill("m0", "m1")
		g.disks["m0"] = first
		g.start("m0")
		g.setIsolated("m2", false)
		g.requireNoLeaderFor(waitTimeout)
		g.start("m1")
		g.waitForServers("m0 m1 m2 m3'(standby)")
		g.waitForConvergence()
	})
}

func TestRemovedMemberThatReturnsChangesNothing(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.kill("m0")
		g.addMembers("m3")
		require.NoError(t, g.removeMember("m0"))
		_, term := g.waitForLeader()
		g.start("m0")
		time.Sleep(waitTimeout)
		_, laterTerm := g.waitForLeader()
		require.Equal(t, term, laterTerm)
		require.True(t, g.hasLogged("m0", "was removed"))
		g.kill("m1", "m3")
		g.requireNoLeaderFor(waitTimeout)

		g.start("m1", "m3")
		g.admit("m0", false)
		g.waitForServers("m0 m1 m2 m3'")
		g.waitForConvergence()
	})
}

func TestImageOfAnAddedMemberIsStale(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.addMembers("m3")
		require.NoError(t, g.removeMember("m0"))
		g.kill("m0", "m3")
		image := g.disks["m3"].Snapshot()
		g.start("m3")
		g.commit("with a later run")
		g.waitForConvergence()
		g.kill("m2")
		g.commit(onlyOnTwoMembers)
		g.kill("m1", "m3")
		g.disks["m3"].Restore(image)
		g.start("m2", "m3")
		g.requireNoLeaderFor(waitTimeout)
		g.start("m1")
		g.commit("after the recovery")
		g.waitForConvergence()
	})
}

func TestStandbyReplacesOneDeadVoterAtATime(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.startNewMember("m3")
		g.admit("m3", true)
		g.kill("m0")
		time.Sleep(testReplaceAfter - time.Second)
		require.Equal(t, "m0 m1 m2 m3'(standby)", g.describeServers())
		g.waitForServers("m0(standby) m1 m2 m3'")
		g.kill("m1")
		g.commit("with the vote of m3")
		time.Sleep(2 * testReplaceAfter)
		require.Equal(t, "m0(standby) m1 m2 m3'", g.describeServers(), "a dead standby replaces nobody")
		g.start("m0")
		g.waitForServers("m0 m1(standby) m2 m3'")
		g.waitForConvergence()
	})
}

func TestRepeatedAdditionDoesNotDemoteTheSubstituteOfADeadVoter(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.kill("m0")
		time.Sleep(2 * testReplaceAfter)
		g.startNewMember("m3")
		g.admit("m3", true)
		g.waitForServers("m0(standby) m1 m2 m3'")
		g.admit("m3", true)
		require.Equal(t, "m0(standby) m1 m2 m3'", g.describeServers())

		g.start("m0")
		g.admit("m0", false)
		g.admit("m3", true)
		g.waitForServers("m0 m1 m2 m3'(standby)")
	})
}

func TestStandbyConfirmsNoLeadership(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		for _, name := range []string{"m3", "m4"} {
			g.startNewMember(name)
			g.admit(name, true)
		}
		leader, term := g.waitForLeader()
		g.kill(slices.DeleteFunc([]string{"m0", "m1", "m2"}, func(name string) bool { return name == leader.config.Name })...)
		require.False(t, leader.ConfirmLeadership(term))
	})
}

func TestReplacementPrefersTheZoneWithoutAVoter(t *testing.T) {
	current, health := configuration{}, map[string]serverHealth{}
	for index, zone := range []string{"z0", "z1", "z2", "z1", "z0"} {
		id := fmt.Sprint("m", index)
		current.Servers = append(current.Servers, server{ID: id, IsVoter: index < 3})
		health[id] = serverHealth{location: model.MetaMember{Zone: zone}, isCurrent: index > 0, isDead: index == 0}
	}
	next, _ := planChange(current, health)
	require.Equal(t, server{ID: "m4", IsVoter: true, Replaces: "m0"}, next.target)
}

func TestMemberMovesWithItsDiskOrWithoutAndWhileItsOriginalRuns(t *testing.T) {
	t.Parallel()
	for _, isCopied := range []bool{false, true} {
		for _, keepsOriginal := range []bool{false, true} {
			sockettest.Run(t, func(t *testing.T) {
				g := startChangeableGroup(t, 3)
				name := g.commit("before the move")
				files, original := g.readDirectory(name), g.getProcess(name)
				defer func() { original.cancel(io.EOF); <-original.Done() }()
				if !keepsOriginal {
					g.kill(name)
				}
				if g.disks[name] = newDisk(); isCopied {
					g.replaceFiles(name, files, fileNames...)
				}
				g.mutex.Lock()
				g.addresses[name], g.originals[name] = "moved:7400", original
				g.mutex.Unlock()
				g.start(name)
				if keepsOriginal { // The original leads, and findLeader no longer sees it.
					_, err := original.AddMember(t.Context(), original.machine.getLeaderTerm(), g.getLocation(name))
					require.NoError(t, err)
				}
				g.admit(name, false)
				g.waitForServers(strings.Replace("m0 m1 m2", name, name+"'", 1))
				g.waitForConvergence()
				others := g.getOthers(name)
				g.kill(others...)
				g.start(others[0])
				g.commit("with the vote of the moved member")
			})
		}
	}
}

func TestMemberMovesWithAnOldImageWhileItsOriginalLeads(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.admit("m0", true)
		g.admit("m0", false) // The configuration is stored now.
		g.waitForConvergence()
		g.kill("m0")
		files := g.readDirectory("m0")
		g.start("m0")
		waitUntil(t, "m0 leads", func() bool {
			leader, term := g.findLeader()
			if term != 0 && leader.config.Name != "m0" {
				leader.TransferLeadership(term, "m0")
				time.Sleep(electionTimeout)
			}
			return term != 0 && leader.config.Name == "m0"
		})
		original := g.getProcess("m0")
		defer func() { original.cancel(io.EOF); <-original.Done() }()
		g.disks["m0"] = newDisk()
		g.replaceFiles("m0", files, fileNames...)
		g.mutex.Lock()
		g.addresses["m0"], g.originals["m0"] = "moved:7400", original
		g.mutex.Unlock()
		g.start("m0")
		time.Sleep(2 * pollTimeout)
		require.Equal(t, diskStale, g.getProcess("m0").state.getSaved().Disk)
		_, err := original.AddMember(t.Context(), original.machine.getLeaderTerm(), g.getLocation("m0"))
		require.NoError(t, err)
		g.waitForServers("m0' m1 m2")
	})
}

func TestMajorityReturnsAtOtherAddresses(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.admit("m0", true)
		g.admit("m0", false) // The configuration is stored now.
		g.waitForServers("m0 m1 m2")
		g.waitForConvergence()
		moveMembers := func(names ...string) {
			g.kill(g.names...)
			for _, name := range names {
				g.addresses[name] = "moved-" + name + ":7400"
			}
			g.start(g.names...)
		}
		moveMembers("m0", "m1")
		g.commit("with two new addresses")
		g.waitForConvergence()
		g.kill("m0")
		g.commit("with the vote of the member that has not moved")
		g.start("m0")

		moveMembers("m2")
		g.commit("with three new addresses")
		g.waitForConvergence()
	})
}

func TestMajorityMovesWhileItsImagesAnswerAtTheStoredAddresses(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.admit("m0", true)
		g.admit("m0", false) // The configuration is stored now.
		g.waitForConvergence()
		movedNames, images := []string{"m0", "m1"}, g.readDirectories()
		g.killAll()
		g.start(g.names...)
		g.commit("after the images")
		g.waitForRecordedRuns()
		g.killAll()

		intactDisks := maps.Clone(g.disks)
		for _, name := range movedNames {
			g.disks[name] = newDisk()
			g.replaceFiles(name, images[name], fileNames...)
			g.start(name)
		}
		g.mutex.Lock()
		for _, name := range movedNames {
			g.disks[name], g.addresses[name], g.originals[name] = intactDisks[name], "moved-"+name+":7400", g.processes[name]
		}
		g.mutex.Unlock()
		g.start("m2")
		time.Sleep(3 * pollTimeout)
		g.start(movedNames...)
		g.commit("while the images answer")
		for _, name := range movedNames {
			g.originals[name].cancel(io.EOF)
			<-g.originals[name].Done()
		}
		g.commit("after the images have stopped")
	})
}

func TestCopyAtTheListedAddressNeverReplacesAServerThatHasAnswered(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.admit("m0", true)
		g.admit("m0", false) // The configuration is stored now.
		g.waitForConvergence()
		for _, name := range g.getOthers("m0") {
			g.kill(name)
			config := g.createConfig(name)
			config.Locations[0].Address = "moved:7400"
			g.startWithConfig(config)
			time.Sleep(waitTimeout)
		}
		g.kill("m0")
		g.mutex.Lock()
		g.addresses["m0"] = "moved:7400"
		g.mutex.Unlock()
		g.start("m0")
		time.Sleep(waitTimeout)
		require.False(t, g.getProcess("m0").hasJoined.Load())
	})
}

// The second group that it founds leaves the first unchanged. TestRemovedFounderLeadsNoCommandOrNode checks that nothing uses it.
func TestRemovedFounderRestartsOnAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 1)
		g.addMembers("m1")
		require.NoError(t, g.removeMember("m0"))
		g.waitForServers("m1'")
		g.kill("m0")
		g.disks["m0"] = newDisk()
		config := g.createConfig("m0")
		config.Members, config.Locations = config.Members[:1], config.Locations[:1]
		g.mutex.Lock()
		clear(g.leaders) // A second group repeats the terms of the first.
		g.mutex.Unlock()
		g.startWithConfig(config)
		time.Sleep(waitTimeout)
		g.kill("m0")
		g.waitForServers("m1'")
	})
}

func TestCloneNeverDialsTheStoredAddresses(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		g.addMembers("m3", "m4")
		g.commit("before the clone")
		g.waitForConvergence()
		g.kill(g.names...)
		for _, name := range g.names {
			g.addresses[name] = "clone-" + name + ":7400"
		}
		for range 2 {
			for _, name := range g.names {
				config := g.createConfig(name)
				dial := config.Dial
				config.Dial = func(ctx context.Context, peer, address string) (net.Conn, error) {
					assert.Contains(t, address, "clone-")
					return dial(ctx, peer, address)
				}
				g.startWithConfig(config)
			}
			time.Sleep(waitTimeout)
			leader, _ := g.waitForLeader()
			for _, element := range leader.getConfiguration().Servers {
				require.Equal(t, g.getLocation(element.getName()), element.Location)
			}
			g.kill(g.names...)
		}
	})
}

// The leader dies after only the new voter has stored its promotion, which that made committed.
func TestVoterElectsACandidateWhosePromotionItLacks(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 3)
		leader := g.commit("with three voters")
		others := g.getOthers(leader)
		require.NoError(t, g.removeMember(others[0]))
		g.kill(others[0])
		g.startNewMember("m3")
		g.admit("m3", true)
		g.waitForConvergence()
		process, _ := g.waitForLeader()
		membership := process.Member.machine.active.Load().membership
		promoted, _ := process.getConfiguration().findMember("m3")
		promoted.IsVoter = true
		g.setIsolated(others[1], true)
		require.NoError(t, membership.runExclusively(func() error { return membership.appendChange(change{target: promoted}) }))
		g.kill(leader)
		g.setIsolated(others[1], false)
		require.Equal(t, "m3", g.commit("without the leader"))
	})
}

func TestSoleVoterBelowItsFloorDoesNotVoteForItself(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startChangeableGroup(t, 1)
		process := g.getProcess("m0")
		require.NoError(t, process.state.update(func(state *memberState) { state.Floor = position{Term: 100, Index: 100} }))
		_, err := process.deliverHeartbeat(t.Context(), newHeartbeat("", 50))
		require.NoError(t, err)
		g.requireNoLeaderFor(waitTimeout)
		require.NotEqual(t, raft.Leader, process.instance.Load().raft.State())
	})
}

// The group's machines assert that no term has two leaders, and that no applied command is lost or changed.
func TestFaultAtEachStepOfAReplacementLosesNothing(t *testing.T) {
	t.Parallel()
	const stepCount = 6 // Three addresses, the addition, the promotion and the removal.
	for step := range stepCount {
		for seed := range uint64(*membershipSeedCount) {
			t.Run(fmt.Sprint(step, "/", seed), func(t *testing.T) {
				sockettest.Run(t, func(t *testing.T) {
					g, random := startChangeableGroup(t, 3), rand.New(rand.NewPCG(seed, uint64(step)))
					g.changes = make(chan struct{}, stepCount)
					g.startNewMember("m3")
					stopLoad := g.startLoad(0)
					removed := g.names[random.IntN(3)]
					requestChange := func() {
						if isComplete, _ := g.requestAddition(g.getLocation("m3")); isComplete {
							if leader, term := g.findLeader(); term != 0 {
								_ = leader.RemoveMember(term, removed)
							}
						}
					}
					ctx, stopRequests := context.WithCancel(t.Context())
					var requests sync.WaitGroup
					requests.Go(func() {
						for sleep.ForDuration(ctx, 10*time.Millisecond) == nil {
							requestChange()
						}
					})
					for range step + 1 {
						<-g.changes
					}
					for range random.IntN(40) {
						runtime.Gosched()
					}
					stopLoad()
					g.injectFaultDuringChange(random)
					stopRequests()
					requests.Wait()
					g.admit("m3", false)
					require.Eventually(t, func() bool { return g.removeMember(removed) == nil }, waitTimeout, planInterval)
					g.kill(removed)
					g.commit("after the change")
					g.waitForConvergence()
					require.Eventually(t, func() bool {
						return strings.ReplaceAll(g.describeServers(), "'", "") == strings.Join(g.getOthers(removed), " ")
					}, waitTimeout, planInterval)
				})
			})
		}
	}
}

var membershipSeedCount = flag.Int("membership-seeds", 6, "the number of faults at each step of a change of the members")

func (g *testGroup) injectFaultDuringChange(random *rand.Rand) {
	leader, _ := g.findLeader()
	target := []string{leader.config.Name, "m3", g.names[random.IntN(3)]}[random.IntN(3)]
	switch random.IntN(4) {
	case 0:
		g.cutPower(random.Uint64(), g.names...)
		g.start(g.names...)
	case 1:
		g.cutPower(random.Uint64(), target)
		g.commit("without " + target)
		g.start(target)
	case 2:
		g.setIsolated(target, true)
		time.Sleep(3 * time.Second)
		g.setIsolated(target, false)
	default:
		g.kill(target)
		g.disks[target].Wipe()
		g.start(target)
	}
}
