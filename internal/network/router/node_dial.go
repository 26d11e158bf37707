package router

import (
	"context"
	"net"

	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ListAddresses returns the address and run of each node that the routes have named, and the servers of ListNodes.
func (r *Router) ListAddresses() (addresses []wire.NodeAddress, servers []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, link := range r.links {
		if link.address != "" {
			addresses = append(addresses, wire.NodeAddress{Node: link.node, Name: link.name, Address: link.address, Run: link.run})
		}
	}
	return addresses, r.listServers()
}

// DialNode opens a client connection that the Router does not use.
func (r *Router) DialNode(ctx context.Context, node wire.NodeAddress) (net.Conn, error) {
	return r.endpoint.Dial(ctx, node.Name, node.Address, transport.ChannelClient)
}

// GetContext returns a context that ends at Close.
func (r *Router) GetContext() context.Context { return r.ctx }
