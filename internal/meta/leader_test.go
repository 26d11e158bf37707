package meta

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// testRun is the registered run of every node.
const testRun proto.RunID = 7

var testNames = []string{"n0", "n1", "n2"}

func getTestConnection(node proto.NodeID) Connection {
	return Connection{ID: uint64(node) + 1, Name: testNames[node]}
}

// testDriver records a leader's output. It commits no proposal.
type testDriver struct {
	now                                     time.Duration
	proposalCount, renewalCount, fenceCount int
	confirmations                           []func(bool)
}

func (d *testDriver) Now() time.Duration              { return d.now }
func (d *testDriver) Propose(uint64, []byte)          { d.proposalCount++ }
func (*testDriver) GetWallTime() int64                { return 0 }
func (*testDriver) PublishRoutes(*proto.RoutingReply) {}

func (d *testDriver) ConfirmLeadership(_ uint64, done func(bool)) {
	d.confirmations = append(d.confirmations, done)
}

func (d *testDriver) SendNode(_ uint64, message proto.Message) {
	if assignment, isAssignment := message.(*proto.Assignment); isAssignment && assignment.Renewal != 0 {
		d.renewalCount++
	} else if _, isFence := message.(*proto.Fence); isFence {
		d.fenceCount++
	}
}

// newTestLeader returns a leader of term 2. Its partition has the primary 0, the backup 1 and the learner 2.
func newTestLeader() (*Leader, *testDriver) {
	driver := &testDriver{now: time.Minute}
	service := NewService(driver, &config.Cluster{Partitions: 1, Settings: config.DefaultSettings()}, slog.New(slog.DiscardHandler))
	applyNext(service.state, Command{
		Definition: &proto.Definition{Version: proto.MinClusterVersion, Partitions: 1, Settings: config.DefaultSettings(), NodeNames: testNames},
	})
	record := proto.Record{Epoch: 1, Ballot: 5, Seals: []proto.Seal{{}}}
	for node, role := range []proto.Role{proto.RolePrimary, proto.RoleBackup, proto.RoleLearner} {
		applyNext(service.state, Command{
			Registrations: []proto.Register{{Address: proto.NodeAddress{Node: proto.NodeID(node), Run: testRun}}},
		})
		record.Copies = append(record.Copies, proto.Copy{Node: proto.NodeID(node), Role: role, Run: testRun, Generation: 1, Since: 1})
	}
	setWriteSet(&record)
	storeRecord(service.state, record)
	service.BecomeLeader(2, 0)
	return service.leader, driver
}

// receiveHeartbeats delivers a heartbeat with changes from each of nodes.
func receiveHeartbeats(l *Leader, changes []proto.ChangeRequest, nodes ...proto.NodeID) {
	for _, node := range nodes {
		l.HandleNodeMessage(getTestConnection(node), &proto.Heartbeat{Run: testRun, Changes: changes})
	}
	l.Flush()
}

var roleLossReport = []proto.ChangeRequest{{Kind: proto.ChangeNoRole, Ballot: 5}}

func TestNewLeaderDecidesNothingUntilEveryNodeCanHaveAnswered(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, roleLossReport, 0, 1)
	require.Zero(t, driver.fenceCount)
	driver.now += settleTimeout
	l.Flush()
	require.Equal(t, 2, driver.fenceCount)
}

func TestBallotIsAboveThoseOfEarlierTerms(t *testing.T) {
	l, _ := newTestLeader()
	require.Greater(t, l.issueBallot(l.getRecord(0)), proto.Ballot(2*proto.BallotsPerTerm))
}

func TestEvidenceNeedsTheFenceOfItsRound(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, roleLossReport, 0, 1, 2)
	receiveEvidence := func(promised proto.Ballot) {
		evidence := proto.Evidence{Epoch: 1, Member: proto.Member{Generation: 1}, Promised: promised, Tail: proto.TailVerified}
		l.HandleNodeMessage(getTestConnection(0), &proto.FenceReply{Run: testRun, Evidence: []proto.Evidence{evidence}})
		l.Flush()
	}
	receiveEvidence(l.partitions[0].round.ballot - 1)
	require.Zero(t, driver.proposalCount)
	receiveEvidence(l.partitions[0].round.ballot)
	require.Equal(t, 1, driver.proposalCount)
}

func TestPromotionNeedsARequestForThePresentGrant(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, nil, 0, 1, 2)
	receiveHeartbeats(l, []proto.ChangeRequest{{Kind: proto.ChangePromote, Ballot: 5, Node: 2, Since: 0}}, 0)
	require.Zero(t, driver.proposalCount)
	receiveHeartbeats(l, []proto.ChangeRequest{{Kind: proto.ChangePromote, Ballot: 5, Node: 2, Since: 1}}, 0)
	require.Equal(t, 1, driver.proposalCount)
}

func TestRenewalNeedsAConfirmedLeadership(t *testing.T) {
	for isConfirmed, expectedCount := range map[bool]int{false: 0, true: 1} {
		l, driver := newTestLeader()
		l.HandleNodeMessage(getTestConnection(0), &proto.Heartbeat{Run: testRun, Sequence: 1})
		l.Flush()
		require.Zero(t, driver.renewalCount)
		driver.confirmations[0](isConfirmed)
		l.Flush()
		require.Equal(t, expectedCount, driver.renewalCount)
	}
}

func TestNewLeaderWaitsOutEachHolderWithDrift(t *testing.T) {
	l, driver := newTestLeader()
	settings := l.cluster.Settings
	for holder, period := range map[proto.LeaseHolder]time.Duration{
		{Member: proto.Member{Generation: 1}, Run: testRun}:                 settings.Lease,
		{Member: proto.Member{Generation: 1}, Run: testRun, Unfenced: true}: settings.IsolationTimeout,
		{Member: proto.Member{Generation: 0}, Run: testRun - 1}:             settings.Lease, // Its machine was replaced.
	} {
		require.Equal(t, driver.now+period*102/100, l.getServiceEnd(l.getRecord(0), holder), "%+v", holder)
	}
}

func TestReplacedReaderJoinsEarlierLeaseHolders(t *testing.T) {
	l, _ := newTestLeader()
	earlier, record := proto.LeaseHolder{Member: proto.Member{Node: 1}, Run: 3}, l.getRecord(0)
	record.Sealed, record.Copies[0].Role, record.LeaseHolders = true, proto.RoleReader, []proto.LeaseHolder{earlier}
	next := newEpoch(record)
	next.Copies[0].Role = proto.RoleAssembler
	l.proposeRecord(next, nil)
	require.Equal(t, []proto.LeaseHolder{earlier, {Member: proto.Member{Generation: 1}, Run: testRun}}, next.LeaseHolders)
}
