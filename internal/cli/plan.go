package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/witness"
)

func writeOutcome(output io.Writer, outcome *admin.Outcome, withDetails bool) {
	summary := sanitizeText(outcome.Summary)
	switch {
	case outcome.AlreadyDone && outcome.Configuration == nil:
		fmt.Fprintln(output, "Already deleted")
	case outcome.AlreadyDone:
		fmt.Fprintf(output, "Already in effect; the epoch stays %d\n", outcome.Epoch)
	case outcome.DryRun:
		fmt.Fprintf(output, "Dry run, nothing changed. Epoch %d -> %d would record: %s\n", outcome.PreviousEpoch, outcome.Epoch, summary)
	default:
		fmt.Fprintf(output, "Epoch %d -> %d: %s\n", outcome.PreviousEpoch, outcome.Epoch, summary)
	}
	if withDetails {
		writePlanDetails(output, outcome)
	}
}

// writePlan shows a change that awaits confirmation.
func writePlan(output io.Writer, prefix string, outcome *admin.Outcome) {
	fmt.Fprintf(output, "%sPlan for epoch %d -> %d: %s\n", prefix, outcome.PreviousEpoch, outcome.Epoch, sanitizeText(outcome.Summary))
	writePlanDetails(output, outcome)
}

func writePlanDetails(output io.Writer, outcome *admin.Outcome) {
	var rows [][]string
	addRow := func(label, text string) { rows = append(rows, []string{"  " + label + ":", text}) }
	if outcome.CopyBytes != nil {
		addRow("Copy", units.FormatBytes(*outcome.CopyBytes))
	}
	if freeBytes := outcome.FreeBytes; freeBytes != nil && *freeBytes > 0 {
		addRow("Free", "up to "+units.FormatBytes(*freeBytes)+" on each node")
	} else if freeBytes != nil {
		addRow("Free", "0 B")
	}
	if outcome.Site != nil {
		addRow("Site "+outcome.Site.Name, describeSiteMembers(outcome.Site.Members))
	}
	for _, move := range outcome.Moves {
		subject := "replica"
		if move.IsPrimary {
			subject = "primary"
		}
		addRow("Move", fmt.Sprintf("%s of %s from %s to %s", subject, move.LogName, move.From, move.To))
	}
	for _, note := range outcome.Notes {
		addRow("Note", note)
	}
	for _, risk := range outcome.Risks {
		addRow("Caution", risk)
	}
	if outcome.Evidence != nil {
		writeEvidence(output, outcome.Evidence)
	}
	writeTable(output, rows)
}

func describeSiteMembers(members []admin.SiteMember) string {
	if len(members) == 0 {
		return "no data node remains"
	}
	descriptions := make([]string, len(members))
	for index, member := range members {
		state := string(member.Role)
		if member.Disconnected {
			state += ", disconnected"
		}
		descriptions[index] = fmt.Sprintf("%s (%s)", member.Name, state)
	}
	return strings.Join(descriptions, ", ")
}

func writeEvidence(output io.Writer, evidence *witness.Evidence) {
	fmt.Fprintf(output, "  The primary is unreachable from %s.\n  Offset %d is known to have been saved.\n\n",
		strings.Join(slices.Sorted(maps.Keys(evidence.Votes)), ", "), evidence.KnownSavedOffset)
	rows := [][]string{{"  NODE", "COMMIT SET", "LAST TERM", "END OFFSET", "SAVED OFFSET", ""}}
	for _, member := range evidence.Members {
		row := []string{"  " + member.Name, "no", "?", "?", "?", "no report"}
		if member.InCommitSet {
			row[1] = "yes"
		}
		if report := member.Report; report != nil {
			row = append(row[:2], fmt.Sprint(report.LastTerm), fmt.Sprint(report.End.Offset), fmt.Sprint(report.Saved.Offset), "")
			if member.Name == evidence.Appointee {
				row[5] = "new primary"
			} else if report.Damaged {
				row[5] = "damaged"
			}
		}
		rows = append(rows, row)
	}
	writeTable(output, rows)
	fmt.Fprintln(output)
}
