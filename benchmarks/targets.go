package main

import (
	"fmt"
	"math"

	"github.com/epochlog/epochlog/internal/lab/experiment"
)

// maxIdleCores is what "near zero" means for all 14 processes together.
const maxIdleCores = 0.1

// target sets one of epochlog's figures against a limit. Either may be NaN.
type target struct {
	measure, rule string
	actual        figure
	limit         float64
	isUpperLimit  bool
}

func (t target) getVerdict() string {
	switch {
	case math.IsNaN(t.actual.median) || math.IsNaN(t.limit):
		return "not measured"
	case t.isUpperLimit && t.actual.median <= t.limit, !t.isUpperLimit && t.actual.median >= t.limit:
		return "met"
	default:
		return "**missed**"
	}
}

func describePeer(best series) string {
	if best == nil {
		return "none"
	}
	return best[0].System
}

func listTargets(r *results) []target {
	var targets []target
	addUpper := func(measure string, actual figure, rule string, limit float64) {
		targets = append(targets, target{measure: measure, actual: actual, rule: rule, limit: limit, isUpperLimit: true})
	}
	addLower := func(measure string, actual figure, rule string, limit float64) {
		targets = append(targets, target{measure: measure, actual: actual, rule: rule, limit: limit})
	}
	getFloor := func(scenario, metric string) float64 { return r.findSeries(scenario, floorName, "").getMedian(metric) }

	for _, workload := range workloadNames {
		steady, changes := r.findSeries(phaseSteady, epochlogName, workload), r.findSeries(phaseChanges, epochlogName, workload)
		measure := fmt.Sprintf("p99 ms during standby changes (%s)", workload)
		addUpper(measure, changes.getFigure(metricP99), "2 × the p99 of three 64 KiB flushes", 2*getFloor(floorLargeFlush, metricP99))
		addUpper(measure, changes.getFigure(metricP99), "1.25 × a run without changes", 1.25*steady.getMedian(metricP99))
	}

	measure, actual := "One client, p50 ms", r.findBest(scenarioSingle, false, epochlogName).getFigure(metricP50)
	best := r.findBest(scenarioSingle, false, durablePeerNames...)
	addUpper(measure, actual, "1.5 × (three 4 KiB flushes + two round trips)", 1.5*(getFloor(floorSmallFlush, metricP50)+2*getFloor(floorRoundTrip, metricP50)))
	addUpper(measure, actual, "half the best durable peer ("+describePeer(best)+")", best.getMedian(metricP50)/2)

	measure, actual = formatNumber(float64(r.Connections))+" connections, records/s", r.findBest(scenarioConcurrent, false, epochlogName).getFigure(metricRate)
	best = r.findBest(scenarioConcurrent, false, durablePeerNames...)
	addLower(measure, actual, "10 × the best durable peer ("+describePeer(best)+")", 10*best.getMedian(metricRate))
	addLower(measure, actual, "NATS without fsync", r.findBest(scenarioConcurrent, false, natsNoFsyncName).getMedian(metricRate))
	addLower(formatNumber(float64(r.Connections))+" writers on 16 connections, records/s", r.findBest(scenarioShared, false, epochlogName).getFigure(metricRate),
		"10 × NATS with fsync", 10*r.findBest(scenarioConcurrent, false, natsName).getMedian(metricRate))

	diskRate := getFloor(floorBandwidth, metricMegabytes) * 1e6 / replicaCount / experiment.RecordBytes
	for _, batched := range []target{
		{measure: scenarioBatched, rule: "80% of the disk's bandwidth over three copies", limit: 0.8 * diskRate},
		{measure: scenarioBatchedSmall, rule: "2 million", limit: 2e6},
	} {
		scenario := batched.measure
		measure, actual = scenarioTitles[scenario]+", records/s", r.findBest(scenario, false, epochlogName).getFigure(metricRate)
		addLower(measure, actual, batched.rule, batched.limit)
		best = r.findBest(scenario, false, durablePeerNames...)
		addLower(measure, actual, "2 × the best batched peer ("+describePeer(best)+")", 2*best.getMedian(metricRate))
		best = r.findBest(scenario, true, durablePeerNames...)
		addLower(measure, actual, "2 × the best peer with a batch packed in one message ("+describePeer(best)+")", 2*best.getMedian(metricRate))
	}

	for _, workload := range workloadNames {
		steady := r.findSeries(phaseSteady, epochlogName, workload)
		addUpper("Primary, cores ("+workload+")", steady.getFigure(metricPrimaryCores), "fixed", 2)
		addUpper("Busiest synchronous standby, cores ("+workload+")", steady.getFigure(metricSyncCores), "fixed", 0.3)
		addUpper("Busiest async standby, cores ("+workload+")", steady.getFigure(metricAsyncCores), "fixed", 0.3)
	}
	addUpper("Idle, cores of all 14 processes", r.findSeries(phaseIdle, epochlogName, "").getFigure(metricTotalCores), "near zero", maxIdleCores)
	return targets
}
