package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/receipts"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newRetry returns the next attempt of request, whose outcome is open.
func (r testReplica) newRetry(request *wire.Request) *wire.Request {
	retry := *request
	retry.ID++
	retry.Retry = &model.Retry{First: request.Deadline, LastBallot: request.Deadline.Ballot}
	retry.Deadline.Time = int64(r.host.Now() + time.Second)
	return &retry
}

// askOutcome returns the response to a retry of request that the node has no capacity for.
func (r testReplica) askOutcome(request *wire.Request) wire.Response {
	r.host.responses = nil
	r.RefuseNewWork(Caller{}, r.newRetry(request), wire.Response{Status: wire.StatusTryAgain})
	return r.host.responses[0]
}

func (r testReplica) commitAll() {
	r.syncLog()
	r.receiveAck(1, r.GetLastDecree())
}

// replaceEntries commits the log, and replaces it by a checkpoint without tables.
func (r testReplica) replaceEntries() *model.ReceiptTable {
	r.commitAll()
	r.switchManifest(&model.Manifest{Position: r.log.getLast(), Receipts: r.newBuildRequest(r.log.manifest, r.GetLastDecree(), model.FileID{}).Receipts})
	return r.log.manifest.Receipts
}

func newLimitedPrimary(t *testing.T, limit model.Decree) testReplica {
	r, record := newTestReplica(t), newOpenRecord(model.RolePrimary, model.RoleBackup)
	record.DecreeLimit = limit
	r.ApplyRecord(record)
	return r
}

func TestIncident56NoDecreeAfterTheDeadline(t *testing.T) {
	r := newLimitedPrimary(t, 0)
	late := r.newRequest(wire.OperationSet)
	r.startRequest(wire.OperationSet)
	r.host.elapsed = time.Second
	r.ApplyRecord(newOpenRecord(model.RolePrimary, model.RoleBackup))
	r.sendRequest(late)
	require.Zero(t, r.GetLastDecree())
	require.Len(t, r.host.responses, 2)
	for _, response := range r.host.responses {
		require.Equal(t, wire.StatusTryAgain, response.Status)
	}
}

func TestAttemptOfAnotherBallotLearnsThePrimarysBallot(t *testing.T) {
	r := newPrimary(t)
	request := r.newRequest(wire.OperationSet)
	request.Deadline.Ballot--
	r.sendRequest(request)
	require.Equal(t, []wire.Response{{Status: wire.StatusWrongNode, Ballot: testBallot}}, r.host.responses)
}

func TestProofOfAbsenceExcludesABlockedAttempt(t *testing.T) {
	r := newLimitedPrimary(t, 0)
	request := r.newRequest(wire.OperationSet)
	r.sendRequest(request)
	require.Equal(t, model.FindingAbsent, r.askOutcome(request).Finding)
	r.ApplyRecord(newOpenRecord(model.RolePrimary, model.RoleBackup))
	require.Zero(t, r.GetLastDecree())
}

func TestRetrySetOutlastsEveryDeadlineAndThenEmpties(t *testing.T) {
	var set retrySet
	id := retryKey{write: model.WriteID{Writer: 1, Sequence: 1}}
	set.addAttempt(id, 2)
	set.expireAttempts(time.Hour)
	set.expireAttempts(time.Hour + model.MaxAttemptDuration)
	require.True(t, set.isSuperseded(id, 1))
	set.expireAttempts(time.Hour + model.MaxAttemptDuration + 1)
	require.Zero(t, len(set.current)+len(set.previous))
}

func TestFullRetrySetDelaysTheProofOfAbsence(t *testing.T) {
	r := newPrimary(t)
	r.expireWrites(time.Hour)
	for sequence := range uint64(maxRetryCount) {
		require.True(t, r.env.retries.addAttempt(retryKey{write: model.WriteID{Writer: 2, Sequence: sequence}}, 1))
	}
	request := r.newRequest(wire.OperationSet)
	require.Equal(t, model.FindingNone, r.askOutcome(request).Finding)
	r.expireWrites(2 * time.Hour)
	require.Equal(t, model.FindingAbsent, r.askOutcome(request).Finding)
}

func TestServerSaysNothingAboutALaterBallot(t *testing.T) {
	r := newPrimary(t)
	request := r.newRequest(wire.OperationSet)
	retry := r.newRetry(request)
	retry.Retry.LastBallot++
	r.sendRequest(retry)
	require.Zero(t, r.GetLastDecree())
	require.Equal(t, model.FindingNone, r.host.responses[0].Finding)
}

func TestDeleteSeesTheUncommittedWritesBeforeIt(t *testing.T) {
	r := newPrimary(t)
	operations := []wire.Operation{wire.OperationDelete, wire.OperationSet, wire.OperationDelete, wire.OperationDelete, wire.OperationSet}
	for range 2 {
		for _, operation := range operations {
			r.startRequest(operation)
		}
		r.commitAll()
	}
	var results []bool
	for _, response := range r.host.responses {
		results = append(results, response.Found)
	}
	require.Equal(t, []bool{false, false, true, false, false, true, false, true, false, false}, results)
}

func TestCheckpointKeepsOnlyTheReceiptsOfPendingWrites(t *testing.T) {
	r := newPrimary(t)
	var requests []*wire.Request
	for index := range uint64(10) {
		requests = append(requests, r.newRequest(wire.OperationSet))
		requests[index].Lag = min(index, 2)
		r.sendRequest(requests[index])
	}
	require.Len(t, r.replaceEntries().Receipts, 3)
	require.Equal(t, wire.Response{Ballot: testBallot, Decree: 8}, r.askOutcome(requests[7]))
	r.startRequest(wire.OperationSet)
	require.Len(t, r.replaceEntries().Receipts, 1)
}

func TestWriteWithARemovedReceiptIsNeverAbsent(t *testing.T) {
	t.Run("retention", func(t *testing.T) {
		r := newPrimary(t)
		request := r.newRequest(wire.OperationSet)
		r.sendRequest(request)
		r.replaceEntries()
		r.host.elapsed = receipts.Retention - 1
		require.Len(t, r.replaceEntries().Receipts, 1)
		r.host.elapsed = receipts.Retention
		require.Empty(t, r.replaceEntries().Receipts)
		require.Equal(t, model.FindingUndecidable, r.askOutcome(request).Finding)
		require.Equal(t, model.FindingAbsent, r.askOutcome(r.newRequest(wire.OperationSet)).Finding)
		r.sendRequest(r.newRetry(request))
		require.EqualValues(t, 1, r.GetLastDecree())
	})
	for name, test := range map[string]struct {
		writerCount, expectedCount int
		expectedForUnsent          model.Finding
	}{
		"one writer":   {1, receipts.MaxReceiptCount + 1, model.FindingAbsent},
		"many writers": {1 << 30, receipts.MaxReceiptCount + receipts.MaxOmissionCount, model.FindingUndecidable},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPrimary(t)
			var requests []*wire.Request
			for index := range receipts.MaxReceiptCount + 2*receipts.MaxOmissionCount {
				request := r.newRequest(wire.OperationSet)
				request.Write.Writer, request.Lag = uint64(1+index%test.writerCount), request.Write.Sequence-1
				r.HandleRequest(Caller{}, request)
				requests = append(requests, request)
			}
			r.replaceEntries()
			require.Len(t, r.replaceEntries().Receipts, test.expectedCount)
			for index, request := range requests {
				if response := r.askOutcome(request); index < 2*receipts.MaxOmissionCount {
					require.Equal(t, model.FindingUndecidable, response.Finding)
				} else {
					require.EqualValues(t, index+1, response.Decree)
				}
			}
			require.Equal(t, test.expectedForUnsent, r.askOutcome(r.newRequest(wire.OperationSet)).Finding)
		})
	}
}
