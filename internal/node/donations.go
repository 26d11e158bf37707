package node

import "github.com/pinecrest-freight/salvor/internal/model"

// donationReport is the donations that each heartbeat repeats, from the one numbered sequence until a renewal of one of them.
type donationReport struct {
	donations []model.Donation
	sequence  uint64
}

// collectDonations logs the new donations, and returns those that the next heartbeat has the metadata service store.
func (n *Node) collectDonations() []model.Donation {
	report := &n.lease.donations
	if len(report.donations) > 0 && n.lease.renewed < report.sequence {
		return report.donations
	}
	*report = donationReport{n.env.Tables.TakeDonations(), n.lease.sequence}
	definition := n.identity.current.Definition
	for index := range report.donations {
		donation := &report.donations[index]
		donation.Receiver, donation.Time = n.env.Node, n.driver.GetWallTime()
		n.options.Logger.Info("another copy supplied data",
			"partition", donation.Partition, "donor", definition.GetCopyName(donation.Donor), "data", donation.DescribeData())
	}
	return report.donations
}
