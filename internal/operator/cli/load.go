package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

const (
	minSeriesInterval = 10 * time.Millisecond
	parcelShareFlag   = "parcel-share"
	parcelShareUsage  = "share of operations that are transactions: scans and reads of parcels, and counters"
)

// loadDocument is the JSON of `salvor load`.
type loadDocument struct {
	*load.Report
	Seed    uint64 `json:"seed"`
	History string `json:"history,omitempty"`
	// ReadBackCount is the number of written keys, and UnreadCounts those whose final read failed, by prefix.
	ReadBackCount int            `json:"read_back_keys"`
	UnreadCounts  map[string]int `json:"unread_keys"`
}

type loadFlags struct {
	options      load.Options
	run          load.RunOptions
	historyPath  string
	noHistory    bool
	readBackWait time.Duration
}

func newLoadCommand() *cobra.Command {
	flags := loadFlags{options: load.Options{Workload: load.DefaultWorkload()}}
	command := &cobra.Command{
		Use:   "load",
		Short: "Send an open-loop parcel workload, and record its history",
		Long: `Send an open-loop parcel workload, record every operation, and read every written key back.

Latency counts from each operation's scheduled time. Ctrl-C ends the schedule early; the final reads still
run. Pass the history to 'salvor check'.`,
		Args: cobra.NoArgs,
	}
	addClusterFlag(command)
	set, workload := command.Flags(), &flags.options.Workload
	set.IntVar(&workload.Rate, "rate", workload.Rate, "operations per second")
	set.DurationVar(&flags.run.Duration, "duration", 10*time.Second, "length of the schedule; 0 runs until Ctrl-C")
	set.IntVar(&workload.KeyCount, "keys", workload.KeyCount, "number of keys")
	set.Float64Var(&workload.Skew, "skew", workload.Skew, "Zipf exponent above 1, or 0 for uniform keys")
	set.Float64Var(&workload.HotShare, "hot-share", workload.HotShare, "extra share of operations on one key")
	set.Float64Var(&workload.ReadShare, "read-share", workload.ReadShare, "share of operations that are gets")
	set.Float64Var(&workload.DeleteShare, "delete-share", workload.DeleteShare, "share of operations that are deletes")
	set.Float64Var(&workload.ConditionalShare, "conditional-share", 0, "share of operations that exercise conditions and expiry")
	set.Float64Var(&workload.ParcelShare, parcelShareFlag, 0, parcelShareUsage)
	set.IntVar(&workload.ValueSize, "value-size", workload.ValueSize, "bytes per value")
	set.Float64Var(&workload.LargeShare, "large-share", 0, "share of puts with a value of --large-value-size")
	set.IntVar(&workload.LargeValueSize, "large-value-size", 64<<10, "bytes per large value")
	set.Float64Var(&workload.BurstFactor, "burst-factor", 1, "rate in the first tenth of each second, as a multiple of the rate in the rest")
	set.DurationVar(&workload.Timeout, "timeout", workload.Timeout, "timeout of each operation")
	set.StringVar(&flags.options.Keyspace, "keyspace", "",
		"`NAME` in every key; runs that share it must be checked together (default random)")
	set.StringVar(&flags.options.CredentialFile, credentialFlag, "",
		"credential `FILE` of the Go client (default client.pem in the credentials directory)")
	set.IntVar(&flags.options.ClientCount, "clients", 0, "number of clients (default one per 100,000 operations per second)")
	set.DurationVar(&flags.run.Interval, "interval", time.Second, "resolution of the time series")
	set.StringVar(&flags.historyPath, "history", "", "new history `FILE` (default history-NUMBER.jsonl)")
	set.BoolVar(&flags.noHistory, "no-history", false, "record nothing and make no final reads, for peak throughput")
	set.DurationVar(&flags.readBackWait, "wait", 30*time.Second, "how long to retry failed final reads")
	command.MarkFlagsMutuallyExclusive("history", "no-history")
	getSeed, getProtocol := addSeedFlag(command), addProtocolFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		flags.options.Seed, flags.options.Protocol = getSeed(), getProtocol()
		if err := flags.options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if flags.run.Duration < 0 || flags.run.Interval < minSeriesInterval {
			return newUsageError("--duration is %v and --interval is %v, expected at least 0 and %v",
				flags.run.Duration, flags.run.Interval, minSeriesInterval)
		}
		return runLoad(command, flags)
	}
	return command
}

func addProtocolFlag(command *cobra.Command) (getProtocol func() string) {
	flag := addChoiceFlag(command, "protocol", "`PROTOCOL` of the load: go or resp (default go)", load.ProtocolGo, load.ProtocolRESP)
	return func() string { return flag.getOrDefault(load.ProtocolGo) }
}

// createHistoryFile never overwrites a history, because it may hold the only copy of its receipts.
func createHistoryFile(path string) (*os.File, error) {
	if path == "" {
		return os.CreateTemp(".", "history-*.jsonl")
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

func runLoad(command *cobra.Command, flags loadFlags) error {
	if _, err := loadCluster(command); err != nil {
		return err
	}
	document := loadDocument{Seed: flags.options.Seed, UnreadCounts: map[string]int{}}
	if !flags.noHistory {
		file, err := createHistoryFile(flags.historyPath)
		if err != nil {
			return fmt.Errorf("create history: %w", err)
		}
		defer file.Close()
		flags.options.History, document.History = file, file.Name()
	}
	session, err := load.Open(command.Context(), getClusterFile(command), flags.options)
	if err != nil {
		if document.History != "" {
			_ = os.Remove(document.History) // It records no operation.
		}
		return err
	}
	defer session.Close()
	flags.run.Progress = func(interval load.Summary) {
		command.PrintErrf("[%5.1fs] %.0f operations/s, write p99 %.2f ms, errors: %s\n",
			interval.Start+interval.Duration, interval.Goodput, interval.Writes.P99, formatErrorCounts(interval.Errors))
	}
	if document.Report, err = session.Run(command.Context(), flags.run); err != nil {
		return err
	}
	if !flags.noHistory {
		keys, ctx := session.ListWrittenKeys(), context.WithoutCancel(command.Context())
		document.ReadBackCount = len(keys)
		if document.UnreadCounts, err = session.ReadBack(ctx, keys, flags.readBackWait); err != nil {
			return err
		}
	}
	if err := printResult(command, &document, document.printText); err != nil {
		return err
	}
	if count := document.Total.Errors[load.PrefixCorrupt]; count > 0 {
		return fmt.Errorf("%s returned a corrupt value", formatCount(count, "read"))
	}
	return nil
}

func (d *loadDocument) printText(output io.Writer) {
	printLoadSummaries(output, d.Report)
	if d.History != "" {
		fmt.Fprintf(output, "\nRead back %s; failed reads: %s\nCheck the history: salvor check %s\n", formatCount(d.ReadBackCount, "key"),
			formatErrorCounts(d.UnreadCounts), quoteArgument(d.History))
	}
}

// printLoadSummaries prints one row for each phase, and one for the whole run.
func printLoadSummaries(output io.Writer, report *load.Report) {
	total := report.Total
	total.Name = "total"
	formatLatency := func(latency load.Latency) string {
		if latency.Count == 0 {
			return "-"
		}
		return fmt.Sprintf("%.2f / %.2f / %.2f", latency.P50, latency.P99, latency.P999)
	}
	table := newTable(output)
	fmt.Fprintln(table, "LOAD\tSECONDS\tGOODPUT/S\tWRITE MS P50 / P99 / P99.9\tREAD MS P50 / P99 / P99.9\tERRORS")
	for _, summary := range append(slices.Clone(report.Phases), total) {
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%s\t%s\t%s\n", summary.Name, summary.Duration, summary.Goodput,
			formatLatency(summary.Writes), formatLatency(summary.Reads), formatErrorCounts(summary.Errors))
	}
	table.Flush()
}

func formatErrorCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var texts []string
	for _, prefix := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%s=%d", prefix, counts[prefix]))
	}
	return formatFullList(texts)
}
