package sim

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"
)

// randomStream serves one purpose, so that a further draw for another purpose does not change its numbers.
type randomStream struct{ random *rand.Rand }

func deriveStream(seed uint64, purpose string) randomStream {
	return randomStream{rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", seed, purpose))))}
}

// hostStreams are the streams of one host. steps is the current stream during the steps of its processes.
type hostStreams struct{ steps, wakeups, network, disk randomStream }

func deriveHostStreams(seed uint64, label string) hostStreams {
	return hostStreams{
		steps: deriveStream(seed, label+"/steps"), wakeups: deriveStream(seed, label+"/wakeups"),
		network: deriveStream(seed, label+"/network"), disk: deriveStream(seed, label+"/disk"),
	}
}

// runWithStream makes stream the current one for run, and for the events without a process that run schedules.
func (s *scheduler) runWithStream(stream randomStream, run func()) {
	previous := s.randomStream
	s.randomStream = stream
	run()
	s.randomStream = previous
}

func (s randomStream) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration is uniform in [low, high].
func (s randomStream) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawScale is about log-uniform in [low, high], so that every order of
// magnitude is as likely as any other. It uses no floating point, whose
// rounding differs between processors.
func (s randomStream) drawScale(low, high time.Duration) time.Duration {
	octaveCount := 0
	for bound := low; bound < high; bound *= 2 {
		octaveCount++
	}
	low <<= s.random.IntN(octaveCount)
	return s.drawDuration(low, min(2*low, high))
}

// drawElement returns one of choices, or the zero value if there is none.
func drawElement[T any](random *rand.Rand, choices ...T) (chosen T) {
	if len(choices) > 0 {
		chosen = choices[random.IntN(len(choices))]
	}
	return chosen
}
