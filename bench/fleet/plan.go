package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/cli"
)

const (
	// In scenarioOutage, half of the racks freeze and return, and partitions have about 5 MB. In scenarioHour, a tenth of the
	// nodes is lost for good, and the disks are full.
	scenarioOutage, scenarioHour = "outage", "hour"

	memberCount, nodesPerProber = 3, 100
	writesPerNode               = 2250
	maxWritesPerLoader          = 30_000
	// The preload of scenarioOutage sends preloadWritesPerNode values a second.
	preloadWritesPerNode, preloadValueSize = 400, 16 << 10

	loopbackHost = "127.0.0.1"
	// A server owns portCount ports from its Port. The last two are for profiles and for the bare measurements.
	firstPort, portCount, profilePortOffset, barePortOffset = 7400, 8, 6, 7
)

// bareCopyRates, in MB/s, are about what scenarioHour needs of each node, the design's target, and what a lone source should send.
var bareCopyRates = []float64{110, 167, 250}

type role string

// A lost node never returns. A returning one starts at schedule.Return, and a late one at schedule.LateReturn.
const (
	roleSurviving, roleLost, roleReturning, roleLate role = "surviving", "lost", "returning", "late"
	roleMember, roleLoader, roleProber, roleOperator role = "member", "loader", "prober", "operator"
)

type machine struct {
	Name string
	Role role
	// Host and Port are set for nodes and members.
	Host string
	Port int
	// Shard is the index among the machines of a loader's or a prober's role.
	Shard int
}

func (m machine) isNode() bool { return m.Port != 0 && m.Role != roleMember }

// schedule holds seconds from the start of the run. A step that the scenario lacks has 0.
type schedule struct {
	// The bare measurements end at ServerStart. The servers stop at Install, and start again with full disks at Restart.
	ServerStart, Install, Restart float64
	Preload, PreloadEnd, Load     float64
	// Each of bareCopyRates lasts BareCopyDuration. The write latency without background work is that from Baseline to Fault.
	BareCopy, BareCopyDuration, Baseline float64
	// All missing copies become due at Replace.
	Fault, Return, Replace, LateReturn, End float64
	// LoadInterval is the period of each latency summary.
	LoadInterval float64
}

func newSchedule(scenario string, rebuildSeconds, timeScale float64) schedule {
	s := schedule{
		ServerStart: 22, Preload: 35, PreloadEnd: 135, Load: 140, Baseline: 150, Fault: 170, Return: 210, Replace: 230, LateReturn: 250, End: 270,
		LoadInterval: 2,
	}
	if scenario == scenarioHour {
		s = schedule{
			ServerStart: 22, Install: 42, Restart: 135, Load: 155, BareCopy: 170, BareCopyDuration: 15, Baseline: 220, Fault: 250, Replace: 255,
			End: 250 + rebuildSeconds, LoadInterval: 5,
		}
	}
	for _, seconds := range []*float64{
		&s.ServerStart, &s.Install, &s.Restart, &s.Preload, &s.PreloadEnd, &s.Load, &s.BareCopy, &s.BareCopyDuration, &s.Baseline,
		&s.Fault, &s.Return, &s.Replace, &s.LateReturn, &s.End, &s.LoadInterval,
	} {
		*seconds *= timeScale
	}
	return s
}

// plan is everything on which the machines of one run agree.
type plan struct {
	directory string

	Scenario string
	// Machines has the nodes, the members, the loaders, the probers and the operator, in that order.
	Machines                            []machine
	NodeCount, LoaderCount, ProberCount int
	PartitionCount                      int
	// PartitionSize is 0 without generated tables, and DiskSize is 0 unless they are emulated.
	PartitionSize, DiskSize int64
	IsLocal                 bool
	Seed                    uint64
	Schedule                schedule
}

func (p *plan) getClusterFile() string { return filepath.Join(p.directory, "cluster.yaml") }

func loadPlan(directory string) *plan {
	loaded := &plan{directory: directory}
	must.Succeed(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(directory, "plan.json"))), loaded))
	return loaded
}

// chooseNodeRoles selects the failing nodes. Node i is in rack i mod rackCount.
func chooseNodeRoles(scenario string, nodeCount, rackCount int, seed uint64) []role {
	random := rand.New(rand.NewPCG(seed, 0))
	roles, rackRanks, tenth := make([]role, nodeCount), random.Perm(rackCount), max(nodeCount/10, 1)
	for _, index := range random.Perm(nodeCount) {
		switch isRackFailing := scenario == scenarioOutage && rackRanks[index%rackCount] < rackCount/2; {
		case scenario == scenarioHour && tenth > 0:
			roles[index], tenth = roleLost, tenth-1
		case isRackFailing && tenth > 0:
			roles[index], tenth = roleLate, tenth-1
		case isRackFailing:
			roles[index] = roleReturning
		default:
			roles[index] = roleSurviving
		}
	}
	return roles
}

func createPlan(arguments []string) *plan {
	flags := flag.NewFlagSet("plan", flag.ExitOnError)
	scenario := flags.String("scenario", scenarioHour, "hour: a tenth of the full nodes is lost; outage: half of the racks freeze and return")
	hostList := flags.String("hosts", "", "comma-separated hosts of the nodes, and then of the three members (default loopback)")
	nodeCount := flags.Int("nodes", 40, "number of nodes")
	rackCount := flags.Int("racks", 10, "number of racks")
	partitionsPerNode := flags.Int("partitions-per-node", 120, "partitions for each node, which holds three times as many copies")
	partitionSize := flags.Float64("partition-size", 10e9, "hour: bytes of each partition")
	diskPercent := flags.Float64("disk-percent", 75, "hour: initial use of the emulated disks")
	usesRealFiles := flags.Bool("real-files", false, "hour: write all tables, to check the emulation")
	rebuildSeconds := flags.Float64("rebuild-seconds", 3900, "hour: length of the run after the loss")
	timeScale := flags.Float64("time-scale", 1, "factor of all times of the schedule")
	seed := flags.Uint64("seed", 1, "seed of the failing nodes and of the load")
	var initArguments []string
	flags.Func("set", "cluster setting NAME=VALUE (repeatable)", func(setting string) error {
		initArguments = append(initArguments, "--set", setting)
		return nil
	})
	must.Succeed(flags.Parse(arguments))
	hosts := strings.Split(*hostList, ",")
	switch {
	case flags.NArg() != 1:
		log.Fatalf("plan has %d arguments after its flags, expected one directory", flags.NArg())
	case *scenario != scenarioHour && *scenario != scenarioOutage:
		log.Fatalf("-scenario is %q, expected %s or %s", *scenario, scenarioHour, scenarioOutage)
	case *nodeCount < 4 || *rackCount < 2 || *rackCount > *nodeCount:
		log.Fatalf("-nodes is %d and -racks is %d, expected at least 4 nodes, and from 2 racks to one for each node", *nodeCount, *rackCount)
	case *hostList != "" && len(hosts) != *nodeCount+memberCount:
		log.Fatalf("-hosts has %d names, expected %d nodes and %d members", len(hosts), *nodeCount, memberCount)
	case *partitionSize <= 0 || *diskPercent <= 0 || *diskPercent > 100 || *rebuildSeconds <= 0 || *timeScale <= 0:
		log.Fatal("-partition-size, -disk-percent, -rebuild-seconds and -time-scale must be positive, and -disk-percent at most 100")
	}

	p := &plan{
		directory: flags.Arg(0), Scenario: *scenario, NodeCount: *nodeCount, PartitionCount: *nodeCount * *partitionsPerNode,
		LoaderCount: (*nodeCount*writesPerNode-1)/maxWritesPerLoader + 1, ProberCount: (*nodeCount-1)/nodesPerProber + 1,
		IsLocal: *hostList == "", Seed: *seed, Schedule: newSchedule(*scenario, *rebuildSeconds, *timeScale),
	}
	if *scenario == scenarioHour {
		if p.PartitionSize = int64(*partitionSize); !*usesRealFiles {
			p.DiskSize = int64(*partitionSize * float64(model.ReplicaCount**partitionsPerNode) * 100 / *diskPercent)
		}
	}
	initArguments = append(initArguments, p.addServers(hosts, *rackCount)...)
	for shard := range p.LoaderCount {
		p.Machines = append(p.Machines, machine{Name: fmt.Sprint("loader", shard), Role: roleLoader, Shard: shard})
	}
	for shard := range p.ProberCount {
		p.Machines = append(p.Machines, machine{Name: fmt.Sprint("prober", shard), Role: roleProber, Shard: shard})
	}
	p.Machines = append(p.Machines, machine{Name: string(roleOperator), Role: roleOperator})

	must.Succeed(os.MkdirAll(p.directory, 0o755))
	initArguments = append([]string{"init", "--cluster", p.getClusterFile(), "--partitions", strconv.Itoa(p.PartitionCount)}, initArguments...)
	if exitCode := cli.Run(context.Background(), initArguments, io.Discard, os.Stderr); exitCode != 0 {
		os.Exit(exitCode)
	}
	must.Succeed(os.WriteFile(filepath.Join(p.directory, "plan.json"), must.Get(json.Marshal(p)), 0o644))
	return p
}

// addServers adds the nodes and the members, and returns their arguments of salvor init.
func (p *plan) addServers(hosts []string, rackCount int) (initArguments []string) {
	roles := chooseNodeRoles(p.Scenario, p.NodeCount, rackCount, p.Seed)
	for index := range p.NodeCount + memberCount {
		server := machine{Host: loopbackHost, Port: firstPort + portCount*index}
		if !p.IsLocal {
			server.Host, server.Port = hosts[index], firstPort
		}
		address := net.JoinHostPort(server.Host, strconv.Itoa(server.Port))
		if index < p.NodeCount {
			server.Name, server.Role = fmt.Sprint("n", index), roles[index]
			initArguments = append(initArguments, "--node", fmt.Sprintf("%s=r%d=%s", server.Name, index%rackCount, address))
		} else {
			server.Name, server.Role = fmt.Sprint("m", index-p.NodeCount), roleMember
			initArguments = append(initArguments, "--meta", server.Name+"="+address)
		}
		p.Machines = append(p.Machines, server)
	}
	return initArguments
}

// findMachine returns the index of the machine with name.
func (p *plan) findMachine(name string) int {
	return slices.IndexFunc(p.Machines, func(candidate machine) bool { return candidate.Name == name })
}

func (p *plan) listNames(roles ...role) (names []string) {
	for _, candidate := range p.Machines {
		if slices.Contains(roles, candidate.Role) {
			names = append(names, candidate.Name)
		}
	}
	return names
}
