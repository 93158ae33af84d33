package client

import (
	"path/filepath"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// DefaultBufferBytes is the default of Options.BufferBytes.
const DefaultBufferBytes = 16 << 20

// LogKindPostgres is the kind of a log that holds a PostgreSQL database's WAL.
const LogKindPostgres = topology.LogKindPostgres

type (
	// LogKind says what a log holds.
	LogKind = topology.LogKind
	// ClusterID identifies a cluster.
	ClusterID = ids.ClusterID
	// Endpoint is the Name and Address of a node or witness.
	Endpoint = wire.Endpoint
	// TLSFiles holds the paths of the Authority, Certificate and Key files.
	TLSFiles = pki.Files
	// Revocation names a certificate by Serial, or by Name and IssuedBefore.
	Revocation = topology.Revocation
)

// Options configures a Client. Most programs start from [LoadOptions].
type Options struct {
	Cluster ClusterID
	TLS     TLSFiles
	// Log names the log of the Client that New returns, as in [Client.Log]. Empty means [DefaultLog].
	Log string
	// Nodes lists data nodes to ask first. One that is reachable is enough.
	Nodes []Endpoint
	// Witnesses are asked for the data nodes if none of Nodes answers, and by Trim.
	Witnesses []Endpoint
	// Revocations are certificates that no server may present. The Client adds those that the cluster reports.
	Revocations []Revocation
	// LogKind is empty for an application. With [LogKindPostgres], which the
	// `epochlog postgres` commands set, the first append reserves an empty log for
	// such clients, and the appends of any other then fail with [ErrWrongKind].
	LogKind LogKind
	// BufferBytes bounds the memory of appends that await their outcome. At
	// the bound, new appends block. One append may exceed it, if it is alone.
	BufferBytes int
	// BusyPoll, on Linux, polls for replies while they keep arriving, instead of sleeping. That saves about
	// 0.1 ms for each append, and takes a core or two. It is off because an application needs its cores.
	BusyPoll bool
	Hooks    Hooks

	// contextPath is the file of LoadOptions, or empty.
	contextPath string
}

// Hooks observe a Client, for metrics and logs. Any of them may be nil. They
// must not block, and clones and handles call them concurrently.
type Hooks struct {
	// OnConnect reports the primary to which appends now go.
	OnConnect func(node string)
	// OnConnectionError reports a failed dial or a broken connection.
	OnConnectionError func(node string, err error)
	// OnSend reports a write of append requests, resends included.
	OnSend func(requestCount, byteCount int)
	// OnUploadProgress reports, a few times a second, that the primary is still
	// receiving a large append.
	OnUploadProgress func()
	// OnRetry reports a refusal, after which the Client resends after delay.
	OnRetry func(cause error, delay time.Duration)
}

// LoadOptions reads a context file, as `epochlog cert issue` writes it. An
// empty path means $EPOCHLOG_CONTEXT, or else .epochlog/context.toml.
// A Client with these Options also applies the revocations that the file gains later.
func LoadOptions(path string) (Options, error) {
	path = config.FindContextPath(path)
	loaded, err := config.LoadContext(path)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return Options{}, err
	}
	return Options{Cluster: loaded.Cluster, TLS: loaded.TLS, Nodes: loaded.Nodes, Witnesses: loaded.Witnesses, Revocations: loaded.Revocations, contextPath: path}, nil
}
