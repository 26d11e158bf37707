package archiveread

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The nodes share a directory store if each finds a nonce that one of them has just stored. No older content proves that: a node
// without the mount may have a copy of the archive on its own disk. The same holds for a node with another S3 endpoint in its environment.

const (
	mountCheckInterval = 30 * time.Second
	maxNamedNodeCount  = 5
)

// MountCheck is the result of one comparison of the nodes' directories.
type MountCheck struct {
	// Mismatch describes nodes that reach different directories, or is empty.
	Mismatch string
	// SharingNodes names the nodes that have stored or found the nonce.
	SharingNodes []string
}

// mountMonitor has the last mismatch, which concerns url.
type mountMonitor struct {
	nextCheckAt time.Duration
	url         model.ArchiveURL
	mismatch    string
}

// NeedsMountCheck reports whether CheckMounts applies to the cluster's archive.
func (c *Coordinator) NeedsMountCheck() bool {
	return c.GetDefinition().Settings.Archive.DependsOnNode()
}

// TickMountCheck keeps the result of ListMountConditions current.
func (c *Coordinator) TickMountCheck() {
	if c.Now() < c.mounts.nextCheckAt || !c.IsSettled() {
		return
	}
	// The first interval of a leadership is spared, since its nodes may be busy with a recovery.
	if isFirst := c.mounts.nextCheckAt == 0; !isFirst && !c.IsHalted() && c.NeedsMountCheck() {
		c.CheckMounts(c.takeNextReader(), func(MountCheck, error) {})
	}
	c.mounts.nextCheckAt = c.Now() + mountCheckInterval
}

// CheckMounts has writer store a nonce, and every live node search for it. The result is empty if writer fails.
func (c *Coordinator) CheckMounts(writer model.NodeID, done func(MountCheck, error)) {
	definition, nonce := c.State.Definition, ""
	put := &wire.Task{ID: c.operations.NewReplyID(), Kind: wire.TaskPutNonce}
	c.operations.AskForTask(put, []model.NodeID{writer}, func(_ string, reply *wire.TaskReply) {
		if reply.Error == "" && c.hasAppliedDefinition(c.GetNodeName(writer), definition) {
			nonce = reply.Contents
		}
	}, func(_ []model.NodeID, err error) {
		if err != nil || nonce == "" {
			done(MountCheck{}, err)
		} else {
			c.findNonce(nonce, definition, done)
		}
	})
}

// hasAppliedDefinition reports whether the named node uses the archive of definition, and no former one.
func (c *Coordinator) hasAppliedDefinition(name string, definition *model.Definition) bool {
	return c.State.Definition == definition && c.nodes.FindSession(name).GetAppliedIndex() >= definition.Revision.Index
}

func (c *Coordinator) findNonce(nonce string, definition *model.Definition, done func(MountCheck, error)) {
	var result MountCheck
	var lacking []string
	c.operations.AskLiveNodes(&wire.Task{ID: c.operations.NewReplyID(), Kind: wire.TaskFindNonce, Name: nonce}, func(name string, reply *wire.TaskReply) {
		switch {
		case reply.Error != "" || !c.hasAppliedDefinition(name, definition):
		case reply.Contents == nonce:
			result.SharingNodes = append(result.SharingNodes, name)
		default:
			lacking = append(lacking, name)
		}
	}, func(_, silent []string, err error) {
		url := definition.Settings.Archive
		if len(lacking) > 0 {
			store, suspect := "shared directory", "the mounts"
			if !url.IsDirectory() {
				store, suspect = "store", "AWS_ENDPOINT_URL_S3 and AWS_ENDPOINT_URL on those nodes"
			}
			result.Mismatch = fmt.Sprintf("%s is not one %s: an object that %s can read is absent for %s; check %s",
				url, store, cmp.Or(formatNodeNames(result.SharingNodes), "no node"), formatNodeNames(lacking), suspect)
		}
		if len(lacking) > 0 || len(silent) == 0 {
			c.mounts.url, c.mounts.mismatch = url, result.Mismatch
		}
		done(result, err)
	})
}

func formatNodeNames(names []string) string {
	if slices.Sort(names); len(names) > maxNamedNodeCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedNodeCount], ", "), len(names)-maxNamedNodeCount)
	}
	return strings.Join(names, ", ")
}

// hasMismatch reports whether the last comparison has found that the nodes reach different stores.
func (c *Coordinator) hasMismatch() bool {
	return c.mounts.mismatch != "" && c.mounts.url == c.GetDefinition().Settings.Archive
}

// ListMountConditions returns the mismatch of the last comparison, if any.
func (c *Coordinator) ListMountConditions() []api.Condition {
	if !c.hasMismatch() {
		return nil
	}
	return []api.Condition{api.NewCondition(api.ConditionArchiveBehind, api.SubjectCluster, c.mounts.mismatch)}
}
