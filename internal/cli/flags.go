package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/config"
)

const (
	clusterFlag     = "cluster"
	clusterVariable = "SALVOR_CLUSTER"
)

// addClusterFlag adds --cluster, which loadCluster reads.
func addClusterFlag(command *cobra.Command) {
	command.Flags().String(clusterFlag, "", "cluster `FILE` (default $"+clusterVariable+")")
}

// loadCluster reads the cluster file that --cluster or SALVOR_CLUSTER names.
func loadCluster(command *cobra.Command) (*config.Cluster, error) {
	path := cmp.Or(command.Flag(clusterFlag).Value.String(), os.Getenv(clusterVariable))
	if path == "" {
		return nil, newUsageError("no cluster file: pass --%s FILE or set %s", clusterFlag, clusterVariable)
	}
	return config.Load(path)
}
