package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ReplayTarget is the replay.Quarantine of a cluster, and a replay.Store for transactions. It runs the cluster during each call.
type ReplayTarget struct {
	Cluster *Cluster
	mutex   sync.Mutex
}

// GetQuarantinePage implements replay.Quarantine.
func (t *ReplayTarget) GetQuarantinePage(_ context.Context, node, name string, cursor []byte) (*api.QuarantinePage, error) {
	page, err := RunCommand(t.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
		leader.ExportQuarantine(node, name, cursor, done)
	})
	return &page, err
}

var errPlainReplay = errors.New("the simulation replays only transactions")

// Execute implements replay.Store.
func (t *ReplayTarget) Execute(_ context.Context, request router.Request) (*wire.Response, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var transaction model.Transaction
	if !request.Operation.HasTransaction() || model.Decode(request.Value, &transaction) != nil {
		return nil, errPlainReplay
	}
	c, key := t.Cluster, string(request.Key)
	var call *Call
	c.WithTransaction(transaction, func() { call = c.RouteRequest(request.Operation, key) })
	if call.Response.Status == wire.StatusDamaged {
		return nil, router.ErrDamaged
	} else if !call.IsOK() {
		return nil, fmt.Errorf("status %d: %s", call.Response.Status, call.Response.Detail)
	}
	if request.Operation.IsWrite() && call.Transaction.Replies[0] == byte(model.ReplayApplied) {
		state := &c.checker.approvedKeys
		state.pending = slices.DeleteFunc(state.pending, func(read *Call) bool { return read.Key == key })
		delete(state.absences, key) // The operator has put the value back.
	}
	return &wire.Response{Value: []byte(call.Transaction.Replies)}, nil
}

// ScanPartition implements replay.Store.
func (t *ReplayTarget) ScanPartition(_ context.Context, cursor router.Cursor, limit int) (*wire.Response, error) {
	return new(t.Cluster.ScanPage(cursor.Partition, string(cursor.Key), limit, model.TypeNone)), nil
}
