package cli

import (
	"cmp"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// checkExitStatuses follows the convention of Nagios plugins.
var checkExitStatuses = map[admin.Severity]int{
	admin.SeverityOK: 0, admin.SeverityWarning: 1, admin.SeverityCritical: 2, admin.SeverityUnknown: 3,
}

func newCheckCommand() *cobra.Command {
	var maxLag units.Duration
	certificateWarning := units.Duration(admin.DefaultCertificateWarning)
	command := &cobra.Command{
		Use:   "check",
		Short: "Grade the cluster's health, with the exit statuses of a monitoring plugin",
		Long: `Report what 'status' finds, and the risks that have done no harm yet: witness
placement, expiring certificates, filling disks and an outdated context file.
It covers every log, unless --log or EPOCHLOG_LOG selects some.

With --assume-lost, it says instead what would become of each log if that site were
lost now: OK if all would continue, a warning if one would need an operator or lose
records, and critical if one could take no writes.

Exit status: 0 OK, 1 warning, 2 critical, 3 unknown (no process answered).`,
		Args: cobra.NoArgs,
	}
	timeout := addReplyTimeoutFlag(command)
	command.Flags().Var(&maxLag, "max-lag", "warn of an async standby that lags by more than this; 0 never warns")
	command.Flags().Var(&certificateWarning, "certificate-warning", "warn of a certificate that expires within this time")
	lostSite := command.Flags().String("assume-lost", "", "predict what the loss of this `site` would do to each log")
	var backups backupChecker
	backups.addFlags(command.Flags())
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *timeout <= 0 || backups.timeout <= 0 {
			return newUsageError("--timeout and --backup-timeout must be positive")
		}
		if command.Flags().Changed("assume-lost") {
			return runSiteLossCheck(command, time.Duration(*timeout), *lostSite)
		}
		options := admin.CheckOptions{MaxLag: time.Duration(maxLag), CertificateWarning: time.Duration(certificateWarning)}
		options.CheckBackups = func(view *topology.View, reviewed *wire.BackupStatus) []admin.Finding {
			return backups.listFindings(command, view, reviewed)
		}
		report, err := checkCluster(command, time.Duration(*timeout), options)
		if err != nil {
			report = admin.CheckReport{Severity: admin.SeverityUnknown, Summary: err.Error(), Findings: []admin.Finding{}}
		}
		err = printReport(command, report, func(output io.Writer) { writeCheckReport(output, report) })
		if err != nil || report.Severity == admin.SeverityOK {
			return err
		}
		return withExitStatus(checkExitStatuses[report.Severity], errReported)
	}
	return command
}

// writeCheckReport puts the worst finding on the first line, which is all that
// some monitoring systems show.
func writeCheckReport(output io.Writer, report admin.CheckReport) {
	first, others := admin.Finding{Message: report.Summary}, report.Findings
	if len(others) > 0 && report.Severity != admin.SeverityOK {
		first, others = others[0], others[1:]
	}
	writeFinding(output, "EPOCHLOG "+strings.ToUpper(string(report.Severity)), first)
	writeFindings(output, others)
}

func checkCluster(command *cobra.Command, timeout time.Duration, options admin.CheckOptions) (admin.CheckReport, error) {
	clientContext, err := loadContext(command)
	if err != nil {
		return admin.CheckReport{}, err
	}
	credentials, err := pki.Load(clientContext.TLS)
	if err != nil {
		return admin.CheckReport{}, err
	}
	client, err := admin.NewClient(clientContext)
	if err != nil {
		return admin.CheckReport{}, err
	}
	defer client.Close()
	client.ReplyTimeout = timeout
	options.Context, options.ClientCertificateExpiry = clientContext, credentials.GetIdentity().NotAfter
	options.ClientSerial = credentials.GetIdentity().Serial
	if name := getLogName(command); name != "" && !isLogPattern(name) {
		return client.ForLog(name).CheckLog(command.Context(), options)
	}
	return client.CheckLogs(command.Context(), cmp.Or(getLogName(command), "*"), options)
}
