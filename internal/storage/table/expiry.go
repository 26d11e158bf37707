package table

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// expiryDistribution collects the sizes and expiries of one file's records.
type expiryDistribution struct {
	totalSize int64
	expiring  []expiringBytes
	// owner is the key of the last collection. Its elements follow it, and count with ownerExpiry.
	owner       []byte
	ownerExpiry model.ClusterTime
}

type expiringBytes struct {
	expiresAt model.ClusterTime
	size      int64
}

func (d *expiryDistribution) addRecord(r *record) {
	size := int64(len(r.key)+len(r.value)) + 1
	expiresAt := r.expiresAt
	if r.valueType.IsCollection() {
		d.owner, d.ownerExpiry = append(d.owner[:0], r.key...), r.expiresAt
	} else if r.valueType == model.TypeElement && d.ownerExpiry != 0 && bytes.Equal(model.GetOwner(r.key), d.owner) {
		expiresAt = d.ownerExpiry
	}
	if d.totalSize += size; expiresAt != 0 {
		d.expiring = append(d.expiring, expiringBytes{expiresAt, size})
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
