package credentials

import (
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// getIssueTime returns Unix nanoseconds, or 0 for a certificate that predates revocation. The subject's serial number
// holds the time, because NotBefore is always 1970.
func getIssueTime(certificate *x509.Certificate) int64 {
	issueTime, _ := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64)
	return issueTime
}

// logIssues lets NewRevocation tell a credential whose file has been handed over from a misspelled name.
func logIssues(cluster *config.Cluster, templates map[string]*x509.Certificate) error {
	var lines []byte
	for _, template := range templates {
		lines = fmt.Appendf(lines, "%s %d\n", template.Subject.CommonName, getIssueTime(template))
	}
	return appendLines(getPath(cluster, issueLogFile), lines, 0o600)
}

func findLoggedIssueTime(cluster *config.Cluster, name string) (latest int64, isLogged bool) {
	data, _ := readTextFile(getPath(cluster, issueLogFile)) // Only the machine that issues has the log.
	for line := range strings.Lines(string(data)) {
		if text, isMatch := strings.CutPrefix(line, name+" "); isMatch {
			issueTime, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
			latest, isLogged = max(latest, issueTime), true
		}
	}
	return latest, isLogged
}
