package history

import (
	"fmt"
	"slices"
	"time"
)

// Promise is the number of one of the service's guarantees.
type Promise int

// The promises, numbered as in docs/concepts/guarantees.md.
const (
	PromiseSavedOnCommitSet Promise = iota + 1
	PromiseSurvivesFailover
	PromiseFailoverByMajority
	PromiseAsyncChangeWithoutPause
	PromiseNoHoldAfterRemoval
	PromiseRemovedNodeRefused
	PromiseReadsArePrefix
	PromiseNeverWeakened
	PromiseNoResyncAfterPause
	PromiseStoredOnce
	PromiseRightAnswers
	PromiseBytesIntact
	PromiseAsyncLags
	PromiseHistoryKept
	PromiseLogsIsolated
	PromiseSurvivesSiteLoss
	PromiseWriterFenced
	PromiseConsumerResumes
)

var promiseDescriptions = [...]string{
	"a saved write is on every disk of the commit set",
	"a saved write survives failover",
	"only a witness majority fails over, and only an unreachable primary",
	"an async change causes no failover and no pause",
	"no log is held for a removed node",
	"a removed node is refused",
	"reads are a prefix of the log and report their lag",
	"writes are refused while the synchronous set is not met",
	"a paused standby never needs a resync",
	"a retry is stored once, and a refused append never",
	"faults cost time, never a right answer",
	"a record is read back with the bytes that were passed",
	"a slow async standby does not delay commits",
	"no routine change removes log that a history window covers",
	"logs are isolated, also from a deleted one of the same name",
	"with sync_sites = 2, the loss of a site loses and stops nothing",
	"after a writer fence, only its token appends or trims",
	"a consumer resumes at its committed cursor, and its hold keeps the log",
}

const maxExampleCount = 5

// Verdict is the result for one promise.
type Verdict struct {
	Promise     Promise `json:"promise"`
	Description string  `json:"description"`
	// CheckCount is how many observations could have shown a violation. Zero
	// means that the run is no evidence for this promise.
	CheckCount     uint64   `json:"checks"`
	ViolationCount uint64   `json:"violations"`
	Examples       []string `json:"examples,omitempty"`
}

// Counts summarizes the client calls of a run.
type Counts struct {
	// Logs counts a name again each time that it is created, and includes DeletedLogs.
	Logs               uint64 `json:"logs"`
	DeletedLogs        uint64 `json:"deleted_logs"`
	Saved              uint64 `json:"saved"`
	Refused            uint64 `json:"refused"`
	Unknown            uint64 `json:"unknown"`
	Conflicts          uint64 `json:"conflicts"`
	RecordsRead        uint64 `json:"records_read"`
	SavedOffsetQueries uint64 `json:"saved_offset_queries"`
	// ReleasedUnread counts saved records that left the history window before
	// any reader reached them. Their offsets were checked, their bytes were not.
	ReleasedUnread uint64 `json:"released_unread"`
	Failovers      uint64 `json:"failovers"`
	Epochs         uint64 `json:"epochs"`
	// Faults counts one for each process that a fault affected.
	Faults uint64 `json:"faults"`
	// MaxRecordBytes is the size of the largest saved record.
	MaxRecordBytes int `json:"max_record_bytes"`
	// The share of the HTTP interface, which the caller fills in.
	HTTPAppends     uint64 `json:"http_appends"`
	HTTPRetries     uint64 `json:"http_retries"`
	HTTPRecordsRead uint64 `json:"http_records_read"`
}

// Report is the result of a run.
type Report struct {
	Counts
	Verdicts []Verdict `json:"promises"`
}

// IsPassing reports whether no promise was violated.
func (r *Report) IsPassing() bool {
	return !slices.ContainsFunc(r.Verdicts, func(verdict Verdict) bool { return verdict.ViolationCount > 0 })
}

// AddLog adds the report of a further log of the same run.
func (r *Report) AddLog(name string, other *Report) {
	r.Counts = Counts{
		Logs: r.Logs + other.Logs, DeletedLogs: r.DeletedLogs + other.DeletedLogs,
		Saved: r.Saved + other.Saved, Refused: r.Refused + other.Refused, Unknown: r.Unknown + other.Unknown,
		Conflicts: r.Conflicts + other.Conflicts, SavedOffsetQueries: r.SavedOffsetQueries + other.SavedOffsetQueries,
		RecordsRead: r.RecordsRead + other.RecordsRead, ReleasedUnread: r.ReleasedUnread + other.ReleasedUnread,
		Failovers: r.Failovers + other.Failovers, Epochs: r.Epochs + other.Epochs,
		Faults: max(r.Faults, other.Faults), MaxRecordBytes: max(r.MaxRecordBytes, other.MaxRecordBytes),
		HTTPAppends: r.HTTPAppends + other.HTTPAppends, HTTPRetries: r.HTTPRetries + other.HTTPRetries,
		HTTPRecordsRead: r.HTTPRecordsRead + other.HTTPRecordsRead,
	}
	for index, added := range other.Verdicts {
		verdict := &r.Verdicts[index]
		verdict.CheckCount += added.CheckCount
		verdict.ViolationCount += added.ViolationCount
		for _, example := range added.Examples[:min(len(added.Examples), maxExampleCount-len(verdict.Examples))] {
			verdict.Examples = append(verdict.Examples, "log "+name+": "+example)
		}
	}
}

func newReport() Report {
	report := Report{Counts: Counts{Logs: 1}}
	for index, description := range promiseDescriptions {
		report.Verdicts = append(report.Verdicts, Verdict{Promise: Promise(index + 1), Description: description})
	}
	return report
}

// countCheck counts one check of promise, and returns whether it was violated.
// It is separate from describeViolation so that passing checks format nothing.
func (r *Report) countCheck(promise Promise, holds bool) (violated bool) {
	verdict := &r.Verdicts[promise-1]
	verdict.CheckCount++
	if !holds {
		verdict.ViolationCount++
	}
	return !holds
}

func (r *Report) describeViolation(promise Promise, format string, values ...any) {
	if verdict := &r.Verdicts[promise-1]; len(verdict.Examples) < maxExampleCount {
		verdict.Examples = append(verdict.Examples, formatTime(time.Now())+" "+fmt.Sprintf(format, values...))
	}
}

// check combines countCheck and describeViolation, off the hot path.
func (r *Report) check(promise Promise, holds bool, format string, values ...any) {
	if r.countCheck(promise, holds) {
		r.describeViolation(promise, format, values...)
	}
}

func formatTime(moment time.Time) string { return moment.Format("15:04:05.000") }
