package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// Limits on the lists in a summary, which fits one screen at any cluster size. --json has the full lists.
const (
	maxListedNames = 12
	maxListedRows  = 5
)

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// printTable prints an indented table of all rows, or "none". Tabs separate the cells.
func printTable[Row any](output io.Writer, header string, rows []Row, formatRow func(Row) string) {
	if len(rows) == 0 {
		fmt.Fprintln(output, "  none")
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "  "+header)
	for _, row := range rows {
		fmt.Fprintln(table, "  "+formatRow(row))
	}
	table.Flush()
}

// printRows prints one line for each of the first limit rows, and one that counts the rest.
func printRows[Row any](output io.Writer, rows []Row, limit int, formatRow func(Row) string) {
	for _, row := range rows[:min(len(rows), limit)] {
		fmt.Fprintln(output, formatRow(row))
	}
	if len(rows) > limit {
		fmt.Fprintf(output, "  and %d more (--json lists all)\n", len(rows)-limit)
	}
}

// formatList joins at most limit items, and counts the rest. An empty list is "-".
func formatList[Item any](items []Item, limit int) string {
	if len(items) == 0 {
		return "-"
	}
	var texts []string
	for _, item := range items[:min(len(items), limit)] {
		texts = append(texts, fmt.Sprint(item))
	}
	if len(items) > limit {
		texts = append(texts, fmt.Sprintf("and %d more", len(items)-limit))
	}
	return strings.Join(texts, " ")
}

// formatFullList is formatList without a limit.
func formatFullList[Item any](items []Item) string { return formatList(items, len(items)) }

// formatCount returns a count with its noun, as in "1 node" and "2 nodes".
func formatCount[Count int | int64](count Count, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

func formatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }

func formatKey(key api.Text) string { return `"` + key.String() + `"` }

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}
