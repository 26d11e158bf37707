package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestRoleOfAnotherRunIsNotTaken(t *testing.T) {
	for run, expected := range map[model.RunID]model.Role{testRun: model.RolePrimary, testRun + 1: model.RoleNone} {
		r, record := newTestReplica(t), newOpenRecord(model.RolePrimary, model.RoleBackup)
		record.Copies[0].Run = run
		r.ApplyRecord(record)
		require.Equal(t, expected, r.GetRole(), "role with a grant to run %d", run)
	}
}
