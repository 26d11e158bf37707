package incident

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/testing/simtest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

const (
	// waitTimeout is the simulated time within which an awaited condition must hold. It is below the delay of
	// a planned handoff, so a handoff cannot satisfy a wait by accident.
	waitTimeout = 15 * time.Second
	// quietPeriod is the simulated time in which messages and disk writes in flight complete.
	quietPeriod = 200 * time.Millisecond
	// observationPeriod is the unit of simulated time for which a script watches for a late effect. It does not shrink
	// with the lease, since retries and damage checks have fixed intervals.
	observationPeriod = 1500 * time.Millisecond
	// initialWriteCount is the number of writes that partition 0 holds when a script starts.
	initialWriteCount = 3
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of each script")

func TestMain(m *testing.M) {
	simtest.ConfigureProcess()
	simtest.UseSample("seeds", "1")
	m.Run()
}

// scenario is one run of a script. A method without a partition parameter concerns partition 0.
type scenario struct {
	*sim.Cluster
	t    *testing.T
	seed uint64
	// description identifies the run within its test, besides the seed.
	description string
	// a is the first primary, and b and c are its backups.
	a, b, c *sim.Node
	// keyCount is the number of key names that have been used.
	keyCount int
	// approvedLosses outlasts the metadata.
	approvedLosses []approvedLoss
	// isForkHidden suspends requireNoUnreportedLoss until a rebuild has heard of a second branch (U1).
	isForkHidden bool
	// ignoresArchiveErrors adds --ignore-archive-errors to rebuildMetadata and rebuildKeeping.
	ignoresArchiveErrors bool
}

// runScript runs script once for each seed.
func runScript(t *testing.T, options sim.Options, script func(*scenario)) {
	t.Parallel()
	for options.Seed = range *seedCount {
		runScenario(t, options, script)
	}
}

// runVariants is runScript for each named variant.
func runVariants[Variant any](t *testing.T, options sim.Options, variants map[string]Variant, script func(*scenario, Variant)) {
	t.Parallel()
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) { runScript(t, options, func(s *scenario) { script(s, variant) }) })
	}
}

// runVariantsWithAndWithoutMarks is runVariants with the default mark holders, and with none. It sets options.Configure.
func runVariantsWithAndWithoutMarks[Variant any](t *testing.T, options sim.Options, variants map[string]Variant, script func(*scenario, Variant)) {
	t.Parallel()
	for hasMarks, configure := range map[bool]func(*config.Settings){true: nil, false: disableMarks} {
		options.Configure = configure
		t.Run(fmt.Sprint("marks=", hasMarks), func(t *testing.T) { runVariants(t, options, variants, script) })
	}
}

// runWithAndWithoutMarks is runScript with the default mark holders, and with none.
func runWithAndWithoutMarks(t *testing.T, script func(s *scenario, hasMarks bool)) {
	t.Parallel()
	for hasMarks, options := range map[bool]sim.Options{true: {}, false: {Configure: disableMarks}} {
		t.Run(fmt.Sprint("marks=", hasMarks), func(t *testing.T) { runScript(t, options, func(s *scenario) { script(s, hasMarks) }) })
	}
}

// runInBothVersions is runScript before and after `salvor upgrade finalize`.
func runInBothVersions(t *testing.T, script func(*scenario)) {
	t.Parallel()
	for _, version := range []model.ClusterVersion{model.MinClusterVersion, model.MaxClusterVersion} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { runScript(t, sim.Options{Version: version}, script) })
	}
}

// runScenario runs script on a healthy cluster, and then requires that no safety check has failed. Unless
// options.Configure shortens ProgressInterval, no committed point is saved, so the floor cannot mask a guard.
func runScenario(t *testing.T, options sim.Options, script func(*scenario)) {
	simtest.SkipOnSmallMachine(t)
	var trace []string
	options.Trace = func(line string) { trace = append(trace, line) }
	configure := options.Configure
	options.Configure = func(settings *config.Settings) {
		settings.ProgressInterval = time.Hour
		if configure != nil {
			configure(settings)
		}
	}
	s := &scenario{Cluster: sim.NewCluster(options), t: t, seed: options.Seed}
	defer func() {
		if cause := recover(); cause != nil {
			defer t.Fatalf("panic: %v\n%s", cause, debug.Stack())
		}
		s.Close()
		if t.Failed() {
			t.Logf("seed %d %s, safety violation: %v\n%s", s.seed, s.description, s.Err(), strings.Join(trace, "\n"))
		}
	}()
	s.waitUntilHealthy()
	s.a = s.getServer()
	backups := slices.DeleteFunc(s.getWriteSet(), func(node *sim.Node) bool { return node == s.a })
	s.b, s.c = backups[s.seed%2], backups[1-s.seed%2]
	s.writeKeys(initialWriteCount)
	script(s)
	require.NoError(t, s.Err())
	require.False(t, s.isForkHidden, "the script has ended before the oracle of lost writes applied again")
}

func (s *scenario) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(waitTimeout, condition), "timeout while waiting until %s", description)
}

// requireNever runs the cluster for duration, and fails if condition holds after any step.
func (s *scenario) requireNever(duration time.Duration, description string, condition func() bool) {
	s.t.Helper()
	require.False(s.t, s.RunUntil(duration, condition), "unexpected at %v: %s", s.Now(), description)
	require.NoError(s.t, s.Err())
}

func (s *scenario) waitUntilHealthy() {
	s.t.Helper()
	s.waitUntil("every partition is healthy", s.IsHealthy)
}

// waitForWriteSet waits until the partition is open with exactly members, and each holds its role.
func (s *scenario) waitForWriteSet(members ...*sim.Node) {
	s.t.Helper()
	s.waitUntil(fmt.Sprint("the write set is ", getNames(members...)), func() bool {
		record := s.GetRecord(0)
		return !record.Sealed && len(record.WriteSet) == len(members) && !slices.ContainsFunc(members, func(node *sim.Node) bool {
			role := getRole(node)
			return role != model.RolePrimary && role != model.RoleBackup || node.GetReplica(0).GetRecord().Epoch != record.Epoch
		})
	})
}

func (s *scenario) waitForReader(node *sim.Node) {
	s.t.Helper()
	s.waitUntil(getName(node)+" is the lone reader", func() bool { return getRole(node) == model.RoleReader && node.HasLease() })
}

func (s *scenario) waitForSeal() {
	s.t.Helper()
	s.waitUntil("the partition is sealed", s.watchForSeal())
}

// getServer returns the recorded primary or lone reader, or nil.
func (s *scenario) getServer() *sim.Node {
	if server := s.GetRecord(0).FindServer(); server != nil {
		return s.Nodes[server.Node]
	}
	return nil
}

func (s *scenario) getWriteSet() (members []*sim.Node) {
	for _, member := range s.GetRecord(0).WriteSet {
		members = append(members, s.Nodes[member.Node])
	}
	return members
}

// listOtherReplicas returns a, b and c without node.
func (s *scenario) listOtherReplicas(node *sim.Node) []*sim.Node {
	return slices.DeleteFunc([]*sim.Node{s.a, s.b, s.c}, func(other *sim.Node) bool { return other == node })
}

func (s *scenario) getGeneration(node *sim.Node) model.Generation {
	return s.GetState().GetNode(node.ID).Generation
}

func getRole(node *sim.Node) model.Role {
	if r := node.GetReplica(0); r != nil {
		return r.GetRole()
	}
	return model.RoleNone
}

func getName(node *sim.Node) string { return node.Address().String() }

// getNames returns the sorted names of nodes.
func getNames(nodes ...*sim.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = getName(node)
	}
	slices.Sort(names)
	return names
}

// shutdown is a way to end the processes of some nodes at the same time.
type shutdown func(*scenario, ...*sim.Node)

// verifiedShutdowns leave a verified tail.
var verifiedShutdowns = map[string]shutdown{"clean stop": (*scenario).stopNodes, "process crash": (*scenario).killNodes}

func (s *scenario) stopNodes(nodes ...*sim.Node) {
	s.t.Helper()
	for _, node := range nodes {
		node.Stop()
	}
	s.waitUntil("the nodes have stopped", func() bool { return !slices.ContainsFunc(nodes, (*sim.Node).IsRunning) })
}

func (s *scenario) killNodes(nodes ...*sim.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func (s *scenario) cutPower(nodes ...*sim.Node) {
	for _, node := range nodes {
		node.CutPower(fault.PowerCut{})
	}
}

// startNodes returns when each node's new run is registered and has a lease.
func (s *scenario) startNodes(nodes ...*sim.Node) {
	s.t.Helper()
	for _, node := range nodes {
		node.Start()
		require.NoError(s.t, node.ExitErr)
	}
	s.waitUntil("the started nodes have leases", func() bool {
		return !slices.ContainsFunc(nodes, func(node *sim.Node) bool { return !node.HasLease() })
	})
}

// dropReplica kills node, and waits until the other two replicas are the write set.
func (s *scenario) dropReplica(node *sim.Node) {
	s.t.Helper()
	node.Kill()
	s.waitForWriteSet(s.listOtherReplicas(node)...)
}

// waitForIdleDisks returns a time by which every earlier disk write is synced, and before which no later one starts.
func (s *scenario) waitForIdleDisks() time.Duration {
	s.Run(quietPeriod)
	defer s.Run(time.Millisecond)
	return s.Now()
}

// loseWritesSince cuts the power of node, whose disk lies: it loses what it has synced since the time since.
func (s *scenario) loseWritesSince(node *sim.Node, since time.Duration) {
	node.CutPower(fault.PowerCut{LoseSynced: s.Now() - since})
}

// cutPowerWithLostWrite acknowledges a write and cuts the power of a, b and c. The disks of lossyNodes lose that write.
func (s *scenario) cutPowerWithLostWrite(lossyNodes ...*sim.Node) *sim.Call {
	s.t.Helper()
	beforeWrite := s.waitForIdleDisks()
	write := s.writeKey()
	for _, lossyNode := range lossyNodes {
		s.loseWritesSince(lossyNode, beforeWrite)
	}
	s.cutPower(s.a, s.b, s.c)
	return write
}
