package server

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	memberListFile = "members"
	// memberListRetryInterval follows a failed write of memberListFile.
	memberListRetryInterval = 5 * time.Second
)

// storedMemberList is the content of a node's memberListFile.
type storedMemberList struct {
	// NodeAddress is that of the node that wrote the file. A disk that was cloned to another address must not reach the original's members.
	NodeAddress string
	List        *model.MemberList
}

// keepMemberList loads the node's member list, and then stores each newer one until ctx ends. Other nodes can supply a
// lost list, so no failure stops the node.
func (p *Process) keepMemberList(ctx context.Context, nodeAddress string) {
	var stored storedMemberList
	data, isDegraded, err := vfs.ReadMirrored(p.FS, memberListFile)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("the stored metadata members are unreadable; using the cluster file", "error", err)
	} else if stored.NodeAddress == nodeAddress {
		p.directory.UpdateList(stored.List)
	}
	for {
		list, changed := p.directory.GetList()
		var retry <-chan time.Time
		if list != nil && (list != stored.List || isDegraded) {
			data, _ := json.Marshal(storedMemberList{nodeAddress, list}) // It has no value that can fail.
			if err := vfs.WriteMirrored(p.FS, memberListFile, data); err != nil {
				p.Logger.Warn("the metadata members cannot be stored; retrying", "error", err)
				retry = time.After(memberListRetryInterval)
			} else {
				stored.List, isDegraded = list, false
			}
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}
