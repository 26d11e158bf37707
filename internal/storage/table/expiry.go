package table

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// expiryDistribution collects the sizes and expiries of one file's records.
type expiryDistribution struct {
	totalSize int64
	expiring  []expiringBytes
}

type expiringBytes struct {
	expiresAt model.ClusterTime
	size      int64
}

func (d *expiryDistribution) addRecord(r *record) {
	size := int64(len(r.key)+len(r.value)) + 1
	if d.totalSize += size; r.expiresAt != 0 {
		d.expiring = append(d.expiring, expiringBytes{r.expiresAt, size})
	}
}

// computeQuantiles returns model.TableFile.ExpiryQuantiles.
func (d *expiryDistribution) computeQuantiles() (quantiles [model.ExpiryQuantileCount]model.ClusterTime) {
	slices.SortFunc(d.expiring, func(a, b expiringBytes) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	var count, expiredSize int64
	for _, current := range d.expiring {
		for expiredSize += current.size; count < expiredSize*model.ExpiryQuantileCount/d.totalSize; count++ {
			quantiles[count] = current.expiresAt
		}
	}
	return quantiles
}

// GetExpiredSize estimates, without I/O, the bytes of manifest's files that have expired at now. It rounds each file's
// share down.
func GetExpiredSize(manifest *model.Manifest, now model.ClusterTime) (size int64) {
	for index := range manifest.Files {
		file := &manifest.Files[index]
		for _, quantile := range file.ExpiryQuantiles {
			if now.HasPassed(quantile) {
				size += file.Size / model.ExpiryQuantileCount
			}
		}
	}
	return size
}
