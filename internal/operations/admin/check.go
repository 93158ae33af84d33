package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// DefaultCertificateWarning leaves time to renew a certificate by hand.
	DefaultCertificateWarning = 30 * units.Day
	certificateCritical       = 3 * units.Day
	// diskWarning is the forecast below which a filling disk is a warning.
	diskWarning = units.Day
)

// CheckOptions sets the thresholds of CheckStatus.
type CheckOptions struct {
	// MaxLag, if positive, is the lag above which a standby is a warning.
	MaxLag time.Duration
	// CertificateWarning is how long before its expiry a certificate is a warning.
	CertificateWarning time.Duration
	// Context and ClientCertificateExpiry, if set, are the caller's own.
	Context                 *config.Context
	ClientCertificateExpiry time.Time
	// ClientSerial is that of the caller's certificate. Only if it is set does CheckLogs cover the other clients' certificates.
	ClientSerial string
	// CheckBackups, if set, returns the findings of a log that only the archive can give. It is called concurrently.
	// reviewed is the uploader's account of the backups, or nil.
	CheckBackups func(view *topology.View, reviewed *wire.BackupStatus) []Finding
}

// CheckReport is a verdict for a monitoring system.
type CheckReport struct {
	// Severity is the highest among Findings.
	Severity Severity  `json:"severity"`
	Summary  string    `json:"summary"`
	Findings []Finding `json:"findings"`
}

// CheckStatus adds the risks that have done no harm yet to the findings of
// status, and grades the whole.
func CheckStatus(status *Status, options CheckOptions) CheckReport {
	findings := append(findingList{}, status.Findings...)
	// With sync_sites above 1, the status has these too.
	for _, finding := range CheckWitnessPlacement(status.Configuration) {
		if !slices.ContainsFunc(findings, func(known Finding) bool { return known.Message == finding.Message }) {
			findings = append(findings, finding)
		}
	}
	findings.checkCertificates(status, options)
	if options.Context != nil {
		findings.checkContext(status.Configuration, options.Context)
	}
	findings.checkLog(status, options.MaxLag)
	if options.CheckBackups != nil && status.Writable { // Otherwise it would wait for the primary.
		findings = append(findings, options.CheckBackups(status.Configuration, status.findBackupStatus())...)
	}
	addLogFlagsToFindings(status.hintLogName, findings)
	summary := fmt.Sprintf("%s accepts writes in epoch %d, with %d data nodes and %d witnesses",
		status.Primary, status.Epoch, len(status.Members), len(status.Witnesses))
	if status.Bottleneck != nil {
		summary += "; the commit latency is " + status.Bottleneck.String()
	}
	return gradeFindings(findings, status.addReleases(summary))
}

// checkLog adds the risks that concern one log, and not the cluster.
func (l *findingList) checkLog(status *Status, maxLag time.Duration) {
	l.checkPlacement(status.Configuration)
	*l = append(*l, CheckSiteRecovery(status.Configuration)...)
	for index := range status.Members {
		member := &status.Members[index]
		l.checkFiles(member)
		l.checkDisk(status, member)
		l.checkLag(member, maxLag)
	}
}

// gradeFindings returns a report whose summary is that of the worst finding, or else healthySummary.
func gradeFindings(findings []Finding, healthySummary string) CheckReport {
	report := CheckReport{Severity: SeverityOK, Summary: healthySummary, Findings: sortFindings(findings)}
	if len(findings) > 0 && findings[0].Severity != SeverityOK {
		report.Severity, report.Summary = findings[0].Severity, findings[0].Message
	}
	return report
}

// checkPlacement concerns the logs whose placement an operator chose, and leaves a single copy to CheckCopyCount.
func (l *findingList) checkPlacement(configuration *topology.View) {
	if weakness := placement.FindWeakness(configuration); weakness != "" && configuration.Log != ids.DefaultLog && configuration.Policy.SyncStandbys > 0 {
		l.add(SeverityWarning, "weak_placement", suggestReplica(configuration, "SITE"), "%s", weakness)
	}
}

// checkLag passes an async standby only if its lag is known. One that is unreachable has a finding already.
func (l *findingList) checkLag(member *MemberStatus, maxLag time.Duration) {
	switch {
	case maxLag <= 0 || member.Role != topology.RoleAsync:
	case member.LagSeconds == nil && member.Reachable:
		l.add(SeverityWarning, "lagging", "", "the lag of %s is unknown until it has caught up, so it may be more than %s", member.Name, maxLag)
	case member.LagSeconds != nil && *member.LagSeconds > maxLag.Seconds():
		l.add(SeverityWarning, "lagging", "", "%s lags by %s, more than %s", member.Name, FormatSeconds(*member.LagSeconds), maxLag)
	}
}

// CheckWitnessPlacement warns of too few or badly spread witnesses. It
// counts learners too, since they are about to vote.
func CheckWitnessPlacement(configuration *topology.View) []Finding {
	const addCommand = "epochlog witness add NAME --site SITE --address HOST:PORT"
	var findings findingList
	total := len(configuration.Witnesses)
	switch {
	case total < 3:
		findings.add(SeverityWarning, "few_witnesses", addCommand, "the loss of one witness stops changes and failover; run 3 or 5, not %d", total)
		return findings
	case total%2 == 0:
		findings.add(SeverityWarning, "even_witnesses", addCommand, "%d witnesses tolerate no more failures than %d do", total, total-1)
	}
	countBySite := map[string]int{}
	for _, witness := range configuration.Witnesses {
		countBySite[witness.Site]++
	}
	for _, site := range slices.Sorted(maps.Keys(countBySite)) {
		// The loss of a site matters only if a data node outlives it.
		hasSurvivor := slices.ContainsFunc(configuration.Members, func(member topology.Member) bool { return member.Site != site })
		if hasSurvivor && total-countBySite[site] <= total/2 {
			findings.add(SeverityWarning, "witness_placement", "epochlog witness replace OLD_NAME NEW_NAME --site SITE --address HOST:PORT",
				"site %s has %d of %d witnesses, so its loss stops changes, failover and disaster recovery; spread them over three sites",
				site, countBySite[site], total)
		}
	}
	return findings
}

// checkCertificates reports one finding for all that expire: certificates that
// were issued together expire together.
func (l *findingList) checkCertificates(status *Status, options CheckOptions) {
	var names []string
	earliest := status.Time.Add(options.CertificateWarning)
	threshold := earliest
	consider := func(name string, expiry time.Time) {
		if !expiry.IsZero() && expiry.Before(threshold) {
			names = append(names, name)
			if expiry.Before(earliest) {
				earliest = expiry
			}
		}
	}
	consider("this client", options.ClientCertificateExpiry)
	for _, member := range status.Members {
		consider(member.Name, member.CertificateExpiry)
	}
	for _, witness := range status.Witnesses {
		consider(witness.Name, witness.CertificateExpiry)
	}
	if len(names) == 0 {
		return
	}
	severity, timeLeft := SeverityWarning, earliest.Sub(status.Time)
	if timeLeft < certificateCritical {
		severity = SeverityCritical
	}
	l.add(severity, "certificate_expiring", "epochlog cert renew NAME", "the certificates of %s expire, the first in %s (%s)",
		formatNames(names), FormatSeconds(max(timeLeft, 0).Seconds()), earliest.UTC().Format(time.RFC3339))
}

// checkContext warns well before the last address that a context lists is gone.
func (l *findingList) checkContext(configuration *topology.View, clientContext *config.Context) {
	seeds, current := slices.Concat(clientContext.Nodes, clientContext.Witnesses), listClusterEndpoints(configuration)
	staleCount := 0
	for _, seed := range seeds {
		if !slices.ContainsFunc(current, func(endpoint wire.Endpoint) bool { return endpoint.Name == seed.Name }) {
			staleCount++
		}
	}
	if staleCount*2 > len(seeds) {
		l.add(SeverityWarning, "context_outdated", "epochlog context refresh",
			"%d of the %d processes that the context file lists have left the cluster", staleCount, len(seeds))
	}
}

// checkDisk warns if the history window, rather than a hold, outgrows a disk.
func (l *findingList) checkDisk(status *Status, member *MemberStatus) {
	if !member.Reachable || *member.FreeBytes <= 0 || status.primary == nil {
		return
	}
	rate := float64(*cmp.Or(status.primary.Primary.AverageBytesPerSecond, status.WriteBytesPerSecond))
	if rate <= 0 {
		return
	}
	others := member.node.OtherLogs
	capacity := float64(*member.RetainedBytes + max(0, *member.FreeBytes-others.WindowBytes))
	fits := func(window topology.HistoryWindow) bool {
		return !window.UntilTrim && max(float64(window.Bytes), window.Age.Seconds()*rate) < capacity
	}
	own := status.Configuration.FindMember(member.ID).History
	secondsLeft := others.EstimateFillSeconds(*member.FreeBytes, rate)
	if fits(status.Configuration.Policy.History) && (own == nil || fits(*own)) || secondsLeft > diskWarning.Seconds() {
		return
	}
	severity := SeverityWarning
	if secondsLeft < criticalTimeLeft.Seconds() {
		severity = SeverityCritical
	}
	l.add(severity, "disk_filling", suggestSpaceCommand(status), "the history window fills the disk of %s in about %s: %s free at %s",
		member.Name, FormatSeconds(secondsLeft), units.FormatBytes(*member.FreeBytes), describeFillRate(int64(rate), others))
}
