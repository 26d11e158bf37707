package node

import (
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// Start replays the node's log and begins its registration. It blocks until the log has been read.
func Start(driver Driver, options Options) (*Node, error) {
	started := driver.GetWallTime()
	if stored, err := readIdentity(options.FS, slog.New(slog.DiscardHandler)); err == nil && stored.ClusterID == options.ClusterID {
		if err := options.applyDefinition(stored.Definition); err != nil {
			return nil, err
		}
	}
	n, err := loadNode(driver, options, func(visit func(wal.Record) error) (*wal.Log, wal.Replay, error) {
		return wal.Open(options.FS, wal.Options{MaxSize: int64(options.Settings.LogSize)}, visit)
	})
	if err != nil {
		return nil, err
	}
	n.identity.startup = proto.Startup{Started: started, Replayed: driver.GetWallTime()}
	n.beginRegistration()
	return n, nil
}
