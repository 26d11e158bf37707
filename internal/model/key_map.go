package model

import (
	"fmt"
	"hash/crc32"
	"slices"
)

//msgp:ignore KeyMap

// KeyHash is the function by which a cluster maps keys to partitions.
type KeyHash uint8

// Key hashes.
const (
	// KeyHashCRC32 is the key's CRC-32 modulo the partition count. Every cluster from before KeyHashVersion has it.
	KeyHashCRC32 KeyHash = iota
	// KeyHashSlot gives each partition an equal range of points, which are ordered by Redis slot.
	KeyHashSlot
)

var keyHashNames = []string{KeyHashCRC32: "crc32", KeyHashSlot: "slot"}

// IsKnown reports whether this program implements h.
func (h KeyHash) IsKnown() bool { return int(h) < len(keyHashNames) }

// String returns the name of h.
func (h KeyHash) String() string {
	if !h.IsKnown() {
		return fmt.Sprintf("KeyHash(%d)", h)
	}
	return keyHashNames[h]
}

// ParseKeyHash is the inverse of String.
func ParseKeyHash(name string) (KeyHash, error) {
	index := slices.Index(keyHashNames, name)
	if index < 0 {
		return 0, fmt.Errorf("expected slot or crc32, found %q", name)
	}
	return KeyHash(index), nil
}

// MarshalText returns the form of String.
func (h KeyHash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *KeyHash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseKeyHash(string(text))
	return err
}

// KeyMap maps the keys of one cluster to its partitions.
type KeyMap struct {
	Hash           KeyHash
	PartitionCount int
}

// FindPartition returns the partition that holds key.
func (m KeyMap) FindPartition(key []byte) PartitionID {
	if m.Hash == KeyHashSlot {
		return m.findRange(computePoint(key))
	}
	return PartitionID(crc32.ChecksumIEEE(key) % uint32(m.PartitionCount))
}

// String describes m in an error message.
func (m KeyMap) String() string {
	return fmt.Sprintf("%d partitions and key hash %s", m.PartitionCount, m.Hash)
}

// GetKeyMap returns the cluster's mapping.
func (d *Definition) GetKeyMap() KeyMap { return KeyMap{d.KeyHash, d.Partitions} }
