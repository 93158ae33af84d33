package metrics

import "github.com/prometheus/client_golang/prometheus"

// NewWitnessRegistry returns the metrics of a witness.
func NewWitnessRegistry(server Process) *prometheus.Registry { return newRegistry(server) }
