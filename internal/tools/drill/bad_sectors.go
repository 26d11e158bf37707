package drill

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// badSectorModes omits fault.ModeEIO, which needs the fault layer of a running process.
var badSectorModes = []string{fault.ModeFlip, fault.ModeZero, fault.ModeMisdirect}

// diskSurvey lists the sectors of one node that hold data.
type diskSurvey struct {
	name, rack string
	fileSystem vfs.FS
	// logSectors holds the sectors in which a value written since the last checkpoint begins.
	logSectors []logSector
	// tableSectors is indexed by file. Replicas hold identical tables under equal names.
	tableSectors map[string][]fault.Sector
}

type logSector struct {
	fault.Sector
	sequence uint64
}

// writePeriod is a range of sequences that excludes endSequence.
type writePeriod struct{ firstSequence, endSequence uint64 }

func (p writePeriod) containsSector(sector logSector) bool {
	return p.firstSequence <= sector.sequence && sector.sequence < p.endSequence
}

// assignPeriods divides the logged writes evenly among racks. A stalled node can lack the writes of one period, so it
// returns the first rotation of the periods in which every node has a sector, or else the last one.
func assignPeriods(racks []string, surveys []*diskSurvey) map[string]writePeriod {
	sequences := []uint64{math.MaxUint64}
	for _, survey := range surveys {
		for _, sector := range survey.logSectors {
			sequences = append(sequences, sector.sequence)
		}
	}
	slices.Sort(sequences)
	getBoundary := func(index int) uint64 { return sequences[index*(len(sequences)-1)/len(racks)] }
	periods := map[string]writePeriod{}
	lacksSector := func(survey *diskSurvey) bool {
		return !slices.ContainsFunc(survey.logSectors, periods[survey.rack].containsSector)
	}
	for rotation := range racks {
		for index := range racks {
			periods[racks[(index+rotation)%len(racks)]] = writePeriod{getBoundary(index), getBoundary(index + 1)}
		}
		if !slices.ContainsFunc(surveys, lacksSector) {
			break
		}
	}
	return periods
}

// damageSurvivably damages logs and tables so that each item stays intact on at least one copy.
//
// The writes since the last checkpoint are divided into one period per rack, and each log is damaged only in
// its rack's period. An entry's copies are in three racks, two of whose periods are not even adjacent.
// All nodes prefer the same tables, so that every copy of a table is damaged, but never at the same offset.
func (d *drill) damageSurvivably(names []string, damage *badSectorsStep) error {
	if err := d.requireStopped(names); err != nil {
		return err
	}
	surveys := make([]*diskSurvey, len(names))
	err := local.RunForEach(names, func(name string) (err error) {
		surveys[slices.Index(names, name)], err = d.surveyDisk(name)
		return err
	})
	if err != nil {
		return err
	}
	periods := assignPeriods(d.cluster.Config.ListRacks(), surveys)
	tableSeed, isDamaged := d.random.Uint64(), map[fault.Sector]bool{}
	for _, survey := range surveys {
		logSectors := d.chooseLogSectors(survey, periods[survey.rack], damage.Log)
		tableSectors := d.chooseTableSectors(survey, tableSeed, isDamaged, damage.Table)
		if len(logSectors) < min(1, damage.Log) || len(tableSectors) < min(1, damage.Table) {
			return fmt.Errorf(
				"%s has %d log sectors and %d table sectors that can be damaged; it needs a checkpoint, and more load after it",
				survey.name, len(logSectors), len(tableSectors))
		}
		for _, sector := range slices.Concat(logSectors, tableSectors) {
			if err := fault.DamageSector(survey.fileSystem, sector, pickOne(d.random, badSectorModes...), d.random.Uint64()); err != nil {
				return fmt.Errorf("%s: %w", survey.name, err)
			}
			d.report.BytesDamaged += vfs.SectorSize
		}
	}
	return nil
}

func (d *drill) surveyDisk(name string) (*diskSurvey, error) {
	fileSystem, err := vfs.NewOS(d.cluster.GetDataDirectory(name))
	if err != nil {
		return nil, err
	}
	sectors, err := fault.ListSectors(fileSystem)
	if err != nil {
		return nil, err
	}
	survey := &diskSurvey{name: name, rack: d.getRack(name), fileSystem: fileSystem, tableSectors: map[string][]fault.Sector{}}
	for _, sector := range sectors {
		if strings.HasPrefix(sector.File, "tables/") {
			survey.tableSectors[sector.File] = append(survey.tableSectors[sector.File], sector)
		} else if strings.HasPrefix(sector.File, "log/") {
			content, err := fault.ReadSector(fileSystem, sector)
			if err != nil {
				return nil, err
			}
			if sequence, found := d.session.FindSequence(content); found && sequence > d.checkpointSequence {
				survey.logSectors = append(survey.logSectors, logSector{sector, sequence})
			}
		}
	}
	return survey, nil
}

func (d *drill) chooseLogSectors(survey *diskSurvey, period writePeriod, count int) []fault.Sector {
	var chosen []fault.Sector
	for _, index := range d.random.Perm(len(survey.logSectors)) {
		if sector := survey.logSectors[index]; len(chosen) < count && period.containsSector(sector) {
			chosen = append(chosen, sector.Sector)
		}
	}
	return chosen
}

// chooseTableSectors chooses one sector in each of count files, and adds them to isDamaged.
func (d *drill) chooseTableSectors(survey *diskSurvey, seed uint64, isDamaged map[fault.Sector]bool, count int) []fault.Sector {
	var chosen []fault.Sector
	for _, file := range slices.SortedFunc(maps.Keys(survey.tableSectors), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	}) {
		intact := slices.DeleteFunc(survey.tableSectors[file], func(sector fault.Sector) bool { return isDamaged[sector] })
		if len(chosen) < count && len(intact) > 0 {
			sector := pickOne(d.random, intact...)
			chosen, isDamaged[sector] = append(chosen, sector), true
		}
	}
	return chosen
}
