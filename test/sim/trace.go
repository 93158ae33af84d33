package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// tracer records what happens. Tracing draws no random number, so a run is the
// same with it and without.
type tracer struct {
	// output is nil unless a trace is requested.
	output io.Writer
	// tracesMessages adds every message between servers.
	tracesMessages bool
	// counts holds how often each notable state was reached.
	counts map[string]int
}

func (t *tracer) count(state string) { t.counts[state]++ }

// trace writes one line about a host, or about the whole cluster if h is nil.
func (s *simulation) trace(h *host, format string, arguments ...any) {
	if s.output == nil {
		return
	}
	label := "-"
	if h != nil {
		label = h.label
	}
	fmt.Fprintf(s.output, "%10.6f %-5s %s\n", s.now.Seconds(), label, fmt.Sprintf(format, arguments...))
}

func (s *simulation) traceParameters() {
	shown := s.parameters
	shown.faults, shown.operatorActions = nil, nil
	s.trace(nil, "parameters: %+v", shown)
}

func (s *simulation) traceControl(from, to *host, message *wire.Control) {
	if s.tracesMessages {
		encoded, _ := json.Marshal(message) // These types have no field that fails.
		s.trace(to, "<- %s %.400s", from, encoded)
	}
}

func (s *simulation) traceLink(from, to *host, message wire.Message) {
	if !s.tracesMessages {
		return
	}
	switch typed := message.(type) {
	case *wire.Ship:
		s.trace(to, "<- %s ship %d bytes, urgent %v, limits %+v, saved %+v", from, len(typed.Batches), typed.Urgent, typed.Limits, typed.Saved)
	case *wire.Ledger:
		s.trace(to, "<- %s ledger: %v", from, typed.Accounts)
	default:
		encoded, _ := json.Marshal(message) // These types have no field that fails.
		s.trace(to, "<- %s %T %.400s", from, message, encoded)
	}
}

// newLogger returns a logger that writes into the trace.
func (s *simulation) newLogger(h *host) *slog.Logger {
	if s.output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{h}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type logWriter struct{ host *host }

func (w logWriter) Write(line []byte) (int, error) {
	w.host.sim.trace(w.host, "%s", strings.TrimSpace(string(line)))
	return len(line), nil
}
