package clients

import (
	"flag"
	"testing"
)

var crashCount = flag.Int("crashes", 1, "the number of nodes that crash, one after the other")

func TestClusterClientsResumeAfterACrash(t *testing.T) {
	c := startCluster(t, 1)
	applications := startLibraryApplications(t, c.Config)
	requireResumption(t, applications, "start", func() error { return nil })
	for index := range *crashCount {
		name := c.Config.Nodes[index%len(c.Config.Nodes)].Name
		requireResumption(t, applications, "crash of "+name, func() error { return c.Kill(name) })
		requireResumption(t, applications, "start of "+name, c.startAllProcesses)
	}
}
