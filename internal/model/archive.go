package model

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"
)

//msgp:vartuple SealedEnd BacklogHeader RestoreSource TermRange
//msgp:ignore ArchiveLocation

const (
	noArchive        = "none"
	defaultRetention = 24 * time.Hour
	minRetention     = time.Second
)

// ArchiveURL names an object store, or is empty. It never holds a credential, so it can be logged.
type ArchiveURL string

// ArchiveLocation is the parts of an ArchiveURL.
type ArchiveLocation struct {
	// Bucket is empty for a directory.
	Bucket string
	// Path is the directory, or the prefix within the bucket.
	Path string
	// Endpoint and Region are empty unless the URL has them.
	Endpoint, Region string
}

// Parse validates the URL. Its errors quote no part of it, because that may be a credential.
func (u ArchiveURL) Parse() (ArchiveLocation, error) {
	parsed, err := url.Parse(string(u))
	switch {
	case strings.Contains(string(u), "@") && !strings.HasPrefix(string(u), "file:///"):
		return ArchiveLocation{}, errors.New("an archive URL must not hold credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case err == nil && parsed.Scheme == "file" && parsed.Host+parsed.RawQuery+parsed.Fragment == "" && path.IsAbs(parsed.Path):
		return ArchiveLocation{Path: path.Clean(parsed.Path)}, nil
	case err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.Port()+parsed.Fragment != "":
		return ArchiveLocation{}, errors.New("expected file:///DIRECTORY, or s3://BUCKET/PREFIX with the optional parameters endpoint and region")
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	location := ArchiveLocation{parsed.Host, strings.Trim(path.Clean("/"+parsed.Path), "/"), parameters.Get("endpoint"), parameters.Get("region")}
	parameters.Del("endpoint")
	if parameters.Del("region"); err != nil || len(parameters) > 0 {
		return ArchiveLocation{}, errors.New("an s3 URL takes only the parameters endpoint and region; credentials come from the environment")
	}
	if location.Endpoint != "" {
		_, err = ParseEndpoint(location.Endpoint)
	}
	return location, err
}

// ParseEndpoint validates the address of an S3 server.
func ParseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil ||
		endpoint.Path+endpoint.RawQuery+endpoint.Fragment != "" {
		return nil, errors.New("expected an S3 endpoint of the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return endpoint, nil
}

// String returns the URL, or "none".
func (u ArchiveURL) String() string { return cmp.Or(string(u), noArchive) }

// UnmarshalText is the inverse of String.
func (u *ArchiveURL) UnmarshalText(text []byte) error {
	if len(text) == 0 || string(text) == noArchive {
		*u = ""
		return nil
	}
	_, err := ArchiveURL(text).Parse()
	if err == nil {
		*u = ArchiveURL(text)
	}
	return err
}

// Retention is the setting archive_retention, in nanoseconds. 0 selects the default.
type Retention int64

// GetDuration returns the period that applies.
func (r Retention) GetDuration() time.Duration { return cmp.Or(time.Duration(r), defaultRetention) }

// String formats GetDuration.
func (r Retention) String() string { return r.GetDuration().String() }

// MarshalText returns the form of String.
func (r Retention) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (r *Retention) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if err != nil || duration < minRetention {
		return fmt.Errorf("expected a duration of at least %v, such as 30m or 168h, found %q", minRetention, text)
	}
	if *r = Retention(duration); duration == defaultRetention {
		*r = 0
	}
	return nil
}

// SealedEnd is the last position of a sealed partition.
type SealedEnd struct {
	Partition PartitionID
	Position  Position
}

// BacklogHeader is a log record about the unarchived entries that a checkpoint at Last has replaced.
type BacklogHeader struct {
	Partition PartitionID
	Last      Position
	// After precedes the entries, which are the payloads of consecutive records. It is nil once they are no longer needed.
	After *Position
	// IsFeed marks entries that the node retains for the feed instead of the archive.
	IsFeed bool
}

// IsStart reports whether the record marks the start of an archive, and has no item.
func (h *BacklogHeader) IsStart() bool { return h.Last.Decree == 0 }

// RestoreSource is the archive of another cluster, from which this one was filled.
type RestoreSource struct {
	URL     ArchiveURL
	Cluster string
	// Fence is above the ballot of every restored entry, and at or below that of every later one.
	Fence Ballot
	// Time is the requested restore point, in Unix nanoseconds.
	Time int64
	// SkippedTerms lists the terms that rebuilds of the metadata have skipped before LineageVersion. Another restore may have used them.
	SkippedTerms []TermRange `json:"-"`
	// TracksOwnWrites is set if every checkpoint since the restore has Manifest.OwnWriteFence.
	TracksOwnWrites bool `json:"-"`
	// LowersClusterTime is set if the restore has started below the archive's cluster time.
	LowersClusterTime bool `json:",omitempty"`
	// Ballots, unless it is empty, has the ballots that are known to be of the source, or of a history that the source has restored. Another
	// branch or restore may have issued any ballot between them.
	Ballots BallotRanges `json:",omitempty"`
}

// TermRange is the terms from First to Last, both included.
type TermRange struct {
	First, Last uint64
}

// ListSkippedBallots returns the ballots of SkippedTerms.
func (s *RestoreSource) ListSkippedBallots() (skipped BallotRanges) {
	for _, terms := range s.SkippedTerms {
		skipped = skipped.AddRange(BallotRange{First: GetLegacyBallotBase(terms.First), Last: GetLegacyBallotBase(terms.Last+1) - 1})
	}
	return skipped
}

// HoldsHistory reports whether record is sealed at a restored position. The receiver and record may be nil.
func (s *RestoreSource) HoldsHistory(record *Record) bool {
	return s != nil && record != nil && record.Sealed && record.LastSeal().Position.Ballot < s.Fence
}

// GetSourceRecord returns the record that clips the source's objects to the restored part of record's history, or nil if there
// is none. The source may still run, and use the ballots of this cluster, so its fence is the highest ballot. The receiver and
// record may be nil.
func (s *RestoreSource) GetSourceRecord(record *Record) *Record {
	if s == nil || record == nil {
		return nil
	}
	restored := *record
	restored.Seals = slices.DeleteFunc(slices.Clone(record.Seals), func(seal Seal) bool { return seal.Position.Ballot >= s.Fence })
	if len(restored.Seals) == 0 || restored.LastSeal().Position.Decree == 0 {
		return nil
	}
	restored.Sealed, restored.Ballot = true, ^Ballot(0)
	restored.Seals[len(restored.Seals)-1].Fence = restored.Ballot
	return &restored
}

// GetRestoreSource returns RestoreSource, or nil if the receiver is nil.
func (d *Definition) GetRestoreSource() *RestoreSource {
	if d == nil {
		return nil
	}
	return d.RestoreSource
}

// HasArchive reports whether an archive may hold the history of record.
func (d *Definition) HasArchive(record *Record) bool {
	return d.Settings.Archive != "" || d.RestoreSource.HoldsHistory(record) || d.RestoreSource.GetSourceRecord(record) != nil
}
