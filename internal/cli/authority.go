package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// nextRotationSteps holds the step that follows each.
var nextRotationSteps = map[provision.RotationStep]provision.RotationStep{
	provision.RotationNone: provision.RotationTrust, provision.RotationTrust: provision.RotationSign, provision.RotationSign: provision.RotationFinish,
}

type rotationReport struct {
	// NextStep is empty once the rotation is finished.
	NextStep provision.RotationStep `json:"next_step"`
	// Pending describes the holders that lack the files of the last step, and Bundles has those that this command wrote.
	Pending []string           `json:"pending"`
	Bundles []provision.Bundle `json:"bundles"`
}

type rotation struct {
	command      *cobra.Command
	issuer       *provision.Issuer
	skippedNames []string
}

func newAuthorityCommand() *cobra.Command {
	rotate := &cobra.Command{
		Use:   "rotate [trust|sign|finish]",
		Short: "Replace the cluster's own authority, without a restart",
		Long: `Replace the authority in three steps. After each, copy every bundle's tls
directory to its host.

  trust   creates the next authority, and makes every bundle trust both
  sign    gives every bundle a certificate of the next authority
  finish  makes every bundle trust only that one, and deletes the old key

A step is refused while a process, or a client that the servers have seen, lacks
the files of the step before. Without a step, this shows the next one and what
it waits for. An interrupted step can be repeated.`,
		Example:   "  epochlog authority rotate trust",
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{string(provision.RotationTrust), string(provision.RotationSign), string(provision.RotationFinish)},
	}
	skippedNames := rotate.Flags().StringSlice("skip", nil, "go on without this `name`, which then cannot connect until it gets the new files")
	command := &cobra.Command{Use: "authority", Short: "Replace the certificate authority"}
	command.AddCommand(defineIssuance(rotate, func(issuer *provision.Issuer, arguments []string) error {
		report, err := (&rotation{rotate, issuer, *skippedNames}).takeStep(provision.RotationStep(strings.Join(arguments, "")))
		if err != nil {
			return err
		}
		return printReport(rotate, report, report.writeText)
	}))
	return command
}

// takeStep only reports if step is provision.RotationNone.
func (r *rotation) takeStep(step provision.RotationStep) (report *rotationReport, err error) {
	if !r.issuer.CanSign() {
		return nil, topology.Refuse("the authority is external, so add and remove its roots in each tls/authority.pem yourself")
	}
	lastStep := r.issuer.GetRotationStep()
	report = &rotationReport{NextStep: nextRotationSteps[lastStep], Pending: []string{}, Bundles: []provision.Bundle{}}
	if step != provision.RotationNone && step != lastStep && step != report.NextStep {
		return nil, topology.Refuse("the next step is `epochlog authority rotate %s`, not %s", report.NextStep, step)
	}
	if lastStep != provision.RotationNone && step != lastStep {
		if report.Pending, err = r.listPendingHolders(); err != nil {
			return nil, err
		}
	}
	if step == provision.RotationNone {
		return report, nil
	} else if len(report.Pending) > 0 {
		return nil, topology.Refuse("these lack the files of the step %s: %s. Copy their tls directories, let each client connect once, and repeat "+
			"this command. Revoke the serial of a certificate that is no longer used, or pass --skip NAME", lastStep, strings.Join(report.Pending, "; "))
	}
	report.NextStep = nextRotationSteps[step]
	report.Bundles, err = r.writeBundles(step)
	return report, err
}

func (r *rotation) writeBundles(step provision.RotationStep) ([]provision.Bundle, error) {
	directories, err := listCurrentBundles(r.command, r.issuer)
	switch {
	case err != nil:
	case step == provision.RotationTrust:
		err = r.issuer.CreateNextAuthority()
	case step == provision.RotationSign:
		err = r.issuer.UseNextAuthority()
	default:
		return r.issuer.RetireAuthority(directories)
	}
	if err != nil {
		return nil, err
	}
	return renewBundles(r.command, r.issuer, directories, nil)
}

// listPendingHolders connects with a certificate of the next authority, so each process that answers trusts it.
func (r *rotation) listPendingHolders() ([]string, error) {
	clientContext, err := loadContext(r.command)
	if err != nil {
		return nil, err
	}
	credentials, err := r.issuer.IssueNextCredentials(newTemporaryRequest())
	if err != nil {
		return nil, err
	}
	// The caller's own certificate is shown to the servers first, or it would be pending itself.
	if own, err := admin.NewClient(clientContext); err == nil {
		_, _ = own.GetStatus(r.command.Context())
		own.Close()
	}
	client := admin.NewClientWithCredentials(clientContext, credentials)
	defer client.Close()
	status, err := client.GetStatus(r.command.Context())
	if err != nil {
		return []string{"every process (" + err.Error() + ")"}, nil // None may trust the next authority yet.
	}
	use, pending := client.ListCertificatesInUse(r.command.Context(), status), []string{}
	for name, failure := range use.Failures {
		if !slices.Contains(r.skippedNames, name) {
			pending = append(pending, fmt.Sprintf("%s (%s)", name, failure))
		}
	}
	for _, seen := range use.Certificates {
		if !r.issuer.HasTakenStep(seen.Identity) && !slices.Contains(r.skippedNames, seen.Name) {
			pending = append(pending, fmt.Sprintf("%s on %s (serial %s)", seen.Name, seen.Host, seen.Serial))
		}
	}
	slices.Sort(pending)
	return pending, nil
}

func (r *rotationReport) writeText(output io.Writer) {
	if len(r.Bundles) > 0 {
		writeBundleTable(output, r.Bundles)
		fmt.Fprintln(output, "\nCopy the tls directory of each of these bundles to its host.")
	}
	if len(r.Pending) > 0 {
		fmt.Fprintf(output, "These lack the files of the last step:\n  %s\n", strings.Join(r.Pending, "\n  "))
	}
	command := "epochlog authority rotate " + string(r.NextStep)
	if r.NextStep == provision.RotationNone {
		command = ""
	}
	fmt.Fprintln(output, "Next step:", cmp.Or(command, "none; a process refuses the old authority once it has these files"))
}
