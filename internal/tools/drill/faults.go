package drill

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// applyFault runs a step that acts on processes.
func (d *drill) applyFault(ctx context.Context, s step) error {
	apply := func(unresolved targets, action func(names ...string) error) error {
		names, err := d.resolveTargets(ctx, unresolved)
		if err != nil || len(names) == 0 {
			return err
		}
		return action(names...)
	}
	applyStop := func(unresolved targets, action func(names ...string) error) error {
		return apply(unresolved, func(names ...string) error {
			d.stopped = append(d.stopped, local.ExcludeNames(names, d.stopped)...)
			err := action(names...)
			d.lastStopTime = time.Now()
			return err
		})
	}
	applyCut := func(unresolved targets, action func(names ...string) error) error {
		return apply(unresolved, func(names ...string) error {
			d.disconnected = append(d.disconnected, names...)
			return action(names...)
		})
	}
	applyReconnection := func(unresolved targets, action func(names ...string) error) error {
		return apply(unresolved, func(names ...string) error {
			d.disconnected = local.ExcludeNames(d.disconnected, names)
			return action(names...)
		})
	}
	switch {
	case s.Start != nil:
		return apply(s.Start.Targets, func(names ...string) error { return d.startInWaves(ctx, names, s.Start) })
	case s.Stop != nil:
		return applyStop(s.Stop, d.cluster.Stop)
	case s.Kill != nil:
		return applyStop(s.Kill, d.cluster.Kill)
	case s.PowerCut != nil:
		cut := fault.PowerCut{Torn: s.PowerCut.Torn, LoseSynced: s.PowerCut.LoseSynced, Seed: d.random.Uint64()}
		return applyStop(s.PowerCut.Targets, func(names ...string) error { return d.cluster.CutPower(cut, names...) })
	case s.Pause != nil:
		return applyCut(s.Pause, d.cluster.Pause)
	case s.Resume != nil:
		return applyReconnection(s.Resume, d.cluster.Resume)
	case s.Isolate != nil:
		from, err := d.resolveTargets(ctx, s.Isolate.From)
		if err != nil {
			return err
		}
		return applyCut(s.Isolate.Targets, func(names ...string) error { return d.cluster.Isolate(names, from, s.Isolate.OneWay) })
	case s.Heal != nil:
		return applyReconnection(s.Heal, d.cluster.Heal)
	case s.Wipe != nil:
		return apply(s.Wipe, d.cluster.Wipe)
	case s.SaveImage != nil:
		return apply(s.SaveImage, d.saveImages)
	case s.RestoreImage != nil:
		return apply(s.RestoreImage, d.restoreImages)
	case s.Corrupt != nil:
		return apply(s.Corrupt.Targets, func(names ...string) error { return d.corruptSectors(names, s.Corrupt) })
	case s.BadSectors != nil:
		return apply(s.BadSectors.Targets, func(names ...string) error { return d.damageSurvivably(names, s.BadSectors) })
	case s.ShiftClock != nil:
		return apply(s.ShiftClock.Targets, func(names ...string) error { return d.shiftClocks(s.ShiftClock.Offset, names) })
	case s.DiskFail != nil:
		return applyCut(s.DiskFail, d.cluster.FailDisk)
	}
	limits := local.Limits{
		BandwidthBytesPerSecond: (*int64)(s.Limit.Bandwidth), DiskLatency: s.Limit.DiskLatency, DiskFreeBytes: (*int64)(s.Limit.DiskFree),
		DiskBytesPerSecond: (*int64)(s.Limit.DiskBandwidth),
	}
	return apply(s.Limit.Targets, func(names ...string) error { return d.cluster.Limit(limits, names...) })
}

// startInWaves starts whole racks together, in the order of names.
func (d *drill) startInWaves(ctx context.Context, names []string, start *startStep) error {
	racks := d.groupByRack(names)
	racks = racks[:max(0, len(racks)-start.ExceptRacks)]
	waveCount := min(max(1, start.Waves), len(racks))
	for index := range waveCount {
		if index > 0 {
			if err := sleep.ForDuration(ctx, start.Gap); err != nil {
				return err
			}
		}
		wave := slices.Concat(racks[index*len(racks)/waveCount : (index+1)*len(racks)/waveCount]...)
		now := time.Now()
		for _, name := range wave {
			if slices.Contains(d.stopped, name) {
				d.startTimes[name] = now
			}
		}
		d.stopped = local.ExcludeNames(d.stopped, wave)
		if err := d.cluster.Start(wave...); err != nil {
			return err
		}
	}
	return nil
}

func (d *drill) corruptSectors(names []string, corrupt *corruptStep) error {
	damaged, err := d.cluster.Corrupt(corrupt.newCorruption(d.random.Uint64()), names...)
	for _, sectors := range damaged {
		d.report.BytesDamaged += int64(len(sectors)) * vfs.SectorSize
	}
	return err
}

func (d *drill) requireStopped(names []string) error {
	if running := local.ExcludeNames(names, d.stopped); len(running) > 0 {
		return fmt.Errorf("%s is running; stop or kill every target first", running[0])
	}
	return nil
}

func (d *drill) getImageDirectory(name string) string {
	return filepath.Join(d.directory, name, "image")
}

func (d *drill) saveImages(names ...string) error {
	if err := d.requireStopped(names); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.RemoveAll(d.getImageDirectory(name)); err != nil {
			return err
		}
		if err := os.CopyFS(d.getImageDirectory(name), os.DirFS(d.cluster.GetDataDirectory(name))); err != nil {
			return fmt.Errorf("save an image of %s: %w", name, err)
		}
	}
	return nil
}

func (d *drill) restoreImages(names ...string) error {
	if err := d.cluster.Wipe(names...); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.CopyFS(d.cluster.GetDataDirectory(name), os.DirFS(d.getImageDirectory(name))); err != nil {
			return fmt.Errorf("restore the image of %s, which needs an earlier save_image step: %w", name, err)
		}
	}
	return nil
}
