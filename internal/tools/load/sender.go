package load

import (
	"sync"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// maxBatchSize bounds the operations that share one history write.
const maxBatchSize = 1024

// call is one operation, from its creation to its result.
type call struct {
	history.Operation
	number uint64
	// scheduledTime is on the clock of history.GetTime.
	scheduledTime int64
	err           error
	// conditionalKey is nil for any other key.
	conditionalKey *conditionalKey
}

// sender records and submits one goroutine's calls.
type sender struct {
	session *Session
	store   store
	// buffer is nil without a history.
	buffer *history.Buffer
	// handleResult, which may be nil, runs on any goroutine and must not block.
	handleResult func(*call)
	pending      sync.WaitGroup
	key, value   []byte
}

func (s *Session) newSender(storeIndex int, handleResult func(*call)) *sender {
	created := &sender{session: s, store: s.stores[storeIndex], handleResult: handleResult}
	if s.writer != nil {
		created.buffer = s.writer.NewBuffer()
	}
	return created
}

var operations = [...]client.Operation{
	history.Get: client.OperationGet, history.Put: client.OperationSet, history.Delete: client.OperationDelete,
	history.Expire: client.OperationExpire, history.GetTTL: client.OperationTTL,
}

// sendBatch submits calls once the history holds them. The caller has set each Key and Kind.
func (s *sender) sendBatch(calls []call) error {
	firstNumber, now := s.session.lastNumber.Add(uint64(len(calls)))-uint64(len(calls))+1, history.GetTime()
	for index := range calls {
		current := &calls[index]
		current.number, current.Call = firstNumber+uint64(index), now
		if s.buffer != nil {
			s.buffer.AddCall(current.number, &current.Operation)
		}
	}
	if err := s.flushHistory(); err != nil {
		return err
	}
	s.pending.Add(len(calls))
	for index := range calls {
		current := &calls[index]
		if current.Kind.IsTransaction() {
			s.store.SubmitTransaction(s.session.newTransaction(&current.Operation), func(result client.TransactionResult) {
				current.recordTransaction(&result)
				s.completeCall(current, client.Result{Receipt: result.Receipt, Err: result.Err})
			})
			continue
		}
		s.key = append(s.key[:0], current.Key...)
		request := client.Request{Operation: operations[current.Kind], Key: s.key, Timeout: s.session.workload.Timeout}
		if current.Kind == history.Put {
			valueID := history.ValueID{Writer: s.session.writerID, Sequence: current.number}
			s.value = encodeValue(s.value, valueID, s.session.workload.getValueSize(current.number))
			request.Value = s.value
		}
		if current.Extension != nil {
			s.session.addArguments(&request, &current.Extension.Arguments)
		}
		s.store.Submit(request, func(result client.Result) { s.completeCall(current, result) })
	}
	return nil
}

func (s *sender) completeCall(current *call, result client.Result) {
	current.Return, current.Outcome, current.err = history.GetTime(), history.OK, result.Err
	switch {
	case result.Err != nil && !current.Kind.IsWrite():
		current.Outcome = history.Failed
	case result.Err != nil:
		current.Outcome = classifyError(result.Err).outcome
	case current.Kind != history.Get:
		current.Receipt = history.NewReceipt(uint64(result.Receipt.Partition), result.Receipt.Ballot, result.Receipt.Decree)
	case result.Found:
		current.Value = decodeValue(result.Value)
	}
	if current.Extension != nil && result.Err == nil {
		current.recordReply(&result)
	}
	if s.buffer != nil {
		s.buffer.AddReturn(current.number, &current.Operation)
	}
	if s.handleResult != nil {
		s.handleResult(current)
	}
	s.pending.Done()
}

func (s *sender) flushHistory() error {
	if s.buffer == nil {
		return nil
	}
	return s.buffer.Flush()
}

// waitForResults returns once every call has ended, which its timeout bounds, and is in the history.
func (s *sender) waitForResults() error {
	s.pending.Wait()
	return s.flushHistory()
}
