package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCopyWithoutTheSealedPositionRefusesMembership(t *testing.T) {
	history := newHistory(1, 1)
	record := newOpenRecord(model.RolePrimary, model.RoleBackup)
	record.Seals = []model.Seal{{Position: history[1].Position(), Fence: testBallot - 1}}
	for name, entries := range map[string][]model.Entry{
		"shorter": history[:1], "damaged": {history[0], damageEntry(history[1])}, "of another history": newHistory(2, 2),
	} {
		r := newTestReplica(t, entries...)
		r.ApplyRecord(record)
		require.Equal(t, model.RoleNone, r.GetRole(), name)
		require.Equal(t, []wire.ChangeKind{wire.ChangeNoRole}, r.listChangeKinds(), name)
	}
}
