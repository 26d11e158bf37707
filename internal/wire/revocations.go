package wire

//msgp:vartuple Revocation Revocations

// Revocation refuses the certificates of one name, or one RESP password.
type Revocation struct {
	// Subject is the name in the certificates, or "sha256:" and the hexadecimal digest of the password.
	Subject string `json:"subject"`
	// IssuedThrough is the latest issue time of a refused certificate, in Unix nanoseconds.
	IssuedThrough int64 `json:"issued_through"`
}

// Revocations lists all that its sender knows. A node and a member send it to each other when they connect and after
// each change, unless it is empty.
type Revocations struct {
	Revocations []Revocation
}
