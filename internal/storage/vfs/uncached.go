package vfs

// WriteUncached is file.WriteAt, and bypasses the page cache if data is whole sectors.
func WriteUncached(file File, data []byte, offset int64) error {
	if sectorFile, hasCache := file.(SectorFile); hasCache && offset%SectorSize == 0 && len(data)%SectorSize == 0 {
		return sectorFile.WriteDirectAt(data, offset)
	}
	_, err := file.WriteAt(data, offset)
	return err
}
