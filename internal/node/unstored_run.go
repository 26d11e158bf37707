package node

// A run is stored on its disk before it registers, so that the next start continues it (I5). A full disk whose blocks are
// shared takes not even that write. The run then registers as unstored: it gives evidence, donates and can be a lone
// reader, and the metadata service lets the unchanged disk continue it.
//
// Invariant: an unstored run writes no log record until the metadata service has stored that the disk names the run.
// Otherwise an image of the previous run, which lacks that record, would pass for the current disk.

func (n *Node) beginUnstoredRun() {
	n.options.Logger.Error("the disk has no space even for an overwrite, so the node writes no log record until it has")
	n.log.Suspend()
	n.identity.isUnconfirmed, n.log.isOutOfSpace = true, true
}

// isRunUnstored reports whether the disk may still name the previous run.
func (n *Node) isRunUnstored() bool { return n.identity.isUnconfirmed && !n.identity.isStored }

// awaitsStoreConfirmation reports whether the run repeats its registration to report that it is stored.
func (n *Node) awaitsStoreConfirmation() bool {
	return n.isActive() && n.identity.isUnconfirmed && n.identity.isStored
}

func (n *Node) endUnstoredRun() {
	n.options.Logger.Info("the run is stored, and the node writes its log again")
	n.identity.isUnconfirmed = false
	n.log.Resume()
	n.driver.RequestSync()
}

func (n *Node) stopUnstoredRun() {
	if n.identity.isStored {
		n.storeMarker(n.pipeline.GetDurableLSN())
	} else {
		n.exitRun(nil) // The previous run's marker still holds.
	}
}
