package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

const defaultAdmissionWait = 5 * time.Minute

func newMetaAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Admit a running metadata member, or move one, while the cluster runs",
		Long: `Admit a running metadata member, and wait until it has caught up. The cluster file gives its addresses, and its role:
a voter, or a standby if it has "standby: true". For a name that is a member already, this changes the role, or moves the
member to the file's address. No node or client restarts.`,
		Args: cobra.ExactArgs(1),
	}
	newWaitContext := addWaitFlag(command, defaultAdmissionWait)
	return newOperatorCommand(command, func(o operation) error {
		index, exists := o.cluster.FindMeta(o.arguments[0])
		if !exists {
			return newUsageError("the cluster file has no metadata member %q; append it to metas, and start it", o.arguments[0])
		}
		member := o.cluster.Metas[index]
		ctx, cancel := newWaitContext()
		defer cancel()
		for {
			result, err := o.client.AddMember(o.Context(), member)
			if err != nil && err.Error() == meta.ErrNotBootstrapped.Error() {
				return fmt.Errorf("the members at the addresses of this file are empty. If the cluster has data, do NOT bootstrap: %s has founded a group of its own. "+
					"Stop it. Move one member at a time, and replace a sole member by adding another name", member.Name)
			} else if err != nil {
				return err
			}
			var current api.MemberRole
			if index := slices.IndexFunc(result.Members, func(other api.MemberRole) bool { return other.Name == member.Name }); index >= 0 {
				current = result.Members[index]
			}
			if result.IsComplete {
				summary := fmt.Sprintf("%s is a %s at %s", member.Name, api.GetMemberRole(member), member.Address)
				if member.Standby && current.Role == api.MemberVoter {
					summary = fmt.Sprintf("%s is a voter at %s, because another standby is down or behind; repair or remove that one first", member.Name, member.Address)
				}
				return printMemberChange(o, result, summary)
			} else if ctx.Err() != nil {
				return fmt.Errorf("member %s has not caught up yet, and the change continues; check its log%s", member.Name, adviseOnCancellation(member, current))
			}
		}
	})
}

// adviseOnCancellation continues the error of an unfinished addition. A removal would also remove the voter that has the name now.
func adviseOnCancellation(added config.Meta, current api.MemberRole) string {
	switch {
	case current.Role != api.MemberVoter:
		return fmt.Sprintf(", or cancel with `salvor meta remove %s`", added.Name)
	case current.Address != added.Address:
		return fmt.Sprintf(". The process at %s keeps its vote; to cancel the move, put its addresses back into the cluster file, and run `salvor meta add %s`",
			current.Address, added.Name)
	default:
		return ""
	}
}

func newMetaRemoveCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a metadata member while the cluster runs, unless that would lose the quorum",
		Args:  cobra.ExactArgs(1),
	}, func(o operation) error {
		name := o.arguments[0]
		status, err := o.client.GetStatus(o.Context())
		if err != nil {
			return err
		}
		// The command can be repeated for a member of the file. Any other unknown name is a mistake.
		if _, isInFile := o.cluster.FindMeta(name); !isInFile && !slices.ContainsFunc(status.Metas, func(member api.MetaStatus) bool { return member.Name == name }) {
			return newUsageError("neither the metadata service nor the cluster file has a member %q", name)
		}
		result, err := o.client.RemoveMember(o.Context(), name)
		if err != nil {
			return err
		}
		return printMemberChange(o, result, name+" is no member; stop it, and delete it from the cluster file")
	})
}

func printMemberChange(o operation, result *api.MemberChange, summary string) error {
	return printResult(o.Command, result, func(output io.Writer) {
		namesByRole := map[string][]string{}
		for _, member := range result.Members {
			namesByRole[member.Role] = append(namesByRole[member.Role], member.Name)
		}
		voters := namesByRole[api.MemberVoter]
		fmt.Fprintf(output, "%s.\nVoters: %s; the quorum is %d.\n", summary, formatList(voters, maxListedNames), len(voters)/2+1)
		if standbys := namesByRole[api.MemberStandby]; len(standbys) > 0 {
			fmt.Fprintf(output, "Standbys: %s.\n", formatList(standbys, maxListedNames))
		}
		if len(voters)%2 == 0 {
			fmt.Fprintf(output, "%d voters tolerate no more failures than %d; add or remove one.\n", len(voters), len(voters)-1)
		}
	})
}

func newAddMetaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-meta NAME",
		Short: "Add a metadata member with free ports to the cluster file, and start it; 'meta add' then admits it",
		Long: `Add a metadata member with free ports to the cluster file, and start it. 'salvor meta add NAME' then admits it.
A stopped member of the file gets new ports instead, which rehearses a move.`,
		Args: cobra.ExactArgs(1),
	}
	isStandby := command.Flags().Bool("standby", false, "make it a standby, which replaces a voter that is down for replace_after")
	zone := command.Flags().String("zone", "", "the member's `ZONE` (default none)")
	command.RunE = func(command *cobra.Command, names []string) error {
		return runOnTargets(command, nil, "Started", func(cluster *local.Cluster, result *localResult) error {
			result.Targets = names
			return cluster.AddMeta(names[0], *zone, *isStandby)
		})
	}
	return command
}
