// Command benchmarks measures the hardware's floor, epochlog and its peers in one
// run on one disk, and writes a table, JSON and plots. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/experiment"
)

// settings holds the command line.
type settings struct {
	systems, scenarios                []string
	directory, outputDirectory        string
	postgresDirectory, renderPath     string
	roundCount, rate, connectionCount int
	sweepRates                        []int
	duration                          time.Duration
	allowsMemoryBacked                bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "benchmarks:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string, output, progress io.Writer) error {
	s, err := parseSettings(arguments, progress)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.outputDirectory, 0o700); err != nil {
		return err
	}
	var measured *results
	if s.renderPath != "" {
		measured, err = loadResults(s.renderPath)
	} else {
		measured, err = runSuite(ctx, s, progress)
	}
	if measured == nil {
		return err
	}
	fmt.Fprint(output, formatReport(measured))
	err = errors.Join(err, writeOutputs(measured, s.outputDirectory))
	if failureCount := len(measured.listFailures()); failureCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d measurements failed", failureCount))
	}
	return err
}

func parseSettings(arguments []string, output io.Writer) (*settings, error) {
	s := &settings{}
	flags := pflag.NewFlagSet("benchmarks", pflag.ContinueOnError)
	flags.SetOutput(output)
	flags.StringSliceVar(&s.systems, "systems", systemNames, "systems to measure")
	flags.StringSliceVar(&s.scenarios, "scenarios", scenarioNames, "scenarios to run; the floor is always measured")
	flags.IntVar(&s.roundCount, "rounds", 1, "number of rounds; each measures every system, and the order alternates")
	flags.DurationVar(&s.duration, "duration", 2*time.Second, "length of one trial, after a warmup of a quarter of it, at most 1s")
	flags.StringVar(&s.directory, "directory", devcluster.GetDiskTemporaryDirectory(), "directory on the disk to measure")
	flags.StringVar(&s.outputDirectory, "output", "results", "directory for the table, the JSON and the plots")
	flags.StringVar(&s.postgresDirectory, "postgres", "", "PostgreSQL's bin directory (default: the newest in /usr/lib/postgresql)")
	flags.StringVar(&s.renderPath, "render", "", "measure nothing, and write the table and the plots of this results.json")
	flags.IntVar(&s.rate, "rate", experiment.FullRate, "records/s of the birchmoor scenario")
	flags.IntVar(&s.connectionCount, "connections", experiment.FullConnections, "connections of the concurrent and birchmoor scenarios, and the most that any trial opens")
	flags.IntSliceVar(&s.sweepRates, "sweep-rates", []int{2500, 5000, 10_000, 20_000, 40_000, 80_000, 160_000, 320_000}, "records/s of the sweep, which ends at the first that is not sustained")
	flags.BoolVar(&s.allowsMemoryBacked, "allow-memory-backed", false, "run on tmpfs, to test this program; no target is evaluated")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if flags.NArg() > 0 {
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	if slices.Min(append([]int{s.roundCount, s.rate, s.connectionCount, int(s.duration)}, s.sweepRates...)) <= 0 {
		return nil, errors.New("--rounds, --rate, --connections, --duration and --sweep-rates must be positive")
	}
	slices.Sort(s.sweepRates)
	return s, errors.Join(checkNames("--systems", s.systems, systemNames), checkNames("--scenarios", s.scenarios, scenarioNames))
}

func checkNames(flag string, names, known []string) error {
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has %q, expected one of %s", flag, name, strings.Join(known, ", "))
		}
	}
	return nil
}
