package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

var stampedOptions = Options{MaxSize: smallOptions.MaxSize, UsesStamps: true}

// commitTornFrame commits a record, and then gives random blocks of its frame their earlier content, among them at least one of each
// sector. The copy stays valid, which makes the frame look complete.
func commitTornFrame(t *testing.T, fs vfs.FS, log *Log, random *rand.Rand) {
	require.NoError(t, log.Preallocate())
	earlier := map[sectorAddress][]byte{}
	for _, name := range listTestFiles(t, fs, kindSegment) {
		for index := range name.sectorCount {
			earlier[sectorAddress{name, index}] = readSector(t, fs, sectorAddress{name, index})
		}
	}
	commitRecord(t, log, 1+random.IntN(9000))
	for index := range log.active.gap.start {
		address := sectorAddress{log.active.name, index}
		sector, writtenMask := readSector(t, fs, address), 1+random.IntN(1<<blockCount-2)
		for blockIndex := range blockCount {
			if start := blockIndex * atomicBlockSize; writtenMask>>blockIndex&1 == 0 {
				copy(sector[start:start+atomicBlockSize], earlier[address][start:])
			}
		}
		writeSector(t, fs, address, sector)
	}
}

func TestFrameThatIsTornWithinASectorIsNoDamage(t *testing.T) {
	for name, test := range map[string]struct {
		firstOptions     Options
		reclamationCount int
	}{
		"blanks":                       {stampedOptions, 0},
		"recycled file":                {stampedOptions, 1},
		"recycled file without stamps": {smallOptions, 1},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(24) {
				fs, random := vfs.NewMemory(), rand.New(rand.NewPCG(seed, 0))
				log, _, _ := openLog(t, fs, test.firstOptions)
				for range test.reclamationCount {
					for range 50 {
						commitRecord(t, log, 9000)
					}
					require.NoError(t, log.Reclaim(log.Rotate(), nil))
					require.NotEmpty(t, listTestFiles(t, fs, kindFree))
				}
				log.EnableStamps()
				var expected []Record
				for range 10 + seed%4 { // These fill the segments that preceded the stamps.
					expected = append(expected, commitRecord(t, log, 9000))
				}
				for range 3 { // Each frame reaches the sectors of the torn one before it.
					commitTornFrame(t, fs, log, random)
					reopened, records, replay := openLog(t, fs, stampedOptions)
					require.False(t, replay.DamageFound, "seed %d", seed)
					requireRecords(t, expected, records)
					log = reopened
				}
			}
		})
	}
}

func TestDamageWithinASectorIsNoTornWrite(t *testing.T) {
	for blockIndex := range blockCount {
		damages := []func(sector []byte){
			func(sector []byte) { clear(sector[blockIndex*atomicBlockSize:][1:atomicBlockSize]) },
			func(sector []byte) { // A blank's block has reached the wrong address.
				misdirected := make([]byte, vfs.SectorSize)
				encodeBlank(misdirected, fileName{}, 1)
				copy(sector[blockIndex*atomicBlockSize:][:atomicBlockSize], misdirected[blockIndex*atomicBlockSize:])
			},
		}
		for bit := range 8 * stampLength {
			damages = append(damages, func(sector []byte) { getStampBytes(sector, blockIndex)[bit/8] ^= 1 << (bit % 8) })
		}
		fs := vfs.NewMemory()
		log, _, _ := openLog(t, fs, stampedOptions)
		expected, address := commitRecord(t, log, 100), sectorAddress{log.active.name, 0}
		expected.Payload, expected.Damaged = nil, true
		intact := readSector(t, fs, address)
		for _, damage := range damages {
			sector := slices.Clone(intact)
			damage(sector)
			writeSector(t, fs, address, sector)
			var records []Record
			_, err := readAhead(fs, Expectation{}, collectRecords(&records))
			require.NoError(t, err)
			requireRecords(t, []Record{expected}, records)
		}
	}
}

func TestTornSectorOfAProvenFrameIsDamage(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, stampedOptions)
	commitTornFrame(t, fs, log, rand.New(rand.NewPCG(1, 0)))
	commitRecord(t, log, 100)
	_, records, replay := openLog(t, fs, stampedOptions)
	require.True(t, replay.BadSectorFound)
	require.Len(t, records, 2)
	require.True(t, records[0].Damaged)
}
