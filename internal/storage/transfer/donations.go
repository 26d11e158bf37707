package transfer

import "github.com/pinecrest-freight/salvor/internal/model"

// maxDonationCount bounds the donations between two calls of TakeDonations.
const maxDonationCount = 4096

// RecordDonation notes what another copy has supplied to a repair or a merge. Consecutive data of one donor share an element.
func (m *Manager) RecordDonation(donation model.Donation) {
	if count := len(m.donations); (count == 0 || !m.donations[count-1].Extend(&donation)) && count < maxDonationCount {
		m.donations = append(m.donations, donation)
	}
}

// TakeDonations returns the donations since the last call, without their Receiver and Time.
func (m *Manager) TakeDonations() (donations []model.Donation) {
	donations, m.donations = m.donations, nil
	return donations
}
