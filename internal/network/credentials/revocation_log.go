package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// IsPasswordRevocation reports whether revocation refuses a RESP password, and not certificates.
func IsPasswordRevocation(revocation wire.Revocation) bool {
	return strings.HasPrefix(revocation.Subject, passwordSubjectPrefix)
}

// LogRevocation makes the clients and commands that use the cluster's credentials directory refuse the certificates of revocation.
// The log also outlasts the processes' disks, so it has the passwords too.
func LogRevocation(cluster *config.Cluster, revocation wire.Revocation) error {
	return appendLines(getPath(cluster, RevocationLogFile), fmt.Appendf(nil, "%s %d\n", revocation.Subject, revocation.IssuedThrough), 0o644)
}

// ReadRevocationLog returns nothing for a missing file, and skips a line that a copy has cut short.
func ReadRevocationLog(cluster *config.Cluster) (revocations []wire.Revocation, err error) {
	data, err := readTextFile(getPath(cluster, RevocationLogFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the revoked certificates: %w", err)
	}
	for line := range strings.Lines(string(data)) {
		var revocation wire.Revocation
		if _, err := fmt.Sscan(line, &revocation.Subject, &revocation.IssuedThrough); err == nil {
			revocations = append(revocations, revocation)
		}
	}
	return revocations, nil
}

// applyRevocationLog does nothing for a process, which has stored revocations of its own.
func (c *Credential) applyRevocationLog() error {
	if c.Role.isProcess() {
		return nil
	}
	revocations, err := ReadRevocationLog(c.source.cluster)
	c.AddRevocations(revocations...)
	return err
}

// IsServerRevocation reports whether revocation names a node or a member, whose certificate stock Redis clients keep trusting.
func IsServerRevocation(cluster *config.Cluster, revocation wire.Revocation) bool {
	_, isNode := cluster.FindNode(revocation.Subject)
	_, isMember := cluster.FindMeta(revocation.Subject)
	current, err := readLeaf(GetFile(cluster, revocation.Subject))
	return isNode || isMember || err == nil && getIdentity(current).Role.isProcess()
}
