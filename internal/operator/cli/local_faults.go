package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func newPowerCutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "power-cut TARGET...",
		Short: "Kill the processes, and discard their shared memory and unsynced writes",
		Args:  requireTargets,
	}
	torn := command.Flags().Bool("torn", false, "keep a random subset of the unsynced sectors")
	loseSynced := addParsedFlag(command, "lose-synced",
		fmt.Sprintf("also discard what was synced in the last `DURATION`, up to %s", fault.MaxLoseSynced), parseDuration)
	getSeed := addSeedFlag(command)
	command.RunE = func(command *cobra.Command, targets []string) error {
		cut := fault.PowerCut{Torn: *torn, LoseSynced: loseSynced.getOrDefault(0), Seed: getSeed()}
		if err := cut.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return runOnTargets(command, targets, "Cut the power of", func(cluster *local.Cluster, result *localResult) error {
			if cut.Torn {
				result.Seed = &cut.Seed
			}
			return cluster.CutPower(cut, targets...)
		})
	}
	return command
}

// damagedSector is a sector that corrupt has damaged.
type damagedSector struct {
	Target string `json:"target"`
	fault.Sector
}

func (s damagedSector) format() string {
	return fmt.Sprintf("  %s: %s at offset %d", s.Target, s.File, s.Offset)
}

func newCorruptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "corrupt TARGET... --sectors N",
		Short: "Damage sectors that hold data",
		Args:  requireTargets,
	}
	sectorCount := addParsedFlag(command, "sectors", "damage `N` sectors of each target", parseCount)
	mode := command.Flags().String("mode", fault.ModeFlip, "`MODE`: "+strings.Join(fault.Modes, ", "))
	files := command.Flags().String("files", "all", "`FILES` to damage: all, log or table")
	cached := command.Flags().Bool("cached", false, "keep the intact content in the page cache, until power-cut or evict-cache")
	getSeed := addSeedFlag(command)
	requireFlags(command, "sectors")
	command.RunE = func(command *cobra.Command, targets []string) error {
		corruption := fault.Corruption{Sectors: *sectorCount.value, Mode: *mode, Files: *files, Cached: *cached, Seed: getSeed()}
		if err := corruption.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return runOnTargets(command, targets, "Damaged sectors of", func(cluster *local.Cluster, result *localResult) error {
			damaged, err := cluster.Corrupt(corruption, targets...)
			if err != nil {
				return err
			}
			result.Seed, result.Sectors = &corruption.Seed, []damagedSector{}
			for _, name := range result.Targets {
				if count := len(damaged[name]); count < corruption.Sectors {
					command.PrintErrf("%s has only %s with data in --files %s.\n", name, formatCount(count, "sector"), *files)
				}
				for _, sector := range damaged[name] {
					result.Sectors = append(result.Sectors, damagedSector{name, sector})
				}
			}
			return nil
		})
	}
	return command
}

func newIsolateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "isolate TARGET...",
		Short: "Cut cluster traffic; clients still get through",
		Args:  requireTargets,
	}
	from := command.Flags().StringSlice("from", nil, "the other side, as `TARGET,...` (default every other process)")
	oneWay := command.Flags().Bool("one-way", false, "cut only what the targets send")
	command.RunE = func(command *cobra.Command, targets []string) error {
		return runOnTargets(command, targets, "Isolated", func(cluster *local.Cluster, _ *localResult) error {
			return cluster.Isolate(targets, *from, *oneWay)
		})
	}
	return command
}

func newHealCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "heal [TARGET...]",
		Short: "Restore cluster traffic, by default everywhere",
		RunE: func(command *cobra.Command, targets []string) error {
			if len(targets) == 0 {
				targets = []string{local.TargetAll}
			}
			return runOnTargets(command, targets, "Healed", func(cluster *local.Cluster, _ *localResult) error {
				return cluster.Heal(targets...)
			})
		},
	}
}

func newLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limit TARGET...",
		Short: "Model a narrow network link, a slow disk or a full disk",
		Long: `Model a narrow network link, a slow disk or a full disk. Limits last across restarts.
Each flag changes one limit, and keeps the others. With no flag, all limits are removed.`,
		Args: requireTargets,
	}
	parseBandwidth := func(text string) (int64, error) { return parseByteSize(strings.TrimSuffix(text, "/s")) }
	bandwidth := addParsedFlag(command, "bandwidth", "`RATE` in each direction, such as 20MB/s; 0 is no limit", parseBandwidth)
	diskBandwidth := addParsedFlag(command, "disk-bandwidth", "`RATE` at which the disk writes, in order of arrival; 0 is no limit", parseBandwidth)
	diskLatency := addParsedFlag(command, "disk-latency", "delay each read and sync by `DURATION`", parseDuration)
	diskFree := addParsedFlag(command, "disk-free", "let the files grow by only `SIZE` from now on, such as 100MB", parseByteSize)
	command.RunE = func(command *cobra.Command, targets []string) error {
		limits := local.Limits{
			BandwidthBytesPerSecond: bandwidth.value, DiskBytesPerSecond: diskBandwidth.value,
			DiskLatency: diskLatency.value, DiskFreeBytes: diskFree.value,
		}
		return runOnTargets(command, targets, "Set the limits of", func(cluster *local.Cluster, _ *localResult) error {
			return cluster.Limit(limits, targets...)
		})
	}
	return command
}
