package meta

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// testRun is the registered run of every node.
const testRun model.RunID = 7

var testNames = []string{"n0", "n1", "n2"}

func getTestConnection(node model.NodeID) leadership.Connection {
	return leadership.Connection{ID: uint64(node) + 1, Name: testNames[node]}
}

// testDriver records a leader's output. It commits no proposal.
type testDriver struct {
	now                                     time.Duration
	proposalCount, renewalCount, fenceCount int
	confirmations                           []func(bool)
	lastChunkCount                          int
}

func (d *testDriver) Now() time.Duration { return d.now }
func (d *testDriver) RunParallel(count int, work func(int)) {
	d.lastChunkCount = count
	var running sync.WaitGroup
	for index := range count {
		running.Go(func() { work(index) })
	}
	running.Wait()
}

func (d *testDriver) Propose(uint64, func() []byte)  { d.proposalCount++ }
func (*testDriver) GetWallTime() int64               { return 0 }
func (*testDriver) PublishRoutes(*wire.RoutingReply) {}

func (*testDriver) Go(func(), func()) {}

func (d *testDriver) ConfirmLeadership(_ uint64, done func(bool)) {
	d.confirmations = append(d.confirmations, done)
}

func (d *testDriver) SendNode(_ uint64, message wire.Message) {
	if assignment, isAssignment := message.(*wire.Assignment); isAssignment && assignment.Renewal != 0 {
		d.renewalCount++
	} else if _, isFence := message.(*wire.Fence); isFence {
		d.fenceCount++
	}
}

// newTestLeader returns a leader of term 2. Its partition has the primary 0, the backup 1 and the learner 2.
func newTestLeader() (*Leader, *testDriver) {
	driver := &testDriver{now: time.Minute}
	service := NewService(driver, &config.Cluster{Partitions: 1, Settings: config.DefaultSettings()}, slog.New(slog.DiscardHandler))
	applyNext(service.member.State, metastate.Command{
		Definition: &model.Definition{Version: model.MinClusterVersion, Partitions: 1, Settings: config.DefaultSettings(), NodeNames: testNames},
	})
	record := model.Record{Epoch: 1, Ballot: 5, Seals: []model.Seal{{}}}
	for node, role := range []model.Role{model.RolePrimary, model.RoleBackup, model.RoleLearner} {
		applyNext(service.member.State, metastate.Command{
			Registrations: []wire.Register{{Address: wire.NodeAddress{Node: model.NodeID(node), Run: testRun}}},
		})
		record.Copies = append(record.Copies, model.Copy{Node: model.NodeID(node), Role: role, Run: testRun, Generation: 1, Since: 1})
	}
	metastate.SetWriteSet(&record)
	storeRecord(service.member.State, record)
	service.BecomeLeader(2, 0)
	return service.leader, driver
}

// receiveHeartbeats delivers a heartbeat with changes from each of nodes.
func receiveHeartbeats(l *Leader, changes []wire.ChangeRequest, nodes ...model.NodeID) {
	for _, node := range nodes {
		l.HandleNodeMessage(getTestConnection(node), &wire.Heartbeat{Run: testRun, Changes: changes})
	}
	l.Flush()
}

var roleLossReport = []wire.ChangeRequest{{Kind: wire.ChangeNoRole, Ballot: 5}}

func TestNewLeaderDecidesNothingUntilEveryNodeCanHaveAnswered(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, roleLossReport, 0, 1)
	require.Zero(t, driver.fenceCount)
	driver.now += leadership.SettleTimeout
	l.Flush()
	require.Equal(t, 2, driver.fenceCount)
}

func TestBallotIsAboveThoseOfEarlierTerms(t *testing.T) {
	l, _ := newTestLeader()
	receiveHeartbeats(l, roleLossReport, 0, 1, 2)
	require.Greater(t, l.partitions.GetEntry(0).Round.Ballot, model.Ballot(2*model.BallotsPerLeadership))
}

func TestEvidenceNeedsTheFenceOfItsRound(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, roleLossReport, 0, 1, 2)
	receiveEvidence := func(promised model.Ballot) {
		evidence := model.Evidence{Epoch: 1, Member: model.Member{Generation: 1}, Promised: promised, Tail: model.TailVerified}
		l.HandleNodeMessage(getTestConnection(0), &wire.FenceReply{Run: testRun, Evidence: []model.Evidence{evidence}})
		l.Flush()
		driver.now += 60 * time.Millisecond // A direct opening waits for the evidence of a further member.
		l.Tick()
		l.Flush()
	}
	receiveEvidence(l.partitions.GetEntry(0).Round.Ballot - 1)
	require.Zero(t, driver.proposalCount)
	receiveEvidence(l.partitions.GetEntry(0).Round.Ballot)
	require.Equal(t, 1, driver.proposalCount)
}

func TestPromotionNeedsARequestForThePresentGrant(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, nil, 0, 1, 2)
	receiveHeartbeats(l, []wire.ChangeRequest{{Kind: wire.ChangePromote, Ballot: 5, Node: 2, Since: 0}}, 0)
	require.Zero(t, driver.proposalCount)
	receiveHeartbeats(l, []wire.ChangeRequest{{Kind: wire.ChangePromote, Ballot: 5, Node: 2, Since: 1}}, 0)
	require.Equal(t, 1, driver.proposalCount)
}

func TestRenewalNeedsAConfirmedLeadership(t *testing.T) {
	for isConfirmed, expectedCount := range map[bool]int{false: 0, true: 1} {
		l, driver := newTestLeader()
		receiveHeartbeats(l, nil, 0, 1, 2)
		l.HandleNodeMessage(getTestConnection(0), &wire.Heartbeat{Run: testRun, Sequence: 1})
		l.Flush()
		require.Zero(t, driver.renewalCount)
		driver.confirmations[0](isConfirmed)
		l.Flush()
		require.Equal(t, expectedCount, driver.renewalCount)
	}
}

func TestNewLeaderWaitsOutEachHolderWithDrift(t *testing.T) {
	l, driver := newTestLeader()
	settings := l.GetDefinition().Settings
	for holder, period := range map[model.LeaseHolder]time.Duration{
		{Member: model.Member{Generation: 1}, Run: testRun}:                 settings.Lease,
		{Member: model.Member{Generation: 1}, Run: testRun, Unfenced: true}: settings.IsolationTimeout,
		{Member: model.Member{Generation: 0}, Run: testRun - 1}:             settings.Lease, // Its machine was replaced.
	} {
		require.Equal(t, driver.now+period*102/100, l.planner.GetServiceEnd(new(l.executor.GetPlannerView(l.GetRecord(0))), holder), "%+v", holder)
	}
}

func TestReplacedReaderJoinsEarlierLeaseHolders(t *testing.T) {
	l, _ := newTestLeader()
	earlier, record := model.LeaseHolder{Member: model.Member{Node: 1}, Run: 3}, l.GetRecord(0)
	record.Sealed, record.Copies[0].Role, record.LeaseHolders = true, model.RoleReader, []model.LeaseHolder{earlier}
	next := metastate.NewEpoch(record)
	next.Copies[0].Role = model.RoleAssembler
	l.executor.ProposeRecord(next, nil)
	require.Equal(t, []model.LeaseHolder{earlier, {Member: model.Member{Generation: 1}, Run: testRun}}, next.LeaseHolders)
}

// applyNext applies command as the next entry of term 1.
func applyNext(state *metastate.State, command metastate.Command) {
	state.Apply(model.Revision{Term: 1, Index: state.Applied.Index + 1}, &command)
}

func storeRecord(state *metastate.State, record model.Record) {
	applyNext(state, metastate.Command{Changes: []metastate.Change{{Record: &record}}})
}

func TestStateCountsIncludeTheDeadPartitions(t *testing.T) {
	l, _ := newTestLeader()
	receiveHeartbeats(l, nil, 0, 1, 2)
	require.Zero(t, l.partitions.GetStateCounts()[wire.StateDead])
	l.nodes.MarkStopped(l.nodes.GetSession(0))
	require.Equal(t, 1, l.partitions.GetStateCounts()[wire.StateDead])
}
