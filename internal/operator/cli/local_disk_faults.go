package cli

import (
	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func newSyncFailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync-fail TARGET...",
		Short: "Make the next fsync of a file fail, and lose its dirty pages",
		Long: `Make the next fsync of a file fail, in this run of the process or a later one. As on Linux, the file's
dirty pages become clean without reaching the device: reads return them until power-cut or evict-cache.`,
		Args: requireTargets,
	}
	files := command.Flags().String("files", "all", "`FILES` whose fsync fails: all, log or table")
	noSpace := command.Flags().Bool("no-space", false, "fail with ENOSPC, as thin provisioning does, instead of EIO")
	unreadable := command.Flags().Bool("unreadable", false, "fail reads of the lost sectors that had grown the file, as ext4 does")
	partial := command.Flags().Bool("partial", false, "let a random subset of the dirty pages reach the device")
	getSeed := addSeedFlag(command)
	command.RunE = func(command *cobra.Command, targets []string) error {
		failure := fault.SyncFailure{Files: *files, NoSpace: *noSpace, Unreadable: *unreadable, Partial: *partial, Seed: getSeed()}
		if err := failure.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return runOnTargets(command, targets, "The next fsync fails on", func(cluster *local.Cluster, result *localResult) error {
			if failure.Partial {
				result.Seed = &failure.Seed
			}
			return cluster.FailSync(failure, targets...)
		})
	}
	return command
}

func newDenyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "deny TARGET...",
		Short: "Make files inaccessible (EACCES), or exhaust file descriptors (EMFILE)",
		Long: `Make files inaccessible (EACCES), as mode 0 does for a user other than root, or exhaust the file
descriptors for data files (EMFILE). Denials add up, and last across restarts until allow.`,
		Args: requireTargets,
	}
	paths := command.Flags().StringSlice("path", nil, "files or directories, as `PATH,...` relative to the data directory")
	inodes := command.Flags().StringSlice("corrupt-inode", nil, "like --path, but each lookup of `PATH,...` fails with EUCLEAN")
	descriptors := command.Flags().Bool("descriptors", false, "fail every operation that needs a new file descriptor")
	command.RunE = func(command *cobra.Command, targets []string) error {
		denial := fault.Denial{Paths: *paths, CorruptInodes: *inodes, Descriptors: *descriptors}
		if len(denial.Paths)+len(denial.CorruptInodes) == 0 && !denial.Descriptors {
			return newUsageError("nothing to deny: pass --path PATH or --descriptors")
		}
		if err := denial.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return runOnTargets(command, targets, "Denied access on", func(cluster *local.Cluster, _ *localResult) error {
			return cluster.Deny(denial, targets...)
		})
	}
	return command
}
