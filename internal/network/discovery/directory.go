// Package discovery tells a process or a command where the metadata members are, also if its cluster file is outdated.
package discovery

import (
	"context"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// Directory holds the newest member list that its owner has seen. It is safe for concurrent use.
type Directory struct {
	cluster *config.Cluster
	// credential is nil if the cluster has none.
	credential *credentials.Credential

	mutex sync.Mutex
	list  *model.MemberList
	// changed is closed and replaced with each newer list.
	changed chan struct{}
}

// NewDirectory returns a directory that knows only the cluster file.
func NewDirectory(cluster *config.Cluster, credential *credentials.Credential) *Directory {
	return &Directory{cluster: cluster, credential: credential, changed: make(chan struct{})}
}

// UpdateList keeps list, which may be nil, if it is newer than the known one.
func (d *Directory) UpdateList(list *model.MemberList) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if list.IsNewerThan(d.list) && len(list.Members) > 0 && len(list.Members) <= model.MaxMetaCount {
		close(d.changed)
		d.list, d.changed = list, make(chan struct{})
	}
}

// GetList returns the newest list or nil, and a channel that is closed when that is superseded.
func (d *Directory) GetList() (list *model.MemberList, changed <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.list, d.changed
}

// ListMembers returns the members of the newest list, or else those of the cluster file.
func (d *Directory) ListMembers() []config.Meta {
	if list, _ := d.GetList(); list != nil {
		return list.Members
	}
	return d.cluster.Metas
}

// IsListed reports whether ListMembers has the name and the address of member.
func (d *Directory) IsListed(member config.Meta) bool {
	return slices.ContainsFunc(d.ListMembers(), func(listed config.Meta) bool { return getEndpoint(listed) == getEndpoint(member) })
}

func getEndpoint(member config.Meta) config.Meta {
	return config.Meta{Name: member.Name, Address: member.Address, AdminAddress: member.AdminAddress}
}

// ListEndpoints returns the names and addresses at which a leader may run: those of ListMembers, and those of the cluster
// file, from which a lost service is created again.
func (d *Directory) ListEndpoints() (endpoints []config.Meta) {
	for _, member := range slices.Concat(d.ListMembers(), d.cluster.Metas) {
		if !slices.Contains(endpoints, getEndpoint(member)) {
			endpoints = append(endpoints, getEndpoint(member))
		}
	}
	return endpoints
}

// FollowEndpoints runs follow on its own goroutine for each result of ListEndpoints, with a context that ends when the
// endpoint is dropped. It returns when ctx has ended and every call has returned.
func (d *Directory) FollowEndpoints(ctx context.Context, follow func(context.Context, config.Meta)) {
	var group sync.WaitGroup
	defer group.Wait()
	cancels := map[config.Meta]context.CancelFunc{}
	for ctx.Err() == nil {
		_, changed := d.GetList()
		endpoints := d.ListEndpoints()
		for endpoint, cancel := range cancels {
			if !slices.Contains(endpoints, endpoint) {
				cancel()
				delete(cancels, endpoint)
			}
		}
		for _, endpoint := range endpoints {
			if cancels[endpoint] == nil {
				endpointContext, cancel := context.WithCancel(ctx)
				cancels[endpoint] = cancel
				group.Go(func() { follow(endpointContext, endpoint) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
