package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/client"
)

// cursorSaveInterval is the least time between two saves of the cursor.
const cursorSaveInterval = 200 * time.Millisecond

type feedOptions struct{ cursorFile, from, partitions string }

func newFeedCommand() *cobra.Command {
	var options feedOptions
	command := &cobra.Command{
		Use:   "feed [--cursor FILE]",
		Short: "Print committed changes as JSON Lines",
		Long: `Print committed changes as JSON Lines, in order for each key and at least once, until SIGINT or SIGTERM.

The operation of a line is set, update, delete, gap or loss. A gap names changes that no node retains any longer, and a loss
names writes that an approval has given up. The cursor is saved only after the lines before it are written.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runFeed(command, options) },
	}
	addClusterFlag(command)
	addClientCredentialFlag(command)
	command.Flags().StringVar(&options.cursorFile, "cursor", "", "resume from `FILE` if it exists, and keep the position in it")
	command.Flags().StringVar(&options.from, "from", "oldest", "the `START` without a saved cursor: oldest, now, or the directory of an export")
	command.Flags().StringVar(&options.partitions, "partitions", "", "follow only the partitions `FIRST-LAST`")
	return command
}

func runFeed(command *cobra.Command, options feedOptions) error {
	if _, err := loadCluster(command); err != nil {
		return err
	}
	store, err := client.Open(command.Context(), getClusterFile(command), client.WithCredential(command.Flag(clientCredentialFlag).Value.String()))
	if err != nil {
		return err
	}
	defer store.Close()
	first, last, err := parsePartitionRange(options.partitions, store.PartitionCount())
	if err != nil {
		return err
	}
	cursor, err := loadStartCursor(store, options)
	if err != nil {
		return err
	}
	feed, err := store.OpenPartitionFeed(cursor, first, last)
	if err != nil {
		return err
	}
	defer feed.Close()
	outputFile, err := resumeOutputFile(command.OutOrStdout())
	if err != nil {
		return err
	}
	return printFeed(command.Context(), feed, command.OutOrStdout(), func(cursor client.FeedCursor) error {
		if options.cursorFile == "" {
			return nil
		} else if outputFile != nil {
			if err := outputFile.Sync(); err != nil {
				return err
			}
		}
		return cursor.Save(options.cursorFile)
	})
}

func parsePartitionRange(text string, partitionCount int) (first, last int, err error) {
	if text == "" {
		return 0, partitionCount - 1, nil
	}
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if firstErr != nil || lastErr != nil || first > last || last >= partitionCount {
		return 0, 0, newUsageError("--partitions %q: expected FIRST-LAST within 0-%d", text, partitionCount-1)
	}
	return first, last, nil
}

func loadStartCursor(store *client.Client, options feedOptions) (client.FeedCursor, error) {
	if options.cursorFile != "" {
		if cursor, err := client.LoadFeedCursor(options.cursorFile); !errors.Is(err, fs.ErrNotExist) {
			return cursor, err
		}
	}
	switch options.from {
	case "oldest":
		return store.NewOldestCursor(), nil
	case "now":
		return store.NewLatestCursor(), nil
	}
	cursor, err := client.LoadExportCursor(options.from)
	if err != nil {
		return cursor, fmt.Errorf("--from expects oldest, now, or the directory of a finished export: %w", err)
	}
	return cursor, nil
}

// resumeOutputFile returns the regular file behind output, or nil. It ends the partial line that a crash or a full disk has left,
// which would otherwise corrupt the first repeated event.
func resumeOutputFile(output io.Writer) (*os.File, error) {
	if tracked, isTracked := output.(*trackingWriter); isTracked {
		output = tracked.writer
	}
	file, isFile := output.(*os.File)
	if !isFile {
		return nil, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, err
	} else if info.Size() == 0 {
		return file, nil
	}
	var lastByte [1]byte
	if reader, err := os.Open(file.Name()); err == nil { // A shell opens the output for writing only.
		_, _ = reader.ReadAt(lastByte[:], info.Size()-1) // A failure costs an empty line.
		_ = reader.Close()
	}
	if lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return file, err
}

// printFeed writes the events of feed until ctx ends. It calls saveCursor on another goroutine, so that a sync adds no lag.
func printFeed(ctx context.Context, feed *client.Feed, output io.Writer, saveCursor func(client.FeedCursor) error) error {
	if err := saveCursor(feed.GetCursor()); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1)
	var lines []byte
	for isSaved := true; ctx.Err() == nil; {
		period, cancel := context.WithTimeout(ctx, cursorSaveInterval)
		events, err := feed.Read(period)
		for ; err == nil; events, err = feed.Read(period) {
			lines, isSaved = lines[:0], false
			for index := range events {
				lines = append(events[index].AppendJSON(lines), '\n')
			}
			if _, err = output.Write(lines); err != nil {
				break
			}
		}
		isFailed := !errors.Is(err, period.Err())
		if cancel(); isFailed {
			return errors.Join(err, group.Wait())
		} else if !isSaved {
			cursor := feed.GetCursor()
			isSaved = group.TryGo(func() error { return saveCursor(cursor) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return saveCursor(feed.GetCursor())
}
