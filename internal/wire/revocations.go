package wire

//msgp:vartuple Revocation Revocations

// Revocation refuses the certificates of one name, or one RESP password.
type Revocation struct {
	// Subject is the name in the certificates, or "sha256:" and the hexadecimal digest of the password.
	Subject string `json:"subject"`
	// IssuedThrough is the latest issue time of a refused certificate, in Unix nanoseconds.
	IssuedThrough int64 `json:"issued_through"`
	// Author is the operator's certificate, and Signature that of its key over the fields above, both in base64.
	Author    string `json:"author,omitempty"`
	Signature string `json:"signature,omitempty"`
	// AppliedAt is when the holder of this copy applied it, in Unix nanoseconds. It is 0 without an Author.
	AppliedAt int64 `json:"applied_at,omitempty"`
}

// Revocations lists all that its sender knows. A node and a member send it to each other when they connect and after
// each change, unless it is empty.
type Revocations struct {
	Revocations []Revocation
}
