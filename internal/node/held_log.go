package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/holder"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// heldLogState is the node's part of the metadata log.
type heldLogState struct {
	*holder.Holder
	// loggedNewest is the newest LogHeader.Held.
	loggedNewest model.Revision
}

// getSummary also works for the directory of a stopped node, whose Holder is nil.
func (s *heldLogState) getSummary() holder.Summary {
	if s.Holder == nil {
		return holder.Summary{Newest: s.loggedNewest}
	}
	return s.GetSummary()
}

// holderHost implements holder.Host.
type holderHost struct {
	Driver
	node *Node
}

func (h holderHost) ReportWriteError(err error) {
	h.node.noteWriteError(fmt.Errorf("store the metadata log: %w", err))
}

// SendMeta makes the listing of a node that may not write its identity fail, so that the dry run of a rebuild does not count on its fence.
func (h holderHost) SendMeta(message wire.Message) {
	reply, isRead := message.(*wire.HeldLogReply)
	if !isRead || reply.Listing == nil {
		h.Driver.SendMeta(message)
		return
	}
	h.Go(func() {
		if file, err := h.node.options.FS.Open(identityFile); err == nil {
			_ = file.Close() // Nothing was written.
		} else if errors.Is(err, fs.ErrPermission) {
			reply.Failure = err.Error()
		}
	}, func() { h.Driver.SendMeta(reply) })
}

// openHeldLog takes the definition in the identity file, which may be nil.
func (n *Node) openHeldLog(definition *model.Definition) (err error) {
	n.heldLog.Holder, err = holder.Open(holderHost{n.driver, n}, holder.Options{
		FS: n.options.FS, Run: n.options.NewRun, LogSize: int64(n.options.Settings.LogSize), MinNewest: n.heldLog.loggedNewest,
		Owner: holder.Owner{ClusterID: n.options.ClusterID, Origin: definition.GetOrigin()},
	})
	return err
}

// handleHoldRequest also serves a run that has not been told of its registration, because that entry needs holders too.
func (n *Node) handleHoldRequest(request *wire.HoldRequest) {
	refuse := func(cause string) { n.driver.SendMeta(&wire.HoldReply{Run: request.Run, Failure: cause}) }
	switch epoch := request.Committed.Epoch; {
	case request.Run != n.identity.current.Run:
	case n.isEpochRefused(epoch) || n.heldLog.GetSummary().Newest.Epoch.IsAfter(epoch):
		refuse(fmt.Sprintf("the node has accepted a service epoch above %v", epoch))
	case n.IsReadOnly():
		refuse("the run is read-only")
	case n.identity.isUnconfirmed:
		refuse("the disk has no space for the run's identity") // An image of the previous run still passes for this disk.
	default:
		n.heldLog.HandleHoldRequest(request)
	}
}

// mayHoldLog reports whether the leader may choose this run as a holder.
func (n *Node) mayHoldLog() bool {
	return n.env.Identity.Definition != nil && !n.IsReadOnly() && !n.identity.isUnconfirmed
}
