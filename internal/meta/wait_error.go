package meta

// WaitError is the answer of a leader that cannot complete a request yet. It matches ErrNotLeader, so callers repeat the request.
type WaitError string

func (e WaitError) Error() string { return string(e) }

func (WaitError) Unwrap() error { return ErrNotLeader }
