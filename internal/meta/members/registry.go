// Package members tracks the programs and the health of the metadata service's members, and the expiry of certificates.
package members

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Registry is what one member has learned of the other members' connections, and of certificates.
type Registry struct {

	// memberSoftware holds the program of each member that this one has connected to.
	memberSoftware map[string]model.Software
	memberContacts map[string]Contact
	// certificateExpiries holds, by name, that of each process that has connected to this member.
	certificateExpiries, clientExpiries map[string]time.Time
	// startReports holds when each node last said that it is starting.
	startReports map[string]time.Duration
}

func NewRegistry() *Registry {
	return &Registry{
		memberSoftware: map[string]model.Software{}, memberContacts: map[string]Contact{}, certificateExpiries: map[string]time.Time{},
		startReports: map[string]time.Duration{},
	}
}

func (r *Registry) GetClientExpiries() map[string]time.Time { return r.clientExpiries }
func (r *Registry) GetMemberContacts() map[string]Contact   { return r.memberContacts }

// Contact tells, on the driver's clock, when a member last answered the leader, and last held every committed entry.
type Contact struct {
	HeardAt, CurrentAt time.Duration
	// IsBeingReplaced is set while a new disk succeeds the member's former one, and both may count toward the quorum.
	IsBeingReplaced bool
	// returnedAt is when the member last answered after a silence.
	returnedAt time.Duration
}

// SetCertificateExpiry records when the certificate that the named process last presented expires.
func (r *Registry) SetCertificateExpiry(name string, expiry time.Time) {
	r.certificateExpiries[name] = expiry
}

// ListValidCertificates returns the processes whose last presented certificate has not expired at now.
func (r *Registry) ListValidCertificates(now time.Time) (names []string) {
	for name, expiry := range r.certificateExpiries {
		if expiry.After(now) {
			names = append(names, name)
		}
	}
	return names
}

// SetClientExpiries records, by name, when the certificates of the connected Go clients expire.
func (r *Registry) SetClientExpiries(expiries map[string]time.Time) { r.clientExpiries = expiries }

// SetMemberContact records the last contact with the named member, which may be this one.
func (r *Registry) SetMemberContact(name string, contact Contact) {
	previous := r.memberContacts[name]
	if contact.returnedAt = previous.returnedAt; contact.HeardAt-previous.HeardAt > memberLagTimeout/2 {
		contact.returnedAt = contact.HeardAt
	}
	r.memberContacts[name] = contact
}

// SetMemberSoftware records the program that the named metadata member was last seen to run.
func (r *Registry) SetMemberSoftware(name string, software model.Software) {
	r.memberSoftware[name] = software
}

// GetCommonMemberVersion returns the highest version that every member with a known program supports.
func (r *Registry) GetCommonMemberVersion() model.ClusterVersion {
	version := model.MaxClusterVersion
	for _, software := range r.memberSoftware {
		version = min(version, software.Max)
	}
	return version
}

// NoteStartReport records that the named node says, at now, that it is still reading its data directory.
func (r *Registry) NoteStartReport(name string, now time.Duration) { r.startReports[name] = now }
