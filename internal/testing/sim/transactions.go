package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// TransactionCall is the part of a Call that has a transaction.
type TransactionCall struct {
	model.Transaction
	// Replies is that of a successful response.
	Replies string

	// parcel is nil unless the transaction oracle checks the call.
	parcel *parcel
	// floor is the highest acknowledged decree of the partition when the call was sent, and served the committed position of its
	// server when that answered.
	floor  model.Decree
	served model.Position
}

// NewTransaction returns the commands of lines, whose arguments are separated by spaces.
func NewTransaction(lines ...string) model.Transaction {
	transaction := model.Transaction{Protocol: 2}
	for _, line := range lines {
		var arguments [][]byte
		for argument := range strings.FieldsSeq(line) {
			arguments = append(arguments, []byte(argument))
		}
		transaction.Commands = append(transaction.Commands, arguments)
	}
	return transaction
}

// WithTransaction gives transaction to the transactions and queries that send starts.
func (c *Cluster) WithTransaction(transaction model.Transaction, send func()) {
	c.withTransactionCall(TransactionCall{Transaction: transaction}, send)
}

func (c *Cluster) withTransactionCall(template TransactionCall, send func()) {
	c.clients.transaction = &template
	defer func() { c.clients.transaction = nil }()
	send()
}

// addTransaction completes a new call.
func (c *Cluster) addTransaction(call *Call) {
	if call.Operation.HasTransaction() {
		call.Transaction = new(*c.clients.transaction)
		call.Transaction.floor = c.checker.partitions[call.Partition].highestAcknowledged
		call.request.Value = model.Append(nil, &call.Transaction.Transaction)
	}
}

// hasOwnEntry reports whether the successful response to a write is the receipt of an entry that the call has made.
func (call *Call) hasOwnEntry() bool {
	return call.Response.Verdict == wire.VerdictHolds && (call.Transaction == nil || call.Response.Decree != 0 && !call.Response.Found)
}

// parcel is keys of one partition that transactions change together. Each transaction that changes one increments count.
type parcel struct {
	index                               int
	partition                           model.PartitionID
	count, fields, events, tags, scores string
}

func (p *parcel) listKeys() []string { return []string{p.count, p.fields, p.events, p.tags, p.scores} }

func (c *Cluster) newParcel(index int) *parcel {
	keyMap := c.Config.GetKeyMap()
	p := &parcel{index: index, count: fmt.Sprintf("parcel%d:count", index)}
	p.partition = keyMap.FindPartition([]byte(p.count))
	for name, key := range map[string]*string{"fields": &p.fields, "events": &p.events, "tags": &p.tags, "scores": &p.scores} {
		for suffix := 0; *key == "" || keyMap.FindPartition([]byte(*key)) != p.partition; suffix++ {
			*key = fmt.Sprintf("parcel%d:%s%d", index, name, suffix)
		}
	}
	return p
}

// newQuery reads all of p. The length of each collection precedes its elements.
func (p *parcel) newQuery() TransactionCall {
	return TransactionCall{parcel: p, Transaction: NewTransaction(
		"LLEN "+p.events, "LRANGE "+p.events+" 0 -1", "HLEN "+p.fields, "HVALS "+p.fields, "SCARD "+p.tags, "SMEMBERS "+p.tags,
		"ZCARD "+p.scores, "ZRANGE "+p.scores+" 0 -1", "ZCARD "+p.scores, "ZREVRANGE "+p.scores+" 0 -1", "GET "+p.count,
	)}
}

// RunTransactionSchedule is RunSchedule with transactions on collections besides its plain requests. Half of the seeds first store
// collections in tables, and lose blocks of those on every copy.
func RunTransactionSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	return s.runWithTransactions(s.checkTransactions)
}

func (s *schedule) runWithTransactions(checkEnd func() error) ScheduleResult {
	s.addParcels()
	if s.options.Seed%4 < 2 || s.options.Version != 0 {
		return s.run(checkEnd)
	}
	return s.runWithFaults(func() {
		duration := s.faultsEnd
		s.faultsEnd = 0
		s.startMonitor(s.handleTransition, s.checkApprovalIsNeeded)
		s.network.onSend = s.recordLateCopies
		s.RunUntil(operatorTimeout, s.IsHealthy)
		s.writeParcelTables()
		s.faults = append(s.faults, (*schedule).loseBlock, (*schedule).approveLoss)
		s.damageSharedBlocks(nil, fault.ModeFlip)
		s.runFaultPhase(duration)
	}, checkEnd)
}

func (s *schedule) addParcels() {
	s.oracle = &transactionOracle{entries: map[entryPosition][]*historyEntry{}}
	for index := range 2 << s.random.IntN(4) {
		s.parcels = append(s.parcels, s.newParcel(index))
	}
}

func (s *schedule) writeParcelTables() {
	for range 2 {
		for _, p := range s.parcels {
			var lines []string
			for range 1 + s.random.IntN(40) {
				lines = append(lines, s.drawCommand(p))
			}
			s.withTransactionCall(s.newParcelWrite(p, lines), func() { s.RouteRequest(wire.OperationTransaction, p.count) })
		}
		_, err := s.RunTask(wire.TaskCheckpoint)
		s.checkError(err)
	}
	s.Run(time.Second)
}

func (s *schedule) newParcelWrite(p *parcel, lines []string) TransactionCall {
	return TransactionCall{parcel: p, Transaction: NewTransaction(append([]string{"INCR " + p.count}, lines...)...)}
}

// drawCommand returns a command that may change a collection of p.
func (s *schedule) drawCommand(p *parcel) string {
	name := fmt.Sprint("name", s.random.IntN(24))
	value := fmt.Sprintf("%x", encodeValue(s.random.Uint64(), 4<<s.random.IntN(8)))
	collection := p.listKeys()[1+s.random.IntN(4)]
	commands := []string{
		"RPUSH " + p.events + " " + value, "RPUSH " + p.events + " " + value, "LPUSH " + p.events + " " + value, "LPOP " + p.events,
		"HSET " + p.fields + " " + name + " " + value, "HSET " + p.fields + " " + name + " " + value, "HDEL " + p.fields + " " + name,
		"SADD " + p.tags + " " + name + " " + value, "SREM " + p.tags + " " + name, "HGET " + p.fields + " " + name,
		fmt.Sprint("ZADD ", p.scores, " ", s.random.IntN(8), " ", name), fmt.Sprint("ZINCRBY ", p.scores, " 1 ", name),
		[]string{"ZPOPMAX " + p.scores, "ZPOPMIN " + p.scores, "LTRIM " + p.events + " 1 -2", "SALVOR.ACCEPT " + collection, "DEL " + collection}[s.random.IntN(5)],
	}
	return commands[s.random.IntN(len(commands))]
}

// sendTransaction sends a query, a new transaction, or the copy of an earlier one that an application sends after a lost connection.
func (s *schedule) sendTransaction() {
	p := s.parcels[int(float64(len(s.parcels))*s.random.Float64()*s.random.Float64())]
	operation, template := wire.OperationTransaction, s.newParcelWrite(p, []string{s.drawCommand(p), s.drawCommand(p)})
	findEarlier := func(isSelected func(*Call) bool) *Call {
		for _, call := range slices.Backward(s.clients.calls) {
			if call.Key == p.count && call.Operation == wire.OperationTransaction && isSelected(call) {
				return call
			}
		}
		return nil
	}
	switch s.random.IntN(8) {
	case 0, 1, 2:
		operation, template = wire.OperationQuery, p.newQuery()
	case 3:
		template.IdempotencyID = fmt.Append(nil, len(s.clients.calls))
	case 4:
		if earlier := findEarlier(func(call *Call) bool { return call.Transaction.IdempotencyID != nil }); earlier != nil {
			template.Transaction = earlier.Transaction.Transaction
		}
	case 5:
		if earlier := findEarlier((*Call).IsOK); earlier != nil {
			template.Watches = []model.Watch{{Key: []byte(p.count), Version: uint64(earlier.Response.Decree)<<1 | 1}}
		}
	}
	s.withTransactionCall(template, func() { s.sendToServers(operation, p.count) })
}

// readParcels reads each parcel of a healthy cluster. It accepts the losses of those that are incomplete.
func (s *schedule) readParcels() error {
	if s.options.Version != 0 {
		s.finalizeUpgrade()
		s.Run(time.Second)
	}
	for _, p := range s.parcels {
		var call *Call
		read := func() { call = s.RouteRequest(wire.OperationQuery, p.count) }
		if s.withTransactionCall(p.newQuery(), read); isIncomplete(&call.Response) {
			s.Coverage["incomplete collection"]++
			lines := []string{"SALVOR.ACCEPT " + p.fields, "SALVOR.ACCEPT " + p.events, "SALVOR.ACCEPT " + p.tags, "SALVOR.ACCEPT " + p.scores}
			s.withTransactionCall(s.newParcelWrite(p, lines), func() { s.RouteRequest(wire.OperationTransaction, p.count) })
			s.withTransactionCall(p.newQuery(), read)
		}
		if !call.IsOK() {
			return fmt.Errorf("liveness: the final read of parcel %d failed: %+v", p.index, call.Response)
		}
	}
	return nil
}
