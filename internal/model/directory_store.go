package model

// HasDirectoryStore reports whether the cluster's archive or the source of its restore is a directory.
func (d *Definition) HasDirectoryStore() bool {
	source := d.GetRestoreSource()
	return d.Settings.Archive.IsDirectory() || source != nil && source.URL.IsDirectory()
}

// IsDirectory reports whether u is a valid file URL.
func (u ArchiveURL) IsDirectory() bool {
	location, err := u.Parse()
	return u != "" && err == nil && location.Bucket == ""
}

// DependsOnNode reports whether u is a valid URL under which two nodes can reach different stores: a directory, or a bucket whose
// endpoint each node takes from its environment.
func (u ArchiveURL) DependsOnNode() bool {
	location, err := u.Parse()
	return u != "" && err == nil && location.Endpoint == ""
}
