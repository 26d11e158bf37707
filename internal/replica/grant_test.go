package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestRoleOfAnotherRunIsNotTaken(t *testing.T) {
	for run, expected := range map[proto.RunID]proto.Role{testRun: proto.RolePrimary, testRun + 1: proto.RoleNone} {
		r, record := newTestReplica(t), newOpenRecord(proto.RolePrimary, proto.RoleBackup)
		record.Copies[0].Run = run
		r.ApplyRecord(record)
		require.Equal(t, expected, r.GetRole(), "role with a grant to run %d", run)
	}
}
