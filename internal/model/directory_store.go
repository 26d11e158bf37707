package model

// HasDirectoryStore reports whether the cluster's archive or the source of its restore is a directory.
func (d *Definition) HasDirectoryStore() bool {
	source := d.GetRestoreSource()
	return d.Settings.Archive.isDirectory() || source != nil && source.URL.isDirectory()
}

func (u ArchiveURL) isDirectory() bool {
	location, err := u.Parse()
	return u != "" && err == nil && location.Bucket == ""
}
