package credentials

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A revocation spreads between processes, and to clients. Invariants:
//
//   - The key of one node revokes nothing, and neither does that of one server at a client. The receiver needs the signature of an
//     operator whom it accepts, or the same revocation from a second sender. Only nodes trust members without either.
//   - A receiver never takes a revocation that its sender has applied after the receiver had revoked the author.
//   - Only a list that is not empty replaces unreadable revocations, since a process stores none until it has one. A process that lacks
//     its own therefore sends no list.

// ErrLostRevocations refuses a client or an operator who may be revoked.
var ErrLostRevocations = errors.New("the process cannot read its stored revocations, and waits for those of another process")

// SignRevocation returns revocation with the signature of the credential's key. Salvor issues only Ed25519 keys, and another signs nothing.
func (c *Credential) SignRevocation(revocation wire.Revocation) wire.Revocation {
	if key, isEd25519 := c.GetPolicy().certificate.PrivateKey.(ed25519.PrivateKey); isEd25519 {
		revocation.Signature = base64.StdEncoding.EncodeToString(ed25519.Sign(key, encodeSignedContent(revocation)))
	}
	return revocation
}

func encodeSignedContent(revocation wire.Revocation) []byte {
	return fmt.Appendf(nil, "salvor revocation %q %d", revocation.Subject, revocation.IssuedThrough)
}

// EncodeAuthor returns the wire.Revocation.Author for certificate.
func EncodeAuthor(certificate *x509.Certificate) string {
	return base64.StdEncoding.EncodeToString(certificate.Raw)
}

// parseAuthor returns nil unless revocation has an Author.
func parseAuthor(revocation wire.Revocation) *x509.Certificate {
	encoded, _ := base64.StdEncoding.DecodeString(revocation.Author)
	author, _ := x509.ParseCertificate(encoded)
	return author
}

// hasValidSignature reports whether an operator whom the Policy accepts has signed revocation.
func (p *Policy) hasValidSignature(revocation wire.Revocation) bool {
	author := parseAuthor(revocation)
	if author == nil || getIdentity(author).Role != RoleOperator || p.isRevoked(author) {
		return false
	}
	_, err := author.Verify(x509.VerifyOptions{Roots: p.authorityPool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	key, isEd25519 := author.PublicKey.(ed25519.PublicKey)
	signature, _ := base64.StdEncoding.DecodeString(revocation.Signature)
	return err == nil && isEd25519 && ed25519.Verify(key, encodeSignedContent(revocation), signature)
}

// wasRefusedAt reports whether earlier refused the certificate author at appliedAt. The result is false for a nil author.
func wasRefusedAt(author *x509.Certificate, appliedAt int64, earlier wire.Revocation) bool {
	return author != nil && earlier.Subject == author.Subject.CommonName && getIssueTime(author) <= earlier.IssuedThrough &&
		cmp.Or(earlier.AppliedAt, earlier.IssuedThrough) <= appliedAt
}

// isAuthoredAfterRevocation reports whether the Policy already refused the author when the sender of relayed applied revocation. What the
// Policy has itself taken from a revoked author does not count, or that author could make it ignore a valid operator for good.
func (p *Policy) isAuthoredAfterRevocation(revocation wire.Revocation, relayed []wire.Revocation) bool {
	author := parseAuthor(revocation)
	return slices.ContainsFunc(p.applied, func(known wire.Revocation) bool {
		if !wasRefusedAt(author, revocation.AppliedAt, known) {
			return false
		}
		knownAuthor := parseAuthor(known)
		return !slices.ContainsFunc(relayed, func(other wire.Revocation) bool { return wasRefusedAt(knownAuthor, known.AppliedAt, other) })
	})
}

// stampRevocation sets AppliedAt, in the order of application also if the clock steps back. It stays 0 without an Author.
func (p *Policy) stampRevocation(revocation wire.Revocation) wire.Revocation {
	if revocation.AppliedAt = 0; revocation.Author != "" {
		revocation.AppliedAt = time.Now().UnixNano()
		for _, known := range p.applied {
			revocation.AppliedAt = max(revocation.AppliedAt, known.AppliedAt+1)
		}
	}
	return revocation
}

// ApplyOperatorRevocation applies a revocation that an accepted operator has sent.
func (c *Credential) ApplyOperatorRevocation(revocation wire.Revocation) {
	c.updatePolicy(func(next *Policy) bool { return next.addRevocation(next.stampRevocation(revocation)) })
}

// ApplyRelayedRevocations takes all the revocations of the process sender, as far as the invariants above permit.
func (c *Credential) ApplyRelayedRevocations(sender Identity, relayed []wire.Revocation) {
	relayed = slices.SortedStableFunc(slices.Values(relayed), func(a, b wire.Revocation) int { return cmp.Compare(a.AppliedAt, b.AppliedAt) })
	isTrusted := c.Role == RoleNode && sender.Role == RoleMeta
	c.updatePolicy(func(next *Policy) (hasChanged bool) {
		c.hasMetPeer.Store(true)
		delete(c.unproven, sender.Name)
		var unproven []wire.Revocation
		for _, revocation := range relayed {
			switch {
			case next.HasRevocation(revocation) || next.isAuthoredAfterRevocation(revocation, relayed):
			case isTrusted || next.hasValidSignature(revocation) || c.hasSecondSender(revocation):
				hasChanged = next.addRevocation(next.stampRevocation(revocation)) || hasChanged
			default:
				unproven = append(unproven, revocation)
			}
		}
		if len(unproven) > 0 {
			c.unproven[sender.Name] = unproven
		} else if next.lacksRevocations && len(relayed) > 0 {
			next.lacksRevocations, hasChanged = false, true
		}
		return hasChanged
	})
}

func (c *Credential) hasSecondSender(revocation wire.Revocation) bool {
	for _, others := range c.unproven {
		if slices.ContainsFunc(others, func(other wire.Revocation) bool {
			return other.Subject == revocation.Subject && other.IssuedThrough >= revocation.IssuedThrough
		}) {
			return true
		}
	}
	return false
}

// HasMetPeer reports whether another process has supplied its revocations since the credential was loaded.
func (c *Credential) HasMetPeer() bool { return c.hasMetPeer.Load() }

// HasUnprovenRevocations reports whether a relayed revocation awaits a second sender.
func (c *Credential) HasUnprovenRevocations() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, revocations := range c.unproven {
		if slices.ContainsFunc(revocations, func(revocation wire.Revocation) bool { return !c.GetPolicy().HasRevocation(revocation) }) {
			return true
		}
	}
	return false
}

// NoteLostRevocations makes a process refuse all but other processes, until ApplyRelayedRevocations has taken all those of one.
func (c *Credential) NoteLostRevocations() {
	c.updatePolicy(func(next *Policy) bool {
		next.lacksRevocations = true
		return true
	})
}

// RestoreRevocations ends NoteLostRevocations with the content of a file that is readable again.
func (c *Credential) RestoreRevocations(revocations []wire.Revocation) {
	c.AddRevocations(revocations...)
	c.updatePolicy(func(next *Policy) bool {
		next.lacksRevocations = false
		return true
	})
}

// CheckRevocations returns an error while the process lacks its stored revocations.
func (p *Policy) CheckRevocations() error {
	if p.lacksRevocations {
		return ErrLostRevocations
	}
	return nil
}
