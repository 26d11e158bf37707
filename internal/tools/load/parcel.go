package load

import (
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const (
	// scansPerParcel is the number of scans after which a key index moves on to a new parcel. It bounds the size of a read.
	scansPerParcel = 32
	counterCount   = 64
	// counterShare of the parcel operations go to counters. repeatShare of the writes repeat one of the last recentWriteCount.
	counterShare     = 0.2
	repeatShare      = 0.05
	recentWriteCount = 1024
)

// parcels counts the scans that have been drawn for each key index.
type parcels struct {
	keyspace   string
	scanCounts []atomic.Uint32
}

func (p *parcels) formatParcelKey(index int, scanIndex uint32) string {
	return fmt.Sprintf("parcel:{%s:%d.%d%s", p.keyspace, index, scanIndex/scansPerParcel, history.ParcelSuffix)
}

func (p *parcels) formatCounterKey(index int) string {
	return fmt.Sprintf("depot:{%s:%d%s", p.keyspace, index, history.CounterSuffix)
}

// listKeys accepts a nil receiver.
func (p *parcels) listKeys() (keys []string) {
	if p == nil {
		return nil
	}
	for index := range p.scanCounts {
		for scanIndex := uint32(0); scanIndex < p.scanCounts[index].Load(); scanIndex += scansPerParcel {
			keys = append(keys, p.formatParcelKey(index, scanIndex))
		}
	}
	for index := range counterCount {
		keys = append(keys, p.formatCounterKey(index))
	}
	return keys
}

// drawParcelOperation sets the Key, the Kind and the Value of current.
func (s *Session) drawParcelOperation(picker picker, current *call) {
	random, recent := picker.random, picker.recentWrites
	isRead, isCounter := random.Float64() < s.workload.ReadShare, random.Float64() < counterShare
	earlier := &recent[random.IntN(len(recent))]
	switch index := picker.pickKeyIndex(); {
	case !isRead && earlier.key != "" && random.Float64() < repeatShare:
		current.Operation = earlier.newOperation()
		return
	case isCounter:
		current.Key, current.Kind = s.parcels.formatCounterKey(index%counterCount), history.Increment
	case isRead:
		current.Key = s.parcels.formatParcelKey(index, max(s.parcels.scanCounts[index].Load(), 1)-1)
	default:
		current.Key, current.Kind = s.parcels.formatParcelKey(index, s.parcels.scanCounts[index].Add(1)-1), history.Scan
	}
	if isRead {
		current.Kind = history.GetReadKind(current.Key)
		return
	}
	current.Value = history.ValueID{Writer: s.writerID, Sequence: s.lastNumber.Add(1)}
	*earlier = newRetainedWrite(current)
}

// newTransaction returns the same commands for each attempt of a write.
func (s *Session) newTransaction(operation *history.Operation) client.Transaction {
	key, id := operation.Key, operation.Value.String()
	transaction := client.Transaction{Timeout: s.workload.Timeout}
	switch operation.Kind {
	case history.Scan:
		event := encodeValue(nil, operation.Value, s.workload.getValueSize(operation.Value.Sequence))
		transaction.Commands = []client.Command{{"HINCRBY", key, "scans", 1}, {"RPUSH", key + history.EventsSuffix, event}, {"HSET", key, "status", "scan " + id}}
	case history.Increment:
		transaction.Commands = []client.Command{{"INCR", key}}
	case history.GetParcel:
		transaction.Commands = []client.Command{{"HGET", key, "scans"}, {"LRANGE", key + history.EventsSuffix, 0, -1}, {"HGET", key, "status"}}
	default:
		transaction.Commands = []client.Command{{"GET", key}}
	}
	if operation.Kind.IsWrite() {
		transaction.IdempotencyID = id
	}
	return transaction
}

// recordTransaction sets Parcel. A reply that no transaction of the workload can cause becomes the count -1 or a corrupt value.
func (c *call) recordTransaction(result *client.TransactionResult) {
	if errors.Is(result.Err, client.ErrDamaged) {
		c.Parcel = &history.ParcelReply{IsDamaged: true}
	}
	if result.Err != nil {
		return
	}
	reply, replies := &history.ParcelReply{IsDuplicate: result.IsDuplicate}, result.Replies
	if count, err := strconv.ParseInt(replies[0].String(), 10, 64); err == nil {
		reply.Count = count
	} else if !replies[0].IsNull {
		reply.Count = -1
	}
	if c.Parcel = reply; c.Kind == history.Scan {
		reply.Length = int(replies[1].Integer)
	} else if c.Kind == history.GetParcel {
		for _, event := range replies[1].Elements {
			reply.Events = append(reply.Events, decodeValue(event.Bytes))
		}
		if status := replies[2].Bytes; !replies[2].IsNull && reply.Status.UnmarshalText(status[min(len("scan "), len(status)):]) != nil {
			reply.Status = history.CorruptValue
		}
	}
}
