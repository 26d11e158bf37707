package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// rotationStep is one subcommand of `salvor authority`.
type rotationStep struct {
	name, summary string
	// isReady, if not nil, must hold for every process. requirement describes it.
	isReady     func(report admin.CredentialReport, newest credentials.AuthorityID) bool
	requirement string
	writeFiles  func(*config.Cluster) ([]string, error)
	next        string
}

var rotationSteps = []rotationStep{{
	name: "add", summary: "Step 1: append a new authority to ca.crt",
	writeFiles: func(cluster *config.Cluster) ([]string, error) {
		return []string{credentials.AuthorityFile}, credentials.AddAuthority(cluster)
	},
	next: "Copy it to every process and client, and then run 'salvor authority switch'.",
}, {
	name: "switch", summary: "Step 2: sign every credential in the directory with the new authority",
	isReady: func(report admin.CredentialReport, newest credentials.AuthorityID) bool {
		return slices.Contains(report.Authorities, newest)
	},
	requirement: "trust", writeFiles: credentials.SwitchAuthority,
	next: "Copy each to its holder, issue again those that are kept elsewhere, and then run 'salvor authority retire'.",
}, {
	name: "retire", summary: "Step 3: remove the old authority from ca.crt",
	isReady: func(report admin.CredentialReport, newest credentials.AuthorityID) bool {
		return report.Issuer == newest
	},
	requirement: "present a certificate of",
	writeFiles: func(cluster *config.Cluster) ([]string, error) {
		return []string{credentials.AuthorityFile}, credentials.RetireAuthority(cluster)
	},
	next: "Copy it to every process and client. They then refuse the old certificates.",
}}

func newAuthorityCommand() *cobra.Command {
	command := &cobra.Command{Use: "authority", Short: "Rotate the certificate authority without a restart"}
	command.AddCommand(newOperatorCommand(&cobra.Command{
		Use: "status", Short: "Show the certificate, authorities and revocations that each process uses",
	}, printCredentialReports))
	for _, step := range rotationSteps {
		var ignored []string
		subcommand := newOperatorCommand(&cobra.Command{Use: step.name, Short: step.summary}, func(o operation) error {
			return step.runStep(o, ignored)
		})
		if step.isReady != nil {
			subcommand.Flags().StringSliceVar(&ignored, "ignore", nil, "do not check the processes `NAME,...`, which get their files before they start")
		}
		command.AddCommand(subcommand)
	}
	return command
}

func (s rotationStep) runStep(o operation, ignored []string) error {
	if o.cluster.Credentials == "" {
		return errNoCredentials
	}
	if err := s.checkProcesses(o, ignored); err != nil {
		return err
	}
	files, err := s.writeFiles(o.cluster)
	if err != nil {
		return err
	}
	return printResult(o.Command, map[string]any{"files": append([]string{}, files...)}, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %s.\n%s\n", formatList(files, maxListedNames), s.next)
	})
}

func (s rotationStep) checkProcesses(o operation, ignored []string) error {
	authorities, err := credentials.ReadAuthorityIDs(o.cluster)
	if err != nil || s.isReady == nil {
		return err
	}
	newest := authorities[len(authorities)-1]
	var unready []string
	for _, report := range o.client.ListCredentialReports(o.Context()) {
		if !s.isReady(report, newest) && !slices.Contains(ignored, report.Name) {
			unready = append(unready, report.Name)
		}
	}
	if len(unready) > 0 {
		return fmt.Errorf("not known to %s the new authority %s: %s. Copy their files, wait %v, and see 'salvor authority status'",
			s.requirement, newest, formatList(unready, maxListedNames), 2*credentials.ReloadInterval)
	}
	return nil
}

func printCredentialReports(o operation) error {
	if o.cluster.Credentials == "" {
		return errNoCredentials
	}
	reports := o.client.ListCredentialReports(o.Context())
	return printResult(o.Command, map[string]any{"processes": reports}, func(output io.Writer) {
		table := newTable(output)
		fmt.Fprintln(table, "PROCESS\tISSUER\tTRUSTS\tEXPIRES\tREVOCATIONS\tPROBLEM")
		for _, report := range reports {
			if report.Error != "" {
				fmt.Fprintf(table, "%s\t-\t-\t-\t-\t%s\n", report.Name, report.Error)
				continue
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\n", report.Name, report.Issuer, report.Authorities,
				report.Expires.Format(time.DateOnly), len(report.Revocations), cmp.Or(report.Failure, "-"))
		}
		table.Flush()
	})
}
