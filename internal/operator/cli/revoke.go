package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var errNoCredentials = errors.New("the cluster file has no credentials field")

const rotationAdvice = `Redis libraries cannot learn of this, and would send their password to whoever has that key. If it may have leaked:
  1. Copy %s to the credentials directory of every operator and Go client.
  2. Rotate the authority: salvor authority add, then switch, then retire. Load the last ca.crt into every Redis client.
  3. Replace their passwords: salvor issue password NAME, and salvor revoke for the earlier one.
`

// revokeResult is the JSON of `salvor revoke`.
type revokeResult struct {
	Revoked     wire.Revocation `json:"revoked"`
	StoredCount int             `json:"stored_count"`
	// Unconfirmed lists the processes that have not said that they stored it.
	Unconfirmed []admin.CredentialReport `json:"unconfirmed"`
	// NeedsRotation is set for a node or a member, whose certificate stock Redis clients trust until the authority is rotated.
	NeedsRotation bool `json:"needs_rotation"`
}

func newRevokeCommand() *cobra.Command {
	var keepsCurrent bool
	command := newOperatorCommand(&cobra.Command{
		Use:   "revoke NAME",
		Short: "Refuse a certificate or a RESP password everywhere, on open connections too",
		Long: `Refuse every certificate that has been issued to NAME so far, or one RESP password. This cannot be undone, but a
certificate that is issued later works. It needs no metadata quorum.

NAME is the name in a certificate, a file such as client.password in the credentials directory, or sha256: and a line
of passwords.sha256. A process that is down learns of the revocation when it connects again.`,
		Example: "  salvor revoke ada\n  salvor revoke operator --keep-current\n  salvor revoke client.password",
		Args:    cobra.ExactArgs(1),
	}, func(o operation) error { return revokeCredential(o, keepsCurrent) })
	command.Flags().BoolVar(&keepsCurrent, "keep-current", false, "refuse only the certificates that NAME.pem has replaced")
	return command
}

func revokeCredential(o operation, keepsCurrent bool) error {
	if o.cluster.Credentials == "" {
		return errNoCredentials
	}
	revocation, err := credentials.NewRevocation(o.cluster, o.arguments[0], keepsCurrent)
	if err != nil {
		return err
	}
	if o.client.IsRefusedBy(revocation) {
		return fmt.Errorf("this command itself uses that certificate. Select another with --%s, or run "+
			"'salvor issue operator %s --replace' and then pass --keep-current", credentialFlag, revocation.Subject)
	}
	reports := o.client.Revoke(o.Context(), revocation)
	result := revokeResult{Revoked: revocation}
	result.Unconfirmed = slices.DeleteFunc(slices.Clone(reports), func(report admin.CredentialReport) bool { return report.Error == "" })
	if result.StoredCount = len(reports) - len(result.Unconfirmed); result.StoredCount == 0 {
		printRows(o.ErrOrStderr(), reports, maxListedRows, formatReportError)
		return fmt.Errorf("no process has confirmed the revocation; %s", formatReportError(reports[0]))
	}
	result.NeedsRotation = !credentials.IsPasswordRevocation(revocation) && credentials.IsServerRevocation(o.client.GetCluster(), revocation)
	if err := credentials.LogRevocation(o.cluster, revocation); err != nil {
		fmt.Fprintf(o.ErrOrStderr(), "warning: only the processes have the revocation, so a restore would undo it: %v\n", err)
	}
	return printResult(o.Command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Revoked %s on %d of %d processes.\n", credentials.DescribeRevocation(revocation), result.StoredCount, len(reports))
		if len(result.Unconfirmed) > 0 {
			fmt.Fprintln(output, "The others apply it when they connect to one of those:")
			printRows(output, result.Unconfirmed, maxListedRows, formatReportError)
		}
		if result.NeedsRotation {
			fmt.Fprintf(output, rotationAdvice, credentials.RevocationLogFile)
		}
	})
}

// sendLoggedRevocations repeats the revocations of the credentials directory, which processes with new disks lack.
func sendLoggedRevocations(o operation) error {
	if o.cluster.Credentials == "" {
		return nil
	}
	revocations, err := credentials.ReadRevocationLog(o.cluster)
	if err != nil || len(revocations) == 0 {
		return err
	} else if slices.ContainsFunc(revocations, o.client.IsRefusedBy) {
		return fmt.Errorf("%s revokes this command's certificate. Repeat it with another --%s", credentials.RevocationLogFile, credentialFlag)
	}
	return o.client.RepeatRevocations(o.Context(), revocations)
}

func formatReportError(report admin.CredentialReport) string {
	return report.Name + ": " + report.Error
}
