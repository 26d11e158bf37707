package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

const (
	clusterFlag        = "cluster"
	clusterVariable    = "SALVOR_CLUSTER"
	credentialFlag     = "credential"
	credentialVariable = "SALVOR_CREDENTIAL"
)

// addClusterFlag adds --cluster, which loadCluster reads.
func addClusterFlag(command *cobra.Command) {
	command.Flags().String(clusterFlag, "", "cluster `FILE` (default $"+clusterVariable+")")
}

// getClusterFile returns the path in --cluster or SALVOR_CLUSTER, or "".
func getClusterFile(command *cobra.Command) string {
	return cmp.Or(command.Flag(clusterFlag).Value.String(), os.Getenv(clusterVariable))
}

func loadCluster(command *cobra.Command) (*config.Cluster, error) {
	path := getClusterFile(command)
	if path == "" {
		return nil, newUsageError("no cluster file: pass --%s FILE or set %s", clusterFlag, clusterVariable)
	}
	return config.Load(path)
}

// requireFlags makes the absence of any of the flags a usage error.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addRecoveryFlag(command *cobra.Command) *parsedFlag[string] {
	return addChoiceFlag(command, "recovery",
		"`MODE`: auto applies proven recoveries at once, manual waits for 'salvor recover' (default auto)",
		config.RecoveryAuto, config.RecoveryManual)
}

func addKeyHashFlag(command *cobra.Command) *parsedFlag[model.KeyHash] {
	return addParsedFlag(command, "key-hash",
		"`HASH` that maps keys to partitions: slot follows Redis's slots and hash tags, crc32 suits Go clients of earlier releases (default slot)",
		model.ParseKeyHash)
}

// addSeedFlag adds --seed, and returns a function that gives its value or a random one.
func addSeedFlag(command *cobra.Command) func() uint64 {
	seed := addParsedFlag(command, "seed", "seed `S` of the random choices (default random)", func(text string) (uint64, error) {
		seed, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return 0, errors.New("expected a non-negative integer")
		}
		return seed, nil
	})
	// A 32-bit seed is short to type, and exact in every JSON parser.
	return func() uint64 { return seed.getOrDefault(uint64(rand.Uint32())) }
}

// addSettingsFlag adds --set and --archive, and returns a function that parses them. Settings that they do not name are zero.
func addSettingsFlag(command *cobra.Command) func() (config.Settings, error) {
	assignments := command.Flags().StringArray("set", nil, "override a setting of the cluster file, as `NAME=VALUE` (repeatable)")
	command.Flags().String(archiveFlag, "", "keep a continuous archive at `URL`: file:///DIRECTORY or s3://BUCKET/PREFIX")
	return func() (settings config.Settings, err error) {
		if settings.Archive, err = getArchiveURL(command); err != nil {
			return settings, err
		}
		document, hasMarkHolders := "", false
		for _, assignment := range *assignments {
			name, value, _ := strings.Cut(assignment, "=")
			document += name + ": " + value + "\n"
			previous := settings
			if err := config.DecodeYAML("--set", []byte(document), &settings); err != nil {
				return settings, newUsageError("%w", err)
			}
			// Each pass decodes the earlier assignments again.
			if hasMarkHolders = hasMarkHolders || name == "mark_holders" && value != ""; hasMarkHolders {
				settings.MarkHolders = settings.MarkHolders.ToOverride()
			}
			// A zero overrides nothing, so it is accepted only for a setting whose default it is.
			if settings == previous && config.AssignSettings(new(config.RecoveryAuto), new(config.DefaultSettings()), []string{assignment}) != nil {
				return settings, newUsageError("--set: expected NAME=VALUE with a positive value, found %q", assignment)
			}
		}
		return settings, nil
	}
}

// addWaitFlag adds --wait, and returns a function that derives from the command's context one that ends with it.
func addWaitFlag(command *cobra.Command, defaultWait time.Duration) func() (context.Context, context.CancelFunc) {
	wait := addParsedFlag(command, "wait", fmt.Sprintf("wait for up to `DURATION` (default %.0fm)", defaultWait.Minutes()), parseDuration)
	return func() (context.Context, context.CancelFunc) {
		// The minimum leaves time for the first request.
		timeout := max(wait.getOrDefault(defaultWait), time.Second)
		return context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("not finished within --wait %s", timeout))
	}
}
