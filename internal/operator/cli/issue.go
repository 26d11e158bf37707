package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

var issuedRoles = []credentials.Role{
	credentials.RoleOperator, credentials.RoleReader, credentials.RoleClient, credentials.RoleNode, credentials.RoleMeta,
}

func newIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue (ROLE NAME... | password NAME | authority)",
		Short: "Issue credentials for further operators, clients or processes",
		Long: `Write NAME.pem to the cluster's credentials directory, which must hold ca.key. Whatever uses a file reloads it
within seconds.

ROLE is operator, reader (diagnosis and metrics; no change and no quarantine), client (the Go client), node or meta.
A node or member must be in the cluster file. An approval is recorded under the operator's NAME.

'issue password' writes NAME.password, and appends its digest to passwords.sha256, which the nodes need.

--prefix and --read-only limit a client or a password. A node of an earlier release refuses such a credential.

'issue authority' creates the credentials directory again, as 'init' does. Move the old directory away first.
'salvor authority' replaces the authority without an interruption.`,
		Example: "  salvor issue operator ada --valid-for 2160h\n  salvor issue node n3 n4\n  salvor issue password tracking --prefix parcel: --read-only",
		Args:    cobra.MinimumNArgs(1),
	}
	addClusterFlag(command)
	validity := addParsedFlag(command, "valid-for",
		"the credentials expire after `DURATION`, and no later than the authority (default 10 years)", parseDuration)
	replacesFiles := command.Flags().Bool("replace", false, "overwrite NAME.pem; the old certificate works until 'revoke NAME --keep-current'")
	prefixes := command.Flags().StringArray("prefix", nil, "permit only the keys that begin with `PREFIX`; repeat it for several")
	isReadOnly := command.Flags().Bool("read-only", false, "permit no write")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		createsPassword := len(arguments) == 2 && arguments[0] == "password" && validity.value == nil && !*replacesFiles
		createsAuthority := slices.Equal(arguments, []string{"authority"}) && validity.value == nil && !*replacesFiles
		role := credentials.Role(arguments[0])
		if !createsAuthority && !createsPassword && (!slices.Contains(issuedRoles, role) || len(arguments) == 1) {
			return newUsageError("expected a role in %s with at least one NAME, or without --valid-for and --replace password NAME or authority; found %q", issuedRoles, arguments)
		}
		if validity.getOrDefault(credentials.DefaultValidity) == 0 {
			return newUsageError("--valid-for is 0, expected a positive duration")
		}
		limits, err := credentials.EncodeLimits(*prefixes, *isReadOnly)
		if err != nil {
			return newUsageError("--prefix: %v", err)
		} else if limits != "" && !createsPassword && role != credentials.RoleClient {
			return newUsageError("--prefix and --read-only limit only a client or a password; found %q", arguments[0])
		}
		cluster, err := loadCluster(command)
		if err != nil {
			return err
		}
		if cluster.Credentials == "" {
			return errNoCredentials
		}
		if createsPassword {
			return issuePassword(command, cluster, arguments[1], limits)
		}
		issueFiles := credentials.Issue
		if *replacesFiles {
			issueFiles = credentials.Renew
		}
		var identities []credentials.Identity
		var files []string
		for _, name := range arguments[1:] {
			identities = append(identities, credentials.Identity{Role: role, Name: name, Limits: limits})
			files = append(files, credentials.GetFile(cluster, name))
		}
		var firstFile string // The empty path selects operator.pem.
		if createsAuthority {
			files, err = []string{cluster.GetCredentialsDirectory()}, credentials.Create(cluster)
		} else {
			firstFile, err = files[0], issueFiles(cluster, validity.getOrDefault(credentials.DefaultValidity), identities...)
		}
		if err != nil {
			return err
		}
		issued, err := credentials.Load(cluster, firstFile, issuedRoles...)
		if err != nil {
			return err
		}
		expiry := issued.GetExpiryTime().UTC()
		return printResult(command, map[string]any{"files": files, "expires": expiry}, func(output io.Writer) {
			fmt.Fprintf(output, "Wrote %s.\nValid until %s.\n", formatList(files, maxListedNames), expiry.Format(time.RFC3339))
		})
	}
	return command
}

func issuePassword(command *cobra.Command, cluster *config.Cluster, name, limits string) error {
	path, err := credentials.IssuePassword(cluster, name, limits)
	if err != nil {
		return err
	}
	return printResult(command, map[string]any{"files": []string{path}}, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %s.\nCopy %s to every node.\n", path, credentials.PasswordDigestsFile)
	})
}
