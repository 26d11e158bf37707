package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/observer"
)

// operation is the context of one run of an operator command.
type operation struct {
	*cobra.Command
	suggester
	arguments []string
	cluster   *config.Cluster
	client    *admin.Client
}

// newOperatorCommand completes command with --cluster, --credential, and a RunE that connects and calls run.
func newOperatorCommand(command *cobra.Command, run func(operation) error) *cobra.Command {
	addClusterFlag(command)
	credentialFile := command.Flags().String(credentialFlag, "",
		"operator or reader credential `FILE` (default $"+credentialVariable+", or operator.pem in the credentials directory)")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := loadCluster(command)
		if err != nil {
			return err
		}
		client, err := admin.OpenClient(cluster, cmp.Or(*credentialFile, os.Getenv(credentialVariable)))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w\nCopy that file to this machine. --%s FILE or %s selects another operator or reader credential",
				err, credentialFlag, credentialVariable)
		} else if err != nil {
			return err
		}
		suggest := suggester{command.Flag(clusterFlag).Value.String(), *credentialFile}
		return run(operation{command, suggest, arguments, cluster, client})
	}
	return command
}

// observeCluster returns the leader's status, or a provisional one that is accurate for partition, or for all if that is nil.
func (o operation) observeCluster(partition *model.PartitionID) (*observer.Observation, error) {
	onSilence := func(advice string) { o.PrintErrf("No process answers yet, and there is %s.\n", advice) }
	return observer.Observer{Client: o.client, Cluster: o.cluster, OnSilence: onSilence}.Observe(o.Context(), partition)
}

// fetchKeyMap returns the cluster's stored mapping, which needs no quorum.
func (o operation) fetchKeyMap() (model.KeyMap, error) {
	observation, err := o.observeCluster(new(model.PartitionID)) // Without a quorum, one partition costs the least.
	if err != nil {
		return model.KeyMap{}, err
	} else if observation.Status.KeyHash == api.KeyHashUnknown {
		return model.KeyMap{}, errors.New("the partition of a key is unknown, because no metadata member that answered has the cluster's current key hash; " +
			"run `salvor diagnose` without --key and --keys for the cause")
	}
	hash, err := model.ParseKeyHash(cmp.Or(observation.Status.KeyHash, model.KeyHashCRC32.String()))
	if err != nil {
		return model.KeyMap{}, fmt.Errorf("the cluster's key hash needs a newer program: %w", err)
	}
	return model.KeyMap{Hash: hash, PartitionCount: o.cluster.Partitions}, nil
}

// printProvenance prints, ahead of a provisional report, what the metadata service needs.
func printProvenance(output io.Writer, provenance api.Provenance) {
	if provenance.Provisional {
		fmt.Fprintf(output, "FIRST: %s.\nThe rest is PROVISIONAL. Without a quorum nothing fails over, recovers or can be approved, "+
			"and every partition stops at the isolation timeout.\n\n", provenance.Metadata.Advice)
	} else if provenance.LacksQuorum() {
		fmt.Fprintf(output, "FIRST: %s.\nWithout a quorum nothing fails over, recovers or can be approved.\n\n", provenance.Metadata.Advice)
	}
}
