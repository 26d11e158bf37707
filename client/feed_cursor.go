package client

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/pinecrest-freight/salvor/internal/feed"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// FeedCursor is a position in each partition of one cluster. It never changes.
type FeedCursor struct{ cursor feed.Cursor }

// NewOldestCursor returns the cursor before the first write. Its feed begins with a gap in each partition that no longer retains that.
func (c *Client) NewOldestCursor() FeedCursor {
	return FeedCursor{feed.NewCursor(c.clusterID, c.PartitionCount(), false)}
}

// NewLatestCursor returns a cursor that begins, in each partition, when its feed first reaches that partition. Until then,
// a saved cursor has the partition's oldest position.
func (c *Client) NewLatestCursor() FeedCursor {
	return FeedCursor{feed.NewCursor(c.clusterID, c.PartitionCount(), true)}
}

// LoadFeedCursor reads a file that FeedCursor.Save has written. The error matches fs.ErrNotExist if there is none.
func LoadFeedCursor(file string) (FeedCursor, error) { return readCursor(file, feed.DecodeCursor) }

// LoadExportCursor returns the cursor that directly follows the finished export in directory.
func LoadExportCursor(directory string) (FeedCursor, error) {
	return readCursor(filepath.Join(directory, "export.json"), feed.DecodeExportCursor)
}

func readCursor(file string, decode func([]byte) (feed.Cursor, error)) (FeedCursor, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return FeedCursor{}, err
	}
	cursor, err := decode(data)
	if err != nil {
		return FeedCursor{}, fmt.Errorf("%s: %w", file, err)
	}
	return FeedCursor{cursor}, nil
}

// Save replaces file atomically and durably. Call it only once the events before the cursor are durable downstream.
func (c FeedCursor) Save(file string) error {
	directory, err := vfs.NewOS(filepath.Dir(file))
	if err == nil {
		err = vfs.WriteAtomic(directory, filepath.Base(file), c.cursor.Encode())
	}
	if err != nil {
		return fmt.Errorf("save the cursor in %s: %w", file, err)
	}
	return nil
}

// MarshalBinary returns the content of the cursor's file, for a consumer that stores it together with its data.
func (c FeedCursor) MarshalBinary() ([]byte, error) { return c.cursor.Encode(), nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (c *FeedCursor) UnmarshalBinary(data []byte) (err error) {
	c.cursor, err = feed.DecodeCursor(data)
	return err
}
