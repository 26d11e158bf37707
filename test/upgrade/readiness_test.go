package upgrade

import (
	"net/http"
	"regexp"

	"github.com/stretchr/testify/require"
)

var memberAddressPattern = regexp.MustCompile(`name: m\d+, address: '([^']+)'`)

// waitForReadyMembers waits until /readyz of each metadata member has answered with 200.
func (c *cluster) waitForReadyMembers() {
	c.t.Helper()
	client := http.Client{Timeout: conditionTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	matches := memberAddressPattern.FindAllStringSubmatch(c.readClusterFile(), -1)
	require.NotEmpty(c.t, matches, "member addresses in the cluster file")
	for _, match := range matches {
		c.waitUntil("the member at "+match[1]+" is ready", func() string {
			response, err := client.Get("http://" + match[1] + "/readyz")
			if err != nil {
				return err.Error()
			}
			defer response.Body.Close()
			return describeUnless(response.StatusCode == http.StatusOK, response.Status)
		})
	}
}
