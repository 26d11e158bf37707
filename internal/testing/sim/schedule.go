package sim

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/releaseformat"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// shortIsolationTimeout is short enough for many cuts to outlast it.
const shortIsolationTimeout = 1500 * time.Millisecond

// ScheduleResult is the outcome of one random schedule.
type ScheduleResult struct {
	// Err is the violation of safety or liveness, or nil.
	Err         error
	Coverage    map[string]int
	LossSamples []*LossSample
	// Fingerprint is equal for equal runs.
	Fingerprint uint64
}

// schedule is one random run: a cluster, a workload, and faults from the whole fault model.
type schedule struct {
	*Cluster
	// faultsEnd is when the workload and the faults stop.
	faultsEnd time.Duration
	keyCount  int
	// burstInterval is the mean time between bursts of requests.
	burstInterval time.Duration
	// faults is the subset of the fault kinds that this schedule draws from.
	faults []func(*schedule, *Node)
	// lossyNode is the only node whose disk may lose synced writes.
	lossyNode         *Node
	machines          []machineTruth
	decommissionCount int
	// retainedNode, if not nil, is never wiped or named as gone.
	retainedNode *Node
	// unroutedNode, if not nil, is named by no stale route.
	unroutedNode *Node
	triggers     []trigger
	// listReports returns the losses that the history of a partition may have.
	listReports func(model.PartitionID) []api.Loss
	// hasRestoredLog is set once a log may name tables that its disk has deleted.
	hasRestoredLog bool
	// badSectors lists the table sectors that have been damaged on any node.
	badSectors []badSector
	lateCopies []lateCopy
	// parcels is empty unless the workload has transactions.
	parcels []*parcel
}

// RunSchedule runs the random schedule of seed, and checks safety throughout and liveness at its end.
func RunSchedule(seed uint64, trace func(string)) ScheduleResult {
	return newSchedule(seed, trace).run(func() error { return nil })
}

// run calls checkEnd last, on a healthy cluster.
func (s *schedule) run(checkEnd func() error) ScheduleResult {
	return s.runWithFaults(func() {
		s.After(0, s.sendBurst)
		s.startMonitor(s.handleTransition, s.checkApprovalIsNeeded)
		s.network.onSend = s.recordLateCopies
		s.startFaults()
		s.Run(s.faultsEnd)
	}, checkEnd)
}

// runFaultPhase runs the workload and the independent faults for duration.
func (s *schedule) runFaultPhase(duration time.Duration) {
	s.faultsEnd = s.now + duration
	s.After(0, s.sendBurst)
	s.After(s.drawPause(), s.injectFault)
	s.Run(duration)
}

// runWithFaults is run for a schedule whose faults and workload are those of runFaults.
func (s *schedule) runWithFaults(runFaults func(), checkEnd func() error) (result ScheduleResult) {
	defer s.Close()
	defer func() {
		if cause := recover(); cause != nil {
			result.Err = fmt.Errorf("panic at %v: %v\n%s", s.now, cause, debug.Stack())
		}
		result.Coverage, result.LossSamples, result.Fingerprint = s.Coverage, s.GetLossSamples(), s.lastSequence^s.random.Uint64()
	}()
	s.SetClientFilter(s.drawClientFate)
	runFaults()
	result.Err = s.checkLiveness()
	if result.Err == nil {
		result.Err = errors.Join(s.checkMarkAlarms(), s.checkDevices())
	}
	if result.Err == nil {
		_, result.Err = s.verifyHistoryWithReports(s.listReports)
	}
	if result.Err == nil {
		result.Err = s.checkMasks()
	}
	if result.Err == nil {
		result.Err = checkEnd()
	}
	return result
}

func newSchedule(seed uint64, trace func(string)) *schedule {
	// The seed's low digits choose the shape, so consecutive seeds cover every shape.
	return newShapedSchedule(seed, trace, 3+int(seed%3), 1+int(seed/3%3))
}

func newShapedSchedule(seed uint64, trace func(string), nodeCount, partitionCount int) *schedule {
	var version model.ClusterVersion
	if seed >= FirstReleaseSeed || seed%11 == 10 {
		version = releaseformat.Version
	}
	s := &schedule{Cluster: NewCluster(Options{
		Seed: seed, Nodes: nodeCount, Partitions: partitionCount, Manual: seed/9%5 == 0, Trace: trace, Version: version,
		Zones: int(seed/270%2) * model.ReplicaCount, // A returning copy then displaces a replacement in another zone.
		Configure: func(settings *config.Settings) {
			settings.ProgressInterval = time.Second
			settings.MemoryTableSize = 4 << 10 << (2 * (seed / 45 % 3))
			if seed%7 < 3 {
				settings.IsolationTimeout = shortIsolationTimeout
			}
			if seed/135%2 == 0 {
				settings.ReplaceLoneAfter, settings.ReplaceAfter = 500*time.Millisecond, 2*time.Second
			}
		},
	})}
	s.faultsEnd, s.keyCount = s.drawDuration(2*time.Second, 10*time.Second), 2<<s.random.IntN(5)
	s.listReports = s.listStoredReports
	s.burstInterval = s.drawDuration(50*time.Millisecond, 300*time.Millisecond)
	s.lossyNode, s.machines = s.drawNode(), make([]machineTruth, nodeCount)
	for sparsity := 3 << s.random.IntN(3); len(s.faults) < 2; {
		for _, inject := range faultKinds {
			if s.random.IntN(sparsity) == 0 {
				s.faults = append(s.faults, inject)
			}
		}
	}
	for _, node := range s.Nodes {
		node.TrustFsync = node != s.lossyNode && s.random.IntN(8) == 0
		node.OnExit = func() { s.handleExit(node) }
	}
	return s
}

func (s *schedule) drawNode() *Node { return s.Nodes[s.random.IntN(len(s.Nodes))] }

// sendRequests sends count random requests, some of them to nodes that the routes do not name.
func (s *schedule) sendRequests(count int) {
	for range count {
		// The square favours the first keys.
		key := fmt.Sprintf("key%d", int(float64(s.keyCount)*s.random.Float64()*s.random.Float64()))
		operation := [...]wire.Operation{
			wire.OperationSet, wire.OperationSet, wire.OperationSet, wire.OperationSet,
			wire.OperationGet, wire.OperationGet, wire.OperationGet, wire.OperationDelete,
		}[s.random.IntN(8)]
		s.SetValueSize(8 << s.random.IntN(11))
		s.sendToServers(operation, key)
		if s.options.Seed/2%2 == 1 {
			s.sendConditionalRequest()
		}
		if len(s.parcels) > 0 {
			s.sendTransaction()
			s.sendTransaction()
		}
	}
}

// sendToServers sends a request along its route, and to each other node that believes that it serves the partition, as a
// client with a stale route does.
func (s *schedule) sendToServers(operation wire.Operation, key string) {
	partition := s.Config.GetKeyMap().FindPartition([]byte(key))
	if operation.IsWrite() {
		s.RouteWrite(operation, key, [...]time.Duration{30 * time.Millisecond, time.Second, clientTimeout, clientTimeout}[s.random.IntN(4)])
	} else {
		s.Send(s.clients.routes[partition].Node, operation, key)
	}
	for _, node := range s.listMachines() {
		if r := node.GetReplica(partition); r != nil && node != s.unroutedNode &&
			node != s.Nodes[s.clients.routes[partition].Node] && r.GetRole().IsServer() {
			s.sendToMachine(node, operation, key)
		}
	}
}

// drawClientFate loses responses, and delays requests until after their retries or their deadlines.
func (s *schedule) drawClientFate(call *Call, _ *wire.Request) ClientFate {
	if s.now >= s.faultsEnd || !call.Operation.IsWrite() {
		return ClientFate{}
	}
	switch s.random.IntN(16) {
	case 0:
		return ClientFate{LosesResponse: true}
	case 1:
		return ClientFate{BreaksConnection: true, Delay: s.drawPause()}
	case 2:
		return ClientFate{Delay: s.drawPause()}
	default:
		return ClientFate{}
	}
}

func (s *schedule) sendBurst() {
	if s.now < s.faultsEnd {
		s.sendRequests(1 + s.random.IntN(4))
		interval := s.drawDuration(0, 2*s.burstInterval)
		s.sendBeforeIsolation(interval)
		s.After(interval, s.sendBurst)
	}
}

// sendBeforeIsolation has requests in flight on each node at the moment that it becomes isolated, if that is within interval.
func (s *schedule) sendBeforeIsolation(interval time.Duration) {
	for _, node := range s.Nodes {
		if node.run == nil || s.monitor == nil {
			continue
		}
		remaining := (s.monitor.runs[node.run.process].isolatedAt - node.run.Now()) * 1000 / time.Duration(1000+node.run.driftPermille)
		if 0 < remaining && remaining <= interval {
			s.runDuringFaults(max(0, remaining-s.drawDuration(networkLatency, 4*networkLatency)), func() { s.sendRequests(4) })
		}
	}
}

// startFaults begins half of the schedules with a fault sequence. The independent faults then start during or after it.
func (s *schedule) startFaults() {
	delay := s.drawDuration(0, 300*time.Millisecond)
	if s.random.IntN(2) == 0 {
		sequence := faultSequences[s.random.IntN(len(faultSequences))]
		s.faults = append(s.faults, func(*schedule, *Node) { s.startSequence(sequence) })
		delay += 500 * time.Millisecond
		s.After(delay, func() { s.startSequence(sequence) })
		delay += s.drawDuration(0, 4*time.Second)
	}
	s.After(delay, s.injectFault)
	if s.options.Version != 0 {
		s.After(s.drawDuration(0, s.faultsEnd), s.finalizeUpgrade)
	}
}

// injectFault sends requests and injects a fault while they are in flight. Half of the faults follow the
// previous one so closely that they hit its reconfiguration or recovery.
func (s *schedule) injectFault() {
	if s.now >= s.faultsEnd {
		return
	}
	s.sendRequests(s.random.IntN(4))
	s.runDuringFaults(s.drawDuration(0, 3*time.Millisecond), func() { s.faults[s.random.IntN(len(s.faults))](s, s.drawNode()) })
	if s.options.Seed%2 == 0 {
		s.injectAtTransition()
	}
	s.After(s.drawPause(), s.injectFault)
}

// drawPause returns a duration on the scale of a message, a reconfiguration, a lease or an isolation timeout.
func (s *schedule) drawPause() time.Duration {
	limits := [...]time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second, 2500 * time.Millisecond}
	return s.drawDuration(0, limits[s.random.IntN(4)])
}

// runDuringFaults runs action after delay, unless the faults have ended by then.
func (s *schedule) runDuringFaults(delay time.Duration, action func()) {
	if s.now+delay < s.faultsEnd {
		s.After(delay, action)
	}
}
