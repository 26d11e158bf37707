package drill

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore"
)

// archiveAction acts on the archive of a scenario that has one.
type archiveAction string

const (
	// archiveDisconnect makes every request to the store fail, until archiveReconnect.
	archiveDisconnect archiveAction = "disconnect"
	archiveReconnect  archiveAction = "reconnect"
	// archiveDamage deletes or truncates random objects.
	archiveDamage archiveAction = "damage"
	// archiveRepair removes the damaged objects, which the cluster then replaces.
	archiveRepair archiveAction = "repair"
	// archiveVerify runs a sync, and fails unless the archive is then intact.
	archiveVerify archiveAction = "verify"
)

var archiveActions = []archiveAction{archiveDisconnect, archiveReconnect, archiveDamage, archiveRepair, archiveVerify}

const damagedObjectCount = 8

func (a archiveAction) validate() error {
	if !slices.Contains(archiveActions, a) {
		return fmt.Errorf("archive is %q, expected one of %v", a, archiveActions)
	}
	return nil
}

func (d *drill) getObjectDirectory() string { return filepath.Join(d.directory, "objects") }

// getArchiveURL names a symbolic link, so that no node can create the directory while it is disconnected.
func (d *drill) getArchiveURL() model.ArchiveURL {
	link, _ := filepath.Abs(filepath.Join(d.directory, "archive")) // The working directory exists.
	return model.ArchiveURL("file://" + link)
}

func (d *drill) createArchiveDirectory() error {
	return errors.Join(os.Mkdir(d.getObjectDirectory(), 0o700), os.Symlink("objects", filepath.Join(d.directory, "archive")))
}

func (d *drill) runArchiveAction(ctx context.Context, action archiveAction) (err error) {
	switch objects := d.getObjectDirectory(); {
	case !d.scenario.Archive:
		err = errors.New("the scenario lacks `archive: true`")
	case action == archiveDisconnect:
		err = os.Rename(objects, objects+".disconnected")
	case action == archiveReconnect:
		err = os.Rename(objects+".disconnected", objects)
	case action == archiveDamage:
		err = d.damageObjects()
	default:
		_, err = d.verifyArchive(ctx, action == archiveRepair)
	}
	return err
}

func (d *drill) damageObjects() error {
	paths, err := fs.Glob(os.DirFS(d.getObjectDirectory()), "*/*/*/[^.]*")
	for index := 0; err == nil && index < min(damagedObjectCount, len(paths)); index++ {
		if path := filepath.Join(d.getObjectDirectory(), pickOne(d.random, paths...)); index%2 == 0 {
			err = os.Remove(path)
		} else {
			err = os.Truncate(path, 1)
		}
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return err
}

func (d *drill) verifyArchive(ctx context.Context, removesDamaged bool) (*archives.Verification, error) {
	if _, err := d.runTask(ctx, d.admin.SyncArchive); err != nil {
		return nil, err
	}
	source, err := archives.Open(objectstore.Open(ctx, d.getArchiveURL()), d.getArchiveURL(), archives.Selection{}, objectstore.Concurrency)
	if err != nil {
		return nil, err
	}
	result, err := source.Verify(removesDamaged)
	if err == nil && !removesDamaged && !result.IsIntact() {
		err = fmt.Errorf("the archive has %d gaps, and the damaged objects %v", len(result.Gaps), result.Problems)
	}
	return result, err
}

func (p chaosPlanner) planArchiveFault() chaosFault {
	return pickOne(p.random,
		chaosFault{inject: []step{{Archive: archiveDisconnect}}, undo: []step{{Archive: archiveReconnect}}},
		chaosFault{inject: []step{{Archive: archiveDamage}}, verify: []step{{Archive: archiveRepair}}},
	)
}

func (d *demo) addArchive(ctx context.Context) error {
	if err := d.createArchiveDirectory(); err != nil {
		return err
	}
	d.printLine("$ salvor settings set archive=%s\n$ salvor archive sync\n$ salvor archive verify", d.getArchiveURL())
	if _, err := d.admin.SetSettings(ctx, []string{"archive=" + string(d.getArchiveURL())}); err != nil {
		return err
	}
	result, err := d.verifyArchive(ctx, false)
	if err == nil {
		d.printLine("%d objects (%s) match their digests. From now on each write reaches the archive in about a second.",
			result.ObjectsChecked, humanize.Bytes(uint64(result.BytesChecked)))
	}
	return err
}
