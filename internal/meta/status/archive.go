package status

import (
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

var ErrNoArchive = errors.New("the cluster has no archive; give it one with `salvor settings set archive=URL`")

// GetArchive returns the archive's settings, and what the live nodes last reported.
func (c *Collector) GetArchive() (api.Archive, error) {
	settings := &c.GetDefinition().Settings
	if settings.Archive == "" {
		return api.Archive{}, ErrNoArchive
	}
	result := api.Archive{
		URL: settings.Archive, Cluster: archive.FormatClusterName(c.File.ID, c.GetDefinition().Origin), Retention: settings.ArchiveRetention,
		Nodes: []api.NodeArchive{},
	}
	for _, session := range c.nodes.ListSessions() {
		if stats := session.GetStats().Archive; stats != nil && session.IsLive() {
			figures := api.ArchiveFigures{
				LagSeconds: time.Duration(stats.Lag).Seconds(), Requests: stats.RequestCount, UploadedBytes: stats.UploadedBytes, WrittenBytes: stats.WrittenBytes,
			}
			result.Nodes = append(result.Nodes, api.NodeArchive{Name: c.GetNodeName(session.GetNode()), ArchiveFigures: figures, Error: stats.Error})
			result.LagSeconds, result.Requests = max(result.LagSeconds, figures.LagSeconds), result.Requests+figures.Requests
			result.UploadedBytes, result.WrittenBytes = result.UploadedBytes+figures.UploadedBytes, result.WrittenBytes+figures.WrittenBytes
		}
	}
	return result, nil
}

// FindArchiveReadError returns that of one live node, or "".
func (c *Collector) FindArchiveReadError() string {
	for _, session := range c.nodes.ListSessions() {
		if stats := session.GetStats().Archive; stats != nil && stats.ReadError != "" && session.IsLive() {
			return c.GetNodeName(session.GetNode()) + ": " + stats.ReadError
		}
	}
	return ""
}
