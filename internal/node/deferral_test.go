package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startDeferringNode returns a node that has registered in a mass recovery, and has been given role.
func startDeferringNode(t *testing.T, role model.Role) (*Node, *steppedDriver) {
	n, driver := startSteppedNode(t, vfs.NewMemory())
	driver.finishDiskWork()
	n.HandleMetaMessage(&wire.Registered{Run: steppedRun, Current: steppedRun, Generation: 1, IsMassRecovery: true})
	n.HandleMetaMessage(&wire.Assignment{Run: steppedRun, IsMassRecovery: true, Records: []*model.Record{{
		Ballot: 4, Seals: []model.Seal{{}}, Copies: []model.Copy{{Role: role, Run: steppedRun}, {Node: 1, Role: model.RolePrimary, Run: 9}},
	}}})
	n.pipeline.Flush(0)
	return n, driver
}

func TestMassRecoveryDefersOnlyUnawaitedRecords(t *testing.T) {
	for name, awaitLog := range map[string]func(*Node){
		"entry": func(n *Node) {
			n.appendLazily(func() { n.appendRecord(&model.LogHeader{Entry: &model.EntryHeader{}}, nil) })
		},
		"fence":            func(n *Node) { n.HandleMetaMessage(&wire.Fence{Run: steppedRun, Items: []wire.FenceItem{{Ballot: 5}}}) },
		"end":              func(n *Node) { n.HandleMetaMessage(&wire.Assignment{Run: steppedRun}) },
		"leader is silent": func(n *Node) { n.tickDeferral(deferralTimeout) },
	} {
		n, driver := startDeferringNode(t, model.RoleBackup)
		require.Positive(t, n.pipeline.GetAppendedLSN())
		require.Zero(t, driver.requestedLSN)
		awaitLog(n)
		n.pipeline.Flush(0)
		require.Equal(t, n.pipeline.GetAppendedLSN(), driver.requestedLSN, name)
	}
	for _, role := range []model.Role{model.RoleLearner, model.RoleAssembler} {
		n, driver := startDeferringNode(t, role)
		require.Equal(t, n.pipeline.GetAppendedLSN(), driver.requestedLSN, "role %d", role)
	}
}

func TestDeferredIdentityIsStoredAfterTheMassRecovery(t *testing.T) {
	n, driver := startDeferringNode(t, model.RoleBackup)
	readLoggedRun := func() model.RunID {
		n.tickDeferral(driver.now)
		driver.finishDiskWork()
		stored, err := readIdentity(n.options.FS)
		require.NoError(t, err)
		return stored.LoggedRun
	}
	require.Zero(t, readLoggedRun())
	n.updateDeferral(false)
	driver.now += 2 * maintenanceDelay
	require.Equal(t, steppedRun, readLoggedRun())
}
