package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// BenchmarkRequest measures a primary from a request to its response, with one request in each commit.
func BenchmarkRequest(b *testing.B) {
	for name, template := range map[string]wire.Request{
		"set":             {Operation: wire.OperationSet},
		"conditional_set": {Operation: wire.OperationSet, Options: &wire.Options{Condition: wire.ConditionShortens}},
		"get":             {Operation: wire.OperationGet},
	} {
		b.Run(name, func(b *testing.B) {
			r, record := newTestReplica(b), newOpenRecord(model.RolePrimary, model.RoleBackup, model.RoleBackup)
			record.DecreeLimit, r.host.hasLease = 1<<40, true
			r.ApplyRecord(record)
			runRequest := func(request *wire.Request) {
				r.host.responses, r.host.outbox.Prepares = r.host.responses[:0], r.host.outbox.Prepares[:0]
				if r.sendRequest(request); request.Operation.IsWrite() {
					r.syncLog()
					ack := wire.Ack{Ballot: record.Ballot, Since: record.Epoch, Prepared: r.prepared, Received: r.prepared}
					r.HandleAck(1, testRun, &ack)
					r.HandleAck(2, testRun, &ack)
				}
			}
			runRequest(r.newRequest(wire.OperationSet))
			request := r.newRequest(template.Operation)
			request.Options = template.Options
			b.ReportAllocs()
			for b.Loop() {
				if runRequest(request); len(r.log.entries) == 1024 {
					r.switchManifest(&model.Manifest{Position: r.log.getLast()})
				}
			}
			require.Equal(b, wire.StatusOK, r.host.responses[0].Status)
			require.Equal(b, wire.VerdictHolds, r.host.responses[0].Verdict)
		})
	}
}
