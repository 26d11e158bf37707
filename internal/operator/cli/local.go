package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

const (
	directoryFlag = "dir"
	defaultUpWait = 2 * time.Minute
)

func newLocalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "local",
		Short: "Run a cluster of real processes on this machine, and inject faults",
		Long: `Run a cluster of real processes on this machine, and inject faults.

Nodes are n0.., metadata members m0.., racks r0.. and zones z0... A TARGET is any of those names, or nodes, metas or all.
A command acts on all its targets at once.`,
	}
	addGroup(command, "Processes:",
		newUpCommand(),
		newDownCommand(),
		newStartCommand(),
		newAddMetaCommand(),
		newTargetCommand("stop", "Stop the processes gracefully", "Stopped", (*local.Cluster).Stop),
	)
	addGroup(command, "Faults:",
		newTargetCommand("kill", "Send SIGKILL to the processes", "Killed", (*local.Cluster).Kill),
		newPowerCutCommand(),
		newTargetCommand("pause", "Suspend the processes with SIGSTOP", "Paused", (*local.Cluster).Pause),
		newTargetCommand("resume", "Continue the processes with SIGCONT", "Resumed", (*local.Cluster).Resume),
		newIsolateCommand(),
		newHealCommand(),
		newTargetCommand("wipe", "Empty the data directories of stopped processes", "Wiped", (*local.Cluster).Wipe),
		newCorruptCommand(),
		newTargetCommand("disk-fail", "Make every I/O fail until the next start", "Failed the disks of", (*local.Cluster).FailDisk),
		newShiftClockCommand(),
		newSyncFailCommand(),
		newTargetCommand("evict-cache", "Empty the page cache, as memory pressure or a remount does", "Emptied the page cache of", (*local.Cluster).EvictCache),
		newDenyCommand(),
		newTargetCommand("allow", "Undo deny", "Restored access on", (*local.Cluster).Allow),
		newLimitCommand(),
	)
	command.PersistentFlags().String(directoryFlag, "", "the cluster's directory `DIR` (required)")
	return command
}

func getDirectory(command *cobra.Command) (string, error) {
	if directory := command.Flag(directoryFlag).Value.String(); directory != "" {
		return directory, nil
	}
	return "", newUsageError("no cluster directory: pass --%s DIR", directoryFlag)
}

// localResult is the output of a command that acts on targets.
type localResult struct {
	Targets []string `json:"targets"`
	// Seed repeats a random fault.
	Seed    *uint64         `json:"seed,omitempty"`
	Sectors []damagedSector `json:"sectors,omitzero"`
}

// runOnTargets opens the cluster in --dir, calls action, and prints the result after verb.
func runOnTargets(command *cobra.Command, targets []string, verb string, action func(*local.Cluster, *localResult) error) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	cluster, err := local.Open(directory)
	if err != nil {
		return err
	}
	var result localResult
	if result.Targets, err = cluster.ResolveTargets(targets...); err == nil {
		err = action(cluster, &result)
	}
	if errors.Is(err, local.ErrUnknownTarget) {
		return newUsageError("%w", err)
	} else if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%s %s", verb, formatList(result.Targets, maxListedNames))
		if result.Seed != nil {
			fmt.Fprintf(output, " (--seed %d)", *result.Seed)
		}
		fmt.Fprintln(output, ".")
		printRows(output, result.Sectors, maxListedNames, damagedSector.format)
	})
}

func newTargetCommand(name, description, verb string, action func(*local.Cluster, ...string) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " TARGET...",
		Short: description,
		Args:  requireTargets,
		RunE: func(command *cobra.Command, targets []string) error {
			return runOnTargets(command, targets, verb, func(cluster *local.Cluster, _ *localResult) error {
				return action(cluster, targets...)
			})
		},
	}
}

func newStartCommand() *cobra.Command {
	var isRestored bool
	command := newTargetCommand("start", "Launch the processes, without waiting for recovery", "Started",
		func(cluster *local.Cluster, targets ...string) error {
			if isRestored {
				return cluster.StartRestored(targets...)
			}
			return cluster.Start(targets...)
		})
	command.Flags().BoolVar(&isRestored, "restored", false, "start the metadata members with --restored")
	return command
}

func requireTargets(_ *cobra.Command, targets []string) error {
	if len(targets) == 0 {
		return errors.New("expected a TARGET: a node, a metadata member, a rack, a zone, or nodes, metas or all")
	}
	return nil
}

func newUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up --nodes N --racks R --partitions P",
		Short: "Create and start a cluster in the background, and wait until it is healthy",
		Long: `Create and start a cluster in the background, and wait until every partition is healthy.
If --dir already holds a cluster, restart it, provided that the given flags agree with it.`,
		Args: cobra.NoArgs,
	}
	nodeCount := addParsedFlag(command, "nodes", "`N` storage nodes (default 6)", parseCount)
	rackCount := addParsedFlag(command, "racks", "`R` racks; node i is in rack i mod R (default 3)", parseCount)
	zoneCount := addParsedFlag(command, "zones", "`Z` zones; rack i and member i are in zone i mod Z (default none)", parseCount)
	partitionCount := addParsedFlag(command, "partitions", "`P` partitions (default 64)", parseCount)
	metaCount := addParsedFlag(command, "meta", "`M` metadata members: 1, 3 or 5 (default 3)", parseCount)
	newWaitContext := addWaitFlag(command, defaultUpWait)
	usesTLS := command.Flags().Bool("tls", false, "create credentials, and require TLS and authentication on every port")
	keyHash, recovery, parseSettings := addKeyHashFlag(command), addRecoveryFlag(command), addSettingsFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := getDirectory(command)
		if err != nil {
			return err
		}
		settings, err := parseSettings()
		if err != nil {
			return err
		}
		cluster, err := local.Create(directory, local.Options{
			Nodes:      nodeCount.getOrDefault(0),
			Racks:      rackCount.getOrDefault(0),
			Zones:      zoneCount.getOrDefault(0),
			Partitions: partitionCount.getOrDefault(0),
			KeyHash:    keyHash.value,
			Metas:      metaCount.getOrDefault(0),
			Recovery:   recovery.getOrDefault(""),
			Settings:   settings,
			TLS:        *usesTLS,
		})
		if errors.Is(err, local.ErrInvalidOptions) {
			return newUsageError("%w", err)
		} else if err != nil {
			return err
		}
		start := time.Now()
		ctx, cancel := newWaitContext()
		defer cancel()
		if err := cluster.Up(ctx); err != nil {
			return err
		}
		return printUpResult(command, cluster, directory, time.Since(start))
	}
	return command
}

func printUpResult(command *cobra.Command, cluster *local.Cluster, directory string, elapsed time.Duration) error {
	var addresses []string
	for _, node := range cluster.Config.Nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	document := map[string]any{"cluster_file": cluster.GetClusterFile(), "client_addresses": addresses}
	return printResult(command, document, func(output io.Writer) {
		fmt.Fprintf(output, "%s and %s are healthy after %.1fs.\n",
			formatCount(len(addresses), "node"), formatCount(cluster.Config.Partitions, "partition"), elapsed.Seconds())
		if directory := cluster.Config.GetCredentialsDirectory(); cluster.Config.Credentials != "" {
			fmt.Fprintf(output, "  Connect:  REDISCLI_AUTH=$(cat %s) redis-cli --tls --cacert %s -u redis://%s\n",
				quoteArgument(filepath.Join(directory, credentials.PasswordFile)),
				quoteArgument(filepath.Join(directory, credentials.AuthorityFile)), addresses[0])
		} else {
			fmt.Fprintf(output, "  Connect:  redis-cli -u redis://%s\n", addresses[0])
		}
		fmt.Fprintf(output, "  Operate:  %s\n", suggester{clusterFile: cluster.GetClusterFile()}.formatCommand("status"))
		fmt.Fprintf(output, "  Stop:     salvor local down --dir %s\n", quoteArgument(directory))
	})
}

func newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop every process, and keep the data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runOnTargets(command, []string{local.TargetAll}, "Stopped", func(cluster *local.Cluster, _ *localResult) error {
				return cluster.Down()
			})
		},
	}
}
