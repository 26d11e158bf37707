package upgrade

import "github.com/stretchr/testify/require"

// runConditionalLoad sends only conditions and expiries, to the nodes of both programs.
func (c *rollingCluster) runConditionalLoad(protocol string) (report loadReport) {
	defer func(binary string) { c.binary = binary }(c.binary)
	c.binary = c.newBinary
	c.runCommand(&report, "load --duration 300ms --rate 500 --conditional-share 1 --no-history --protocol "+protocol)
	return report
}

func (c *rollingCluster) requireOptionsRefused() {
	for _, protocol := range []string{"go", "resp"} {
		report := c.runConditionalLoad(protocol)
		require.Zero(c.t, report.Total.Writes.Count)
		require.Positive(c.t, report.Total.Errors["ERR"])
		require.Len(c.t, report.Total.Errors, 1)
	}
}
