package consensus

import (
	"fmt"
	"net"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// getListedLocation returns the entry for name in the cluster file. It has no address if the file lacks name.
func (m *Member) getListedLocation(name string) model.MetaMember {
	if index := slices.IndexFunc(m.config.Locations, func(listed model.MetaMember) bool { return listed.Name == name }); index >= 0 {
		return m.config.Locations[index]
	}
	return model.MetaMember{Name: name}
}

// isAddressReplaced reports whether this run dials the cluster file's address of the server id instead of address.
func (m *Member) isAddressReplaced(id, address string) bool {
	replaced, _ := m.replacedAddresses.Load(id)
	return address != "" && replaced == address
}

// claimAddress precedes the recording of a run of the server id, which has answered at address. replaced is the stored address
// that failed before, or empty. The first answer of a valid disk decides between the two, so this run never records a server and its copy.
func (m *Member) claimAddress(id, address, replaced string, status peerStatus) error {
	if !m.isRecordable(status) && replaced == "" && !m.isAddressReplaced(id, address) {
		return nil
	} else if !m.isRecordable(status) {
		return fmt.Errorf("the disk of server %s at %s is %s", id, address, status.Disk)
	}
	if first, _ := m.replacedAddresses.LoadOrStore(id, replaced); m.isAddressReplaced(id, address) || replaced != "" && first != replaced {
		return fmt.Errorf("server %s answers at %s, but has answered at another address since member %q started", id, address, m.config.Name)
	}
	return nil
}

// dialCallback dials peer at its location and, unless a valid disk answers there, at its address in the cluster file.
func (m *Member) dialCallback(peer server) (net.Conn, handshake, error) {
	address, listed := m.getLocation(peer).Address, m.getListedLocation(peer.getName()).Address
	stream, answer, err := m.dialAddress(m.ctx, peer.ID, address, purposeCallback)
	if err == nil && m.isRecordable(answer.peerStatus) || listed == "" || listed == address {
		return stream, answer, err
	} else if err == nil {
		stream.Close()
	}
	return m.dialReplacement(m.ctx, peer.ID, listed, address, purposeCallback)
}
