package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const resultsVersion = 1

// The keys of values.
const (
	metricRate          = "records_per_s"
	metricMegabytes     = "mb_per_s"
	metricP50           = "p50_ms"
	metricP99           = "p99_ms"
	metricPause         = "worst_pause_ms"
	metricScheduleDelay = "schedule_delay_p99_ms"
	metricPrimaryCores  = "primary_cores"
	metricSyncCores     = "sync_cores"
	metricAsyncCores    = "async_cores"
	metricTotalCores    = "total_cores"
	metricPeakMemory    = "primary_peak_mib"
)

// results is the content of results.json, from which the table and plots are derived.
type results struct {
	Version      int          `json:"version"`
	Date         string       `json:"date"`
	Cores        int          `json:"cores"`
	MemoryBacked bool         `json:"memory_backed"`
	RoundCount   int          `json:"rounds"`
	TrialSeconds float64      `json:"trial_seconds"`
	Rate         int          `json:"rate"`
	Connections  int          `json:"connections"`
	Systems      []systemInfo `json:"systems"`
	Trials       []trial      `json:"trials"`
}

type systemInfo struct {
	Name        string `json:"name"`
	Description string `json:"description"`
}

type values map[string]float64

// trial is one measurement. The values of one with an Error do not count.
type trial struct {
	Round    int    `json:"round"`
	System   string `json:"system"`
	Scenario string `json:"scenario,omitempty"`
	shape
	// Rate is the records per second that an open loop offered.
	Rate     int       `json:"rate,omitempty"`
	Values   values    `json:"values,omitempty"`
	Timeline *timeline `json:"timeline,omitempty"`
	Error    string    `json:"error,omitempty"`
}

type timeline struct {
	// Points holds each interval's end in seconds, and its p50 and p99 in ms: 0 if no append completed.
	Points [][3]float64 `json:"points"`
	Events []event      `json:"events"`
}

type event struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

func (t *trial) describe() string {
	text := strings.TrimSpace(fmt.Sprintf("round %d, %s %s", t.Round, t.System, t.Scenario))
	if t.Connections > 0 {
		text += ", " + t.String()
	}
	if t.Rate > 0 {
		text += fmt.Sprintf(", %d/s", t.Rate)
	}
	return text
}

// series is the successful trials of one configuration, one from each round.
type series []trial

// figure is the median and range of a metric. It is NaN if nothing was measured.
type figure struct{ median, low, high float64 }

func (s series) getFigure(metric string) figure {
	var samples []float64
	for _, current := range s {
		if value, isPresent := current.Values[metric]; isPresent {
			samples = append(samples, value)
		}
	}
	if len(samples) == 0 {
		return figure{math.NaN(), math.NaN(), math.NaN()}
	}
	slices.Sort(samples)
	count := len(samples)
	return figure{median: (samples[(count-1)/2] + samples[count/2]) / 2, low: samples[0], high: samples[count-1]}
}

func (s series) getMedian(metric string) float64 { return s.getFigure(metric).median }

// listSeries returns each configuration of a scenario that any of systems ran.
func (r *results) listSeries(scenario string, systems ...string) []series {
	var list []series
	for _, current := range r.Trials {
		if current.Error != "" || current.Scenario != scenario || !slices.Contains(systems, current.System) {
			continue
		}
		index := slices.IndexFunc(list, func(s series) bool {
			return s[0].System == current.System && s[0].shape == current.shape && s[0].Rate == current.Rate
		})
		if index < 0 {
			index, list = len(list), append(list, nil)
		}
		list[index] = append(list[index], current)
	}
	return list
}

// findSeries returns the scenario's series with the given mode, or nil.
func (r *results) findSeries(scenario, system, mode string) series {
	for _, candidate := range r.listSeries(scenario, system) {
		if candidate[0].Mode == mode {
			return candidate
		}
	}
	return nil
}

// findBest returns the packed or unpacked series with the best median, or nil:
// the lowest p50 for a single client, and otherwise the highest rate.
func (r *results) findBest(scenario string, isPacked bool, systems ...string) (best series) {
	getScore := func(s series) float64 {
		if scenario == scenarioSingle {
			return -s.getMedian(metricP50)
		}
		return s.getMedian(metricRate)
	}
	for _, candidate := range r.listSeries(scenario, systems...) {
		if (candidate[0].Mode == modePacked) == isPacked && (best == nil || getScore(candidate) > getScore(best)) {
			best = candidate
		}
	}
	return best
}

func (r *results) listFailures() []trial {
	return slices.DeleteFunc(slices.Clone(r.Trials), func(t trial) bool { return t.Error == "" })
}

// roundFigure keeps three significant digits.
func roundFigure(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64) // The text is a number.
	return rounded
}

func loadResults(path string) (*results, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &results{}
	if err := json.Unmarshal(content, loaded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if loaded.Version != resultsVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, loaded.Version, resultsVersion)
	}
	return loaded, nil
}

func writeOutputs(r *results, directory string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	// One line for each trial keeps diffs readable.
	lines := strings.ReplaceAll(string(content), `{"round":`, "\n"+`{"round":`) + "\n"
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "results.json"), []byte(lines), 0o600),
		os.WriteFile(filepath.Join(directory, "results.md"), []byte(formatReport(r)), 0o600),
		writeSweepPlot(r, filepath.Join(directory, "latency-by-load.png")),
		writeTimelinePlot(r, filepath.Join(directory, "latency-over-time.png")))
}
