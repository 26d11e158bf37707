package members

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// certificateMargin exceeds the difference between the expiries of certificates that one command has issued.
const certificateMargin = time.Minute

// certificateState is that of the certificate that a node last presented. An unknown one counts as lasting.
type certificateState uint8

const (
	certificateLasting certificateState = iota
	// certificateEnding expires within certificateMargin.
	certificateEnding
	certificateExpired
)

// UpdateNodeCertificates judges the certificates of nodeCount nodes at the present time, and returns the nodes whose state has changed.
func (m *Monitor) UpdateNodeCertificates(nodeCount int) (changed []model.NodeID) {
	if len(m.registry.certificateExpiries) == 0 {
		return nil
	}
	now := report.ToTime(m.Driver.GetWallTime())
	for node := range model.NodeID(nodeCount) {
		var state certificateState
		switch expiry := m.registry.certificateExpiries[m.GetNodeName(node)]; {
		case expiry.IsZero():
		case !expiry.After(now):
			state = certificateExpired
		case expiry.Sub(now) <= certificateMargin:
			state = certificateEnding
		}
		if state != m.nodeCertificates[node] {
			m.nodeCertificates[node], changed = state, append(changed, node)
		}
	}
	return changed
}

// HasExpiredCertificate reports the state as of the last UpdateNodeCertificates.
func (m *Monitor) HasExpiredCertificate(node model.NodeID) bool {
	return m.nodeCertificates[node] == certificateExpired
}

// HasLastingCertificate reports whether the certificate of node outlasted certificateMargin at the last UpdateNodeCertificates.
func (m *Monitor) HasLastingCertificate(node model.NodeID) bool {
	return m.nodeCertificates[node] == certificateLasting
}
