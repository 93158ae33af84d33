package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newAccessCommand() *cobra.Command {
	command := &cobra.Command{Use: "access", Short: "Grant, revoke and list the rights of certificates on logs"}
	command.AddCommand(newAccessGrantCommand(), newAccessRevokeCommand(), newAccessListCommand())
	return command
}

func newAccessGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant CERTIFICATE_NAME... --log PATTERN --rights RIGHTS",
		Short: "Give certificates rights on the logs that match a pattern",
		Long: `Add rights to every certificate that is issued to a name, on the logs that match
the pattern now or later. A name that has never had a grant reaches only
'default'; after its first, it reaches only what it was granted.
A grant cannot exceed the certificate's role. Admins reach every log.`,
		Example: "  epochlog access grant lab-service --log 'lab-*' --rights read,append",
	}
	return addGrantFlags(command, topology.KindGrantAccess, "", "")
}

func newAccessRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke CERTIFICATE_NAME...",
		Short: "Take rights on logs from certificates, and end their streams",
		Long: `Remove rights from the grants whose pattern --log includes; without flags, remove
all. It is refused if a wider grant would keep the right. Revoking the last
grant does not give 'default' back.`,
		Example: "  epochlog access revoke lab-service --log 'lab-*' --rights append",
	}
	return addGrantFlags(command, topology.KindRevokeAccess, "*", topology.AllRights.String())
}

// addGrantFlags makes command submit a change of kind. A flag without a default is required.
func addGrantFlags(command *cobra.Command, kind topology.Kind, defaultPattern, defaultRights string) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	pattern := command.Flags().String(logFlag, defaultPattern, "name of a log, or a `pattern` such as 'lab-*'")
	rights := command.Flags().String("rights", defaultRights, "comma-separated `list` of read, append, trim and fence")
	flags := addChangeFlags(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, names []string) error {
		if *pattern == "" || *rights == "" {
			return newUsageError("--log and --rights each need a value, as in --log 'lab-*' --rights read,append")
		}
		grant, change := topology.Grant{Pattern: *pattern}, topology.Change{Kind: kind}
		if err := grant.Rights.UnmarshalText([]byte(*rights)); err != nil {
			return newUsageError("--rights: %w", err)
		}
		for _, grant.Name = range names {
			if err := grant.Validate(); err != nil {
				return withExitStatus(exitUsage, err)
			}
			change.Grants = append(change.Grants, grant)
		}
		if err := checkGrantedRoles(command, client, change); err != nil {
			return withExitStatus(exitRefused, err)
		}
		return flags.runChange(command, client, change, nil)
	})
	return command
}

// checkGrantedRoles refuses a change that would have no effect on the known certificates of a name: those in the cluster
// directory, if the context has one, and those that the servers have seen. The servers apply the role to each request.
func checkGrantedRoles(command *cobra.Command, client *admin.Client, change topology.Change) error {
	rolesByName := client.FindRolesInUse(command.Context())
	issuer, issuerErr := openIssuer(command)
	for _, grant := range change.Grants {
		roles := rolesByName[grant.Name]
		if issuerErr == nil {
			for _, bundle := range issuer.ListBundlesNamed(grant.Name) {
				roles = append(roles, bundle.Role)
			}
		}
		var roleRights topology.Rights
		for _, role := range roles {
			if role != pki.RoleAdmin {
				roleRights |= access.GetRoleRights(role)
			}
		}
		switch excess := grant.Rights &^ roleRights; {
		case len(roles) == 0 && issuerErr == nil:
			printProgress(command, "Warning: `epochlog cert list` has no bundle named %s; check the spelling.", grant.Name)
		case len(roles) == 0:
		case roleRights == 0:
			return fmt.Errorf("%s has role admin, which reaches every log; to end that, run `epochlog cert revoke %[1]s`", grant.Name)
		case slices.Contains(roles, pki.RoleAdmin):
			printProgress(command, "Warning: another certificate named %s has role admin, and reaches every log whatever its grants.", grant.Name)
		case excess != 0 && change.Kind == topology.KindGrantAccess && issuerErr == nil: // Otherwise a writer's may be unseen.
			return fmt.Errorf("%s has role %s, and a grant cannot exceed that: %s needs role writer", grant.Name, roles[0], excess)
		case excess == grant.Rights && change.Kind == topology.KindRevokeAccess && !slices.Contains(roles, pki.RoleReader):
			return fmt.Errorf("%s has role %s, which has no right %s; to limit the logs that it sees, grant it read on those", grant.Name, roles[0], excess)
		}
	}
	return nil
}

func newAccessListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [CERTIFICATE_NAME]",
		Short: "List the grants",
		Long:  "A reader or writer that is not listed has never had a grant, and reaches only 'default'.",
		Args:  cobra.MaximumNArgs(1),
	}
	addJSONFlag(command)
	logName := command.Flags().String(logFlag, "", "only the grants that cover the log with this `name`, or that have this pattern")
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, names []string) error {
		list, isCurrent, err := client.ListGrants(command.Context())
		if err != nil {
			return err
		}
		if !isCurrent {
			printProgress(command, "Warning: no witness majority confirmed that epoch %d is the newest.", list.Epoch)
		}
		isOtherName := func(name string) bool { return len(names) > 0 && name != names[0] }
		list.WithoutAccess = slices.DeleteFunc(list.WithoutAccess, func(name string) bool { return isOtherName(name) || *logName != "" })
		list.Grants = slices.DeleteFunc(list.Grants, func(grant topology.Grant) bool {
			coversLog := *logName == "" || *logName == grant.Pattern || topology.MatchLogPattern(grant.Pattern, *logName)
			return isOtherName(grant.Name) || !coversLog
		})
		return printReport(command, list, func(output io.Writer) {
			rows := [][]string{{"CERTIFICATE", "LOGS", "RIGHTS"}}
			for _, grant := range list.Grants {
				rows = append(rows, []string{grant.Name, grant.Pattern, grant.Rights.String()})
			}
			for _, name := range list.WithoutAccess {
				rows = append(rows, []string{name, "-", "none"})
			}
			writeTable(output, rows)
			if len(list.WithoutAccess) > 0 {
				printProgress(command, "Note: %s.", admin.AdminGrantNote)
			}
		})
	})
	return command
}
