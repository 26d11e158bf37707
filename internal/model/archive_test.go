package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveURL(t *testing.T) {
	for url, expected := range map[ArchiveURL]ArchiveLocation{
		"file:///mnt/a@b/": {Path: "/mnt/a@b"},
		"s3://bucket":      {Bucket: "bucket"},
		"s3://bucket/a//b/?region=r&endpoint=http://127.0.0.1:9000": {"bucket", "a/b", "http://127.0.0.1:9000", "r"},
	} {
		location, err := url.Parse()
		require.NoError(t, err)
		require.Equal(t, expected, location)
	}
	for _, url := range []ArchiveURL{
		"", "/private", "file://private/a", "gs://private", "s3://", "s3://host:9000/private", "s3://key:private@bucket", "s3://key:a/private@bucket",
		"s3://bucket?secret=private", "s3://bucket?endpoint=private", "s3://bucket?endpoint=http://key:private%40host", "s3://bucket/%private",
	} {
		_, err := url.Parse()
		require.Error(t, err, url)
		require.NotContains(t, err.Error(), "private")
	}
}
