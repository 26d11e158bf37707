package table

import "github.com/pinecrest-freight/salvor/internal/storage/vfs"

// A device serves requests in about their order of arrival, so a write of the log waits for every background request before it.
// A store therefore has at most deviceSlotCount of those in flight, each of at most maxDeviceRequestSize bytes. They bypass the
// page cache, whose read-ahead and write-back would send megabytes at once (journal/background-budget.md).
const deviceSlotCount, maxDeviceRequestSize = 2, 512 << 10

// runInBackground calls transfer for consecutive parts of data, which belongs at offset, until one fails. It returns the sum
// of the counts.
func (d *disk) runInBackground(data []byte, offset int64, transfer func(part []byte, offset int64) (int, error)) (count int, err error) {
	for count < len(data) && err == nil {
		var length int
		d.deviceSlots <- struct{}{}
		length, err = transfer(data[count:min(count+maxDeviceRequestSize, len(data))], offset+int64(count))
		<-d.deviceSlots
		count += length
	}
	return count, err
}

// readInBackground is readDeviceAt for work that no client awaits. A buffer of package bufferpool saves a copy.
func (h *handle) readInBackground(buffer []byte, offset int64) (int, error) {
	return h.store.disk.runInBackground(buffer, offset, h.readDeviceAt)
}

// writeInBackground sends data to the device, which does not make it durable. After an error, earlier unsynced writes of file may
// be lost. A buffer of package bufferpool saves a copy.
func (d *disk) writeInBackground(file vfs.File, data []byte, offset int64) error {
	_, err := d.runInBackground(data, offset, func(part []byte, offset int64) (int, error) {
		// The failure of a direct write means the same as that of a sync.
		if err := d.runSync(func() error { return vfs.WriteUncached(file, part, offset) }); err != nil {
			return 0, err
		}
		return len(part), d.runSync(file.WriteBack)
	})
	return err
}
