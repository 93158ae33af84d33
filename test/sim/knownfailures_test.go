package sim

import (
	"flag"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
)

var confirmsKnownFailuresFlag = flag.Bool("confirm-known-failures", false, "fail unless some seed still shows each known failure")

// maxConfirmationSeeds bounds the search for a known failure. Any change of the code changes
// the schedule of a seed, so an entry names none. One that 1% of the seeds show is missed once in 20,000 searches.
const maxConfirmationSeeds = 1000

// knownFailure is a fault of the product that a scenario shows under some seeds.
type knownFailure struct {
	test  string
	cause string
	// message matches the scenario's own assertion, with values of the magnitude that was seen.
	message *regexp.Regexp
}

const causeBursts = "the lower classes add about 3 ms to bursts of commits, which alone queue for up to 24"

// knownFailures concern latency only. No safety check can be listed.
var knownFailures = []knownFailure{
	{"TestWarmCandidateDoesNotFloodAFullInterface", causeBursts, regexp.MustCompile(`^the queueing delay is [23]\d\.\d+ms`)},
}

// findKnownFailure returns nil if the test has no entry.
func findKnownFailure(t *testing.T) *knownFailure {
	t.Helper()
	if index := slices.IndexFunc(knownFailures, func(known knownFailure) bool { return known.test == t.Name() }); index >= 0 {
		return &knownFailures[index]
	}
	return nil
}

// runSeeds fails t for each seed that ends in a failure other than the test's known one.
func runSeeds(t *testing.T, run func(seed uint64) *violation) {
	t.Helper()
	known := findKnownFailure(t)
	var isConfirmed atomic.Bool
	checkSeed := func(seed uint64) bool {
		switch failure := run(seed); {
		case failure == nil:
		case known != nil && failure.check == checkScenario && known.message.MatchString(failure.message):
			isConfirmed.Store(true)
			t.Logf("seed %d: known failure (%s): %v", seed, known.cause, failure)
		default:
			t.Errorf("seed %d: %v", seed, failure)
		}
		return !t.Failed()
	}
	forEachSeed(*firstSeedFlag, *scenarioSeedCountFlag, checkSeed)
	if known == nil || !*confirmsKnownFailuresFlag || isConfirmed.Load() || t.Failed() {
		return
	}
	forEachSeed(*firstSeedFlag+*scenarioSeedCountFlag, maxConfirmationSeeds, func(seed uint64) bool { return checkSeed(seed) && !isConfirmed.Load() })
	if !isConfirmed.Load() && !t.Failed() {
		t.Errorf("none of %d further seeds shows the known failure %q; remove it from knownFailures", maxConfirmationSeeds, known.message)
	}
}
