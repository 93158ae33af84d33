package main

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/lab/bench"
)

// The systems, and the name under which the hardware's own figures are stored.
const (
	epochlogName    = "epochlog"
	postgresName    = "postgres"
	natsName        = "nats"
	natsNoFsyncName = "nats-no-fsync"
	etcdName        = "etcd"
	floorName       = "floor"
)

const (
	scenarioSingle       = "single"
	scenarioConcurrent   = "concurrent"
	scenarioShared       = "shared"
	scenarioBatched      = "batched-1k"
	scenarioBatchedSmall = "batched-100"
	scenarioSweep        = "sweep"
	scenarioBirchmoor    = "birchmoor"
)

var (
	systemNames      = []string{epochlogName, postgresName, natsName, natsNoFsyncName, etcdName}
	durablePeerNames = []string{postgresName, natsName, etcdName}
	scenarioNames    = []string{scenarioSingle, scenarioConcurrent, scenarioShared, scenarioBatched, scenarioBatchedSmall, scenarioSweep, scenarioBirchmoor}
)

// modePacked joins the records of a batch into one message. The peer then
// neither sees nor numbers them, so these trials are reported separately.
const modePacked = "packed"

// shape is one way for clients to drive a system.
type shape struct {
	Connections int `json:"connections,omitempty"`
	// Depth is the number of appends in flight on each connection.
	Depth     int `json:"depth,omitempty"`
	BatchSize int `json:"batch,omitempty"`
	// Mode is modePacked, or a variant that the system's driver defines.
	Mode string `json:"mode,omitempty"`
}

func (s shape) String() string {
	text := fmt.Sprintf("%d × %d × %d", s.Connections, max(1, s.Depth), max(1, s.BatchSize))
	if s.Mode != "" {
		text += " " + s.Mode
	}
	return text
}

// system is a log service, and the shapes with which to try it.
type system struct {
	name, description string
	// shapes lists the candidates for each closed-loop scenario but the single client.
	shapes           map[string][]shape
	sweepConnections int
	// executable is set only for epochlog.
	executable string
	// runCluster starts three replicas in directory, calls use, and stops them.
	runCluster func(ctx context.Context, directory string, use func(runTrialFunc) error) error
}

// runTrialFunc offers a load and reads every record back.
type runTrialFunc func(ctx context.Context, load bench.Options, mode string) (*bench.Report, error)
