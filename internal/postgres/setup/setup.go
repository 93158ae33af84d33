package setup

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	// stepTimeout bounds an inspection, a correction, and the wait until the server has reloaded.
	stepTimeout = time.Minute
)

// Options names a server and the log that is to protect it.
type Options struct {
	// Conn is a superuser's connection to the server.
	Conn *pgconn.PgConn
	// Admin and Log are clients of the log.
	Admin *admin.Client
	Log   *client.Client
	// Database is how the nodes log in, or are to.
	Database topology.Database
	// Password, if set, is for the role of Database.
	Password string
	// ClientAddresses are those from which that role connects.
	ClientAddresses []netip.Prefix
	// PatroniFile is the content of the local configuration of the server's Patroni, or nil.
	PatroniFile []byte
	// ReceiverTimeout is how long after a correction Apply waits for the receiver.
	ReceiverTimeout time.Duration
}

// Finding is a requirement that is not met.
type Finding struct {
	Requirement string `json:"requirement"`
	Problem     string `json:"problem"`
	// Advice says how to correct it, and refers to Lines, which are statements, commands or the content of a file.
	Advice string   `json:"advice"`
	Lines  []string `json:"lines,omitempty"`
	// IsAutomatic is true if Apply corrects it.
	IsAutomatic bool `json:"is_automatic"`

	stage stage
	// statements correct it, unless needsAttach is true. They equal Lines, except for a password and pg_hba.conf.
	statements  []string
	needsAttach bool
	// isTransient is true if the receiver may correct it within seconds.
	isTransient bool
}

// Report is the result of one inspection.
type Report struct {
	// IsProtected is true if the server is a primary whose commits wait for the log.
	IsProtected bool      `json:"is_protected"`
	IsStandby   bool      `json:"is_standby"`
	Findings    []Finding `json:"findings"`
}

// Inspect changes nothing.
func Inspect(ctx context.Context, options Options) (Report, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	current, err := readState(ctx, options)
	if err != nil {
		return Report{}, err
	}
	report := Report{IsStandby: current.IsStandby, Findings: []Finding{}}
	for _, required := range requirements {
		if required.isForPrimary && current.IsStandby || required.isForPatroni && current.patroni == nil {
			continue
		}
		if finding := required.check(current); finding != nil {
			finding.Requirement, finding.stage = required.name, required.stage
			finding.IsAutomatic = finding.statements != nil || finding.needsAttach
			report.Findings = append(report.Findings, *finding)
		}
	}
	report.IsProtected = current.isProtected()
	return report, nil
}

// Apply makes each automatic correction once, and returns what remains. It calls onApply before each, and attach for that of the log.
func Apply(ctx context.Context, options Options, attach func() error, onApply func(Finding)) (Report, error) {
	var applied []string
	for appliedAt := time.Now(); ; {
		report, err := Inspect(ctx, options)
		if err != nil || len(report.Findings) == 0 {
			return report, err
		}
		due := slices.DeleteFunc(slices.Clone(report.Findings), func(f Finding) bool { return f.stage != report.Findings[0].stage })
		index := slices.IndexFunc(due, func(f Finding) bool { return f.IsAutomatic && !slices.Contains(applied, f.Requirement) })
		if index < 0 {
			if time.Since(appliedAt) >= getWaitTimeout(due, options) {
				return report, nil
			}
			_ = wait.Sleep(ctx, pollInterval) // The next inspection fails if ctx has ended.
			continue
		}
		next := due[index]
		if onApply(next); next.needsAttach {
			err = attach()
		} else {
			err = executeStatements(ctx, options, next.statements)
		}
		if err != nil {
			return report, fmt.Errorf("%s: %w", next.Requirement, err)
		}
		applied, appliedAt = append(applied, next.Requirement), time.Now()
	}
}

// getWaitTimeout takes the findings of one stage, of which the automatic ones have been applied.
func getWaitTimeout(findings []Finding, options Options) time.Duration {
	switch {
	case slices.ContainsFunc(findings, func(f Finding) bool { return f.IsAutomatic }):
		return stepTimeout
	case slices.ContainsFunc(findings, func(f Finding) bool { return !f.isTransient }):
		return 0
	default:
		return options.ReceiverTimeout
	}
}

func executeStatements(ctx context.Context, options Options, statements []string) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for _, statement := range statements {
		if err := options.Conn.Exec(ctx, statement).Close(); err != nil {
			return err
		}
	}
	return nil
}
