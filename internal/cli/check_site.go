package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// runSiteLossCheck is `check --assume-lost`.
func runSiteLossCheck(command *cobra.Command, timeout time.Duration, site string) error {
	report, err := predictSiteLoss(command, timeout, site)
	if err != nil {
		report = &admin.SiteLossReport{Site: site, Severity: admin.SeverityUnknown, Summary: err.Error(), Logs: []admin.LogPrediction{}}
	}
	err = printReport(command, report, func(output io.Writer) { writeSiteLossReport(output, report) })
	if err != nil || report.Severity == admin.SeverityOK {
		return err
	}
	return withExitStatus(checkExitStatuses[report.Severity], errReported)
}

func predictSiteLoss(command *cobra.Command, timeout time.Duration, site string) (*admin.SiteLossReport, error) {
	client, err := admin.OpenClient(findContextPath(command))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	client.ReplyTimeout = timeout
	return client.PredictSiteLoss(command.Context(), cmp.Or(getLogName(command), "*"), site)
}

func writeSiteLossReport(output io.Writer, report *admin.SiteLossReport) {
	writeFinding(output, "EPOCHLOG "+strings.ToUpper(string(report.Severity)), admin.Finding{Message: report.Summary})
	if len(report.Logs) == 0 {
		return
	}
	rows := [][]string{{"LOG", "OUTCOME", "LOSS", "WHY"}}
	for _, log := range report.Logs {
		loss, reason := "none", log.Reason
		switch log.Outcome {
		case topology.OutcomeNeedsOverride:
			loss = formatOptional(log.LossSeconds, func(seconds float64) string { return "about " + admin.FormatSeconds(seconds) })
		case topology.OutcomeNoWrites:
			loss = "-"
		case topology.OutcomeContinues, topology.OutcomeNeedsOperator, topology.OutcomeLosesHistory:
		}
		if len(log.MissingRanges) > 0 {
			loss = topology.FormatRanges(log.MissingRanges)
			if log.Outcome == topology.OutcomeNeedsOverride {
				loss += ", and the latest records"
			}
			reason += "; no running replica in another site has those offsets"
		}
		if log.SyncSites != nil {
			reason += fmt.Sprintf("; writes need sync_sites = %d", *log.SyncSites)
		}
		if log.SyncStandbys != nil {
			reason += fmt.Sprintf("; writes need sync_standbys = %d", *log.SyncStandbys)
		}
		rows = append(rows, []string{log.Name, strings.ReplaceAll(string(log.Outcome), "_", " "), loss, reason})
	}
	writeTable(output, rows)
}
