// Package audit writes to a process's log who read or changed what, and who was refused.
package audit

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Action is the kind of an entry.
type Action string

// The actions are listed in docs/operating/auditing.md.
const (
	ActionRead    Action = "read"
	ActionChange  Action = "change"
	ActionFence   Action = "fence"
	ActionLift    Action = "lift_fence"
	ActionRefusal Action = "refusal"
)

const (
	// maxEntriesPerInterval applies to each certificate and action, so that a flood hides nothing else.
	maxEntriesPerInterval = 100
	interval              = 10 * time.Second
	// maxLogsPerSummary keeps a line below the 48 KiB at which journald splits it.
	maxLogsPerSummary = 400
	// maxCountedLogs is above the limit of a cluster's logs. Only requests for names that do not exist can pass it.
	maxCountedLogs = 20_000
	// otherLogs counts the requests beyond maxCountedLogs.
	otherLogs = "*"
)

// Trail is safe for concurrent use. A nil Trail records nothing.
type Trail struct {
	logger *slog.Logger

	mutex sync.Mutex
	// usages is empty unless timer runs.
	usages map[usageKey]*usage
	timer  *time.Timer
}

type usageKey struct {
	name, serial string
	role         pki.Role
	action       Action
}

type usage struct {
	entryCount int
	// countsByLog has the requests that got no entry of their own.
	countsByLog map[string]int
}

// New returns a Trail that writes to logger, which must not block.
func New(logger *slog.Logger) *Trail { return &Trail{logger: logger, usages: map[usageKey]*usage{}} }

// Record writes an entry, with details as pairs for slog. Beyond the rate limit, it counts the request for a summary instead.
// logName is empty if the request names no log.
func (t *Trail) Record(peer *pki.Identity, action Action, logName string, details ...any) {
	if t == nil {
		return
	}
	key := usageKey{peer.Name, peer.Serial, peer.Role, action}
	if t.countRequest(key, logName) {
		t.writeEntry(key, append([]any{"log", logName}, details...)...)
	}
}

// RecordRefusal records err if it has wire.CodeForbidden.
func (t *Trail) RecordRefusal(peer *pki.Identity, logName string, err error) {
	if refusal, isFound := errors.AsType[*wire.Error](err); isFound && refusal != nil && refusal.Code == wire.CodeForbidden {
		t.Record(peer, ActionRefusal, logName, "reason", refusal.Message)
	}
}

// RecordConnectionRefusal is RecordRefusal for a connection, which names no log.
func (t *Trail) RecordConnectionRefusal(peer *pki.Identity, err error) {
	t.RecordRefusal(peer, "", err)
}

// countRequest reports whether the request gets an entry of its own.
func (t *Trail) countRequest(key usageKey, logName string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.usages) == 0 {
		t.timer = time.AfterFunc(interval, t.Flush)
	}
	used := t.usages[key]
	if used == nil {
		used = &usage{countsByLog: map[string]int{}}
		t.usages[key] = used
	}
	if used.entryCount < maxEntriesPerInterval {
		used.entryCount++
		return true
	}
	if len(used.countsByLog) >= maxCountedLogs && used.countsByLog[logName] == 0 {
		logName = otherLogs
	}
	used.countsByLog[logName]++
	return false
}

// Flush writes the summaries and ends the interval. A process calls it before it exits.
func (t *Trail) Flush() {
	t.mutex.Lock()
	usages := t.usages
	if len(usages) > 0 {
		t.timer.Stop()
	}
	t.usages = map[usageKey]*usage{}
	t.mutex.Unlock()
	for key, used := range usages {
		for names := range slices.Chunk(slices.Sorted(maps.Keys(used.countsByLog)), maxLogsPerSummary) {
			counts := make(map[string]int, len(names))
			for _, name := range names {
				counts[name] = used.countsByLog[name]
			}
			t.writeEntry(key, "counts_by_log", counts)
		}
	}
}

// writeEntry calls the handler directly, so that no log level turns the trail off.
func (t *Trail) writeEntry(key usageKey, details ...any) {
	entry := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	entry.Add("action", key.action, "certificate", key.name, "serial", key.serial, "role", key.role)
	entry.Add(details...)
	_ = t.logger.Handler().Handle(context.Background(), entry) // The logger itself reports the lines that it drops.
}

type trailKey struct{}

// WithTrail returns a context for the handlers of a server's requests.
func WithTrail(ctx context.Context, trail *Trail) context.Context {
	return context.WithValue(ctx, trailKey{}, trail)
}

// GetTrail returns the argument of WithTrail, or nil.
func GetTrail(ctx context.Context) *Trail {
	trail, _ := ctx.Value(trailKey{}).(*Trail)
	return trail
}
