package model

import (
	"cmp"
	"fmt"
)

//msgp:vartuple ServiceEpoch

// ServiceEpoch identifies the metadata service that a bootstrap, an upgrade to LineageVersion or a rebuild has started.
// It is zero before LineageVersion.
type ServiceEpoch struct {
	Number uint32
	// TieBreaker is random. It orders two rebuilds that heard disjoint nodes.
	TieBreaker uint32
}

// NewServiceEpoch returns an epoch above highestHeard. random supplies the tie-breaker.
func NewServiceEpoch(highestHeard ServiceEpoch, random uint64) ServiceEpoch {
	return ServiceEpoch{Number: highestHeard.Number + 1, TieBreaker: uint32(random ^ random>>32)}
}

// Compare returns -1, 0 or 1 if e is lower than, equal to or higher than other.
func (e ServiceEpoch) Compare(other ServiceEpoch) int {
	return cmp.Or(cmp.Compare(e.Number, other.Number), cmp.Compare(e.TieBreaker, other.TieBreaker))
}

// IsAfter reports whether e is higher than other.
func (e ServiceEpoch) IsAfter(other ServiceEpoch) bool { return e.Compare(other) > 0 }

// IsZero reports whether e precedes LineageVersion.
func (e ServiceEpoch) IsZero() bool { return e == ServiceEpoch{} }

// String returns the number and the tie-breaker, such as 2-09af13c4.
func (e ServiceEpoch) String() string { return fmt.Sprintf("%d-%08x", e.Number, e.TieBreaker) }
