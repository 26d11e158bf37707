package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// AcceptFile is the file that an operator creates in a data directory whose lost files cannot be put back. The next
// start goes on without them, and removes it.
const AcceptFile = "accept-lost-files"

// Start replays the node's log and begins its registration. It blocks until the log has been read. If files have been
// deleted, truncated or replaced, it fails and changes nothing, so that putting them back loses nothing.
func Start(driver Driver, options Options) (*Node, error) {
	started := driver.GetWallTime()
	names, err := options.FS.List(".")
	if err != nil {
		return nil, err
	}
	found, err := readIdentityFile(options.FS)
	if err := cmp.Or(err, checkOwner(&found.stored, &options), options.applyDefinition(found.stored.Definition)); err != nil {
		return nil, err
	}
	protection := &protectedFS{FS: options.FS, data: options.FS}
	options.FS = protection
	n := newNode(driver, options)
	scan, err := n.loadFiles(&found)
	if err != nil {
		return nil, err
	}
	if err := n.openHeldLog(found.stored.Definition); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	if err := n.openLog(&found, scan, protection, slices.Contains(names, AcceptFile)); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.openSpool()
	n.identity.startup = wire.Startup{Started: started, Replayed: driver.GetWallTime()}
	n.beginRegistration()
	return n, nil
}

// openLog acts on the disk's state. It makes the first change to the data directory.
func (n *Node) openLog(found *diskFindings, scan *wal.Scan, protection *protectedFS, acceptsLoss bool) error {
	options := &n.options
	if err := cmp.Or(checkOwner(&found.logged, options), n.applyDefinition(found.getIdentity().Definition)); err != nil {
		return err
	}
	state := found.classifyDisk(options.HighWaterMark)
	if found.permitsReadOnlyRun() && !acceptsLoss {
		n.startReadOnlyRun(found, protection)
		return nil
	}
	if cause := found.explainRefusal(state); cause != nil && !acceptsLoss {
		return fmt.Errorf("%w. Nothing was changed: put the files back, and start the node again. If they are gone, create the empty file "+
			"%q in the data directory; the node then supplies what it still holds, and proves nothing until it has caught up",
			cause, AcceptFile)
	}
	if acceptsLoss {
		scan.AcceptShortfall()
	}
	n.releaseStartReserve()
	n.identity.mayStayUnstored = state == diskIntact && !acceptsLoss && found.getIdentity().Definition != nil
	log, err := scan.Open(wal.OpenOptions{
		MaxSize: int64(options.Settings.LogSize), NewID: uint64(options.NewRun), MaySuspend: n.identity.mayStayUnstored,
	})
	if err != nil {
		return err
	}
	n.log.Log, found.log = log, scan.Replay
	n.finishReplay(found)
	found.logDamage(state, options.Logger)
	if acceptsLoss {
		return errors.Join(options.FS.Remove(AcceptFile), options.FS.SyncDirectory("."))
	}
	return nil
}

// checkOwner refuses the identity of another node.
func checkOwner(identity *model.Identity, options *Options) error {
	if identity.Version != 0 && (identity.ClusterID != options.ClusterID || identity.Name != options.Address.Name) {
		return fmt.Errorf("the data directory belongs to node %s of cluster %s, not to node %s of cluster %s",
			identity.Name, identity.ClusterID, options.Address.Name, options.ClusterID)
	}
	return nil
}
