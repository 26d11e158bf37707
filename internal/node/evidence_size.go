package node

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxEvidenceSize bounds the evidence in one message. A message above wire.MaxMessageSize closes the connection, so the leader
// would learn nothing about any of the node's partitions.
const maxEvidenceSize = wire.MaxMessageSize / 4

// limitEvidenceSize reduces the keys in evidence until it fits in maxEvidenceSize. No decision and no token depends on them: a
// report then names fewer of the keys at risk and says so, or gives wider ranges for its lost blocks.
func limitEvidenceSize(evidence []model.Evidence) {
	for keySize := model.MaxKeySize / 2; keySize > 0 && sumEvidenceSizes(evidence) > maxEvidenceSize; keySize /= 2 {
		for index := range evidence {
			item := &evidence[index]
			if item.Msgsize() <= maxEvidenceSize/len(evidence) {
				continue
			}
			item.Keys, item.LostBlocks = item.Keys[:len(item.Keys)/2], slices.Clone(item.LostBlocks)
			for blockIndex, block := range item.LostBlocks {
				item.LostBlocks[blockIndex].Keys = shortenBounds(block.Keys, keySize)
			}
		}
	}
}

func sumEvidenceSizes(evidence []model.Evidence) (size int) {
	for index := range evidence {
		size += evidence[index].Msgsize()
	}
	return size
}

// shortenBounds returns a range that contains keys, and whose bounds have at most keySize bytes.
func shortenBounds(keys model.KeyRange, keySize int) model.KeyRange {
	keys.Start = keys.Start[:min(len(keys.Start), keySize)]
	if len(keys.End) <= keySize {
		return keys
	}
	for keySize > 0 && keys.End[keySize-1] == 0xff {
		keySize--
	}
	if keys.End = bytes.Clone(keys.End[:keySize]); keySize > 0 {
		keys.End[keySize-1]++
	}
	return keys
}
