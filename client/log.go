package client

import (
	"context"
	"errors"

	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// DefaultLog is the name of the log that every cluster has.
const DefaultLog = topology.DefaultLogName

// LogID tells apart the logs that have had one name. It is never reused.
type LogID = ids.LogID

// Log returns a handle for the log with that name: a Client, with its own producer identity and buffer, whose
// every method concerns that log. It shares the connections of c, does no I/O, and has no goroutine or timer while it is idle.
// Keep it for as long as the log is used, and close it then. Closing the Client that New or Clone returned closes all its handles.
//
// The first call that finds the log binds the handle to it. Until then, calls fail with [ErrUnknownLog] if no log has
// that name, and with [ErrInvalidLogName] if none can. Once that log is deleted, they fail with [ErrLogDeleted], even if
// another log gets the name. Only a new handle reaches that one.
func (c *Client) Log(name string) *Client { return c.LogWithHooks(name, c.hooks) }

// LogWithHooks is like Log, but the handle and its clones call hooks instead of those of c.
func (c *Client) LogWithHooks(name string, hooks Hooks) *Client {
	return newClient(c.cluster, c.group, c.cluster.openLog(name), hooks, WriterToken{})
}

// GetLogName returns the name of the Client's log.
func (c *Client) GetLogName() string { return c.log.GetLogName() }

// GetLogID returns the ID of the Client's log. It blocks until the Client is bound to one or ctx ends.
func (c *Client) GetLogID(ctx context.Context) (LogID, error) {
	err := c.bindLog(ctx)
	return c.log.getID(), err
}

// boundLog is what a Client shares with its clones about their log.
type boundLog struct {
	*session.Cluster
	// lifetime ends, with the cause, once the log is known to be deleted.
	lifetime    context.Context //nolint:containedctx // It bounds the reads of every clone.
	endLifetime context.CancelCauseFunc
	lookups     lookupQueue
}

func newBoundLog(members *session.Cluster) *boundLog {
	log := &boundLog{Cluster: members}
	log.lifetime, log.endLifetime = context.WithCancelCause(context.Background())
	return log
}

func (c *cluster) openLog(name string) *boundLog {
	if name == DefaultLog {
		return c.defaultLog
	}
	return newBoundLog(c.NewLog(name))
}

func (l *boundLog) getID() LogID {
	log, _ := l.GetLogID()
	return log
}

func (l *boundLog) isBound() bool {
	_, isBound := l.GetLogID()
	return isBound
}

func (l *boundLog) isDefault() bool { return l.GetLogName() == DefaultLog }

// addLogFlag makes the commands that a node's message suggests act on the log.
func (l *boundLog) addLogFlag(message string) string {
	if l.isDefault() {
		return message
	}
	return hint.AddLogFlag(message, l.GetLogName())
}

// adaptRefusal applies addLogFlag to a node's refusal that was just parsed.
func (l *boundLog) adaptRefusal(err error) error {
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		refusal.Message = l.addLogFlag(refusal.Message)
	}
	return err
}

// getPath returns the HTTP path of one of the log's resources. Released witnesses have only the short form.
func (l *boundLog) getPath(resource string) string {
	if l.isDefault() {
		return "/v1/" + resource
	}
	return "/v1/logs/" + l.GetLogName() + "/" + resource
}
