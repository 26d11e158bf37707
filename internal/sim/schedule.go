package sim

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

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
	// liar is the only node whose disk may lose synced writes.
	liar              *Node
	machines          []machineTruth
	decommissionCount int
}

// RunSchedule runs the random schedule of seed, and checks safety throughout and liveness at its end.
func RunSchedule(seed uint64, trace func(string)) (result ScheduleResult) {
	s := newSchedule(seed, trace)
	defer s.Close()
	defer func() {
		if cause := recover(); cause != nil {
			result.Err = fmt.Errorf("panic at %v: %v\n%s", s.now, cause, debug.Stack())
		}
		result.Coverage, result.LossSamples, result.Fingerprint = s.Coverage, s.GetLossSamples(), s.lastSequence^s.random.Uint64()
	}()
	s.SetClientFilter(s.drawClientFate)
	s.After(0, s.sendBurst)
	s.After(s.drawDuration(0, 300*time.Millisecond), s.injectFault)
	s.Run(s.faultsEnd)
	result.Err = s.checkLiveness()
	if result.Err == nil {
		result.Err = s.checkDevices()
	}
	if result.Err == nil {
		_, result.Err = s.VerifyHistory()
	}
	return result
}

func newSchedule(seed uint64, trace func(string)) *schedule {
	// The seed's low digits choose the shape, so consecutive seeds cover every shape.
	nodeCount, partitionCount := 3+int(seed%3), 1+int(seed/3%3)
	s := &schedule{Cluster: NewCluster(Options{
		Seed: seed, Nodes: nodeCount, Partitions: partitionCount, Manual: seed/9%5 == 0, Trace: trace,
		Configure: func(settings *config.Settings) {
			settings.ProgressInterval = time.Second
			settings.MemoryTableSize = 4 << 10 << (2 * (seed / 45 % 3))
			if seed/135%2 == 0 {
				settings.ReplaceLoneAfter, settings.ReplaceAfter = 500*time.Millisecond, 2*time.Second
			}
		},
	})}
	s.faultsEnd, s.keyCount = s.drawDuration(2*time.Second, 10*time.Second), 2<<s.random.IntN(5)
	s.burstInterval = s.drawDuration(50*time.Millisecond, 300*time.Millisecond)
	s.liar, s.machines = s.drawNode(), make([]machineTruth, nodeCount)
	for len(s.faults) < 2 {
		for _, inject := range faultKinds {
			if s.random.IntN(3) == 0 {
				s.faults = append(s.faults, inject)
			}
		}
	}
	for _, node := range s.Nodes {
		node.TrustFsync = node != s.liar && s.random.IntN(8) == 0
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
		operation := [...]proto.Operation{
			proto.OperationSet, proto.OperationSet, proto.OperationSet, proto.OperationSet,
			proto.OperationGet, proto.OperationGet, proto.OperationGet, proto.OperationDelete,
		}[s.random.IntN(8)]
		partition := proto.PartitionForKey([]byte(key), s.Config.Partitions)
		s.SetValueSize(8 << s.random.IntN(11))
		if operation.IsWrite() {
			s.RouteWrite(operation, key, [...]time.Duration{30 * time.Millisecond, time.Second, clientTimeout, clientTimeout}[s.random.IntN(4)])
		} else {
			s.Send(s.clients.routes[partition].Node, operation, key)
		}
		// A client with a stale route asks any node that believes that it serves the partition.
		for _, node := range s.Nodes {
			if r := node.GetReplica(partition); r != nil && node.ID != s.clients.routes[partition].Node && r.GetRole().IsServer() {
				s.Send(node.ID, operation, key)
			}
		}
	}
}

// drawClientFate loses responses, and delays requests until after their retries or their deadlines.
func (s *schedule) drawClientFate(call *Call, _ *proto.Request) ClientFate {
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
		s.After(s.drawDuration(0, 2*s.burstInterval), s.sendBurst)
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
