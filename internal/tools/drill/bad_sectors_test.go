package drill

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryNodeHasItsOwnPeriodAfterAStall(t *testing.T) {
	const stallEnd, writeCount = 300, 1000
	racks := []string{"r0", "r1", "r2", "r3", "r4"}
	for name, stalledRacks := range map[string][]string{"one node": racks[:1], "every node": racks} {
		t.Run(name, func(t *testing.T) {
			var surveys []*diskSurvey
			for _, rack := range racks {
				survey := &diskSurvey{rack: rack}
				for sequence := range uint64(writeCount) {
					if sequence >= stallEnd || !slices.Contains(stalledRacks, rack) {
						survey.logSectors = append(survey.logSectors, logSector{sequence: sequence})
					}
				}
				surveys = append(surveys, survey)
			}
			periods, isAssigned := assignPeriods(racks, surveys), map[uint64]bool{}
			for _, survey := range surveys {
				sectors := slices.DeleteFunc(survey.logSectors, func(sector logSector) bool { return !periods[survey.rack].containsSector(sector) })
				require.GreaterOrEqual(t, len(sectors), (writeCount-stallEnd)/len(racks), "sectors in the period of %s", survey.rack)
				for _, sector := range sectors {
					require.False(t, isAssigned[sector.sequence], "sequence %d is in two periods", sector.sequence)
					isAssigned[sector.sequence] = true
				}
			}
		})
	}
}
