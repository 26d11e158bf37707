package model

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected digest is that of 877d2b1, whose records store such digests in their deletions.
func TestManifestDigestIsStableAcrossVersions(t *testing.T) {
	position, block := Position{Ballot: 1, Decree: 2, Digest: Digest{3}}, LostBlock{File: FileID{4, 5, 6}, Block: 7}
	manifest := Manifest{
		Position: position, Time: 8, AcceptedBlocks: []LostBlock{block}, Receipts: &ReceiptTable{}, DeletionSequence: 9,
		Gaps: []Gap{{Lost: block, Depth: 1, Accepted: true, Through: position}},
		Files: []TableFile{{
			ID: block.File, Size: 10, Digest: Digest{11}, Format: 1, BlockSize: 12, PayloadSize: 13, DataSize: 14,
			SmallestKey: "a", LargestKey: "z", Through: position,
		}},
	}
	digest := manifest.GetDigest()
	require.Equal(t, "73d45823de54afa539b8e544208a6a7d", hex.EncodeToString(digest[:]))
}
