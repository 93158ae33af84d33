package sim

import (
	"math/rand/v2"
	"time"
)

// event is one step of the simulation. With a process, it is dropped if that
// process has ended, and postponed while it is paused.
type event struct {
	at      time.Duration
	order   uint64
	process *process
	run     func()
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// scheduler owns simulated time and the only source of randomness.
type scheduler struct {
	now    time.Duration
	random *rand.Rand
	// events is a binary heap. container/heap would allocate for every push.
	events     []event
	eventCount uint64
}

func (s *scheduler) pushEvent(delay time.Duration, owner *process, run func()) {
	s.eventCount++
	added := event{at: s.now + max(0, delay), order: s.eventCount, process: owner, run: run}
	index := len(s.events)
	s.events = append(s.events, added)
	for ; index > 0 && added.precedes(&s.events[(index-1)/2]); index = (index - 1) / 2 {
		s.events[index] = s.events[(index-1)/2]
	}
	s.events[index] = added
}

func (s *scheduler) popEvent() event {
	first, last := s.events[0], s.events[len(s.events)-1]
	s.events = s.events[:len(s.events)-1]
	for index := 0; index < len(s.events); {
		child := 2*index + 1
		if child+1 < len(s.events) && s.events[child+1].precedes(&s.events[child]) {
			child++
		}
		if child >= len(s.events) || last.precedes(&s.events[child]) {
			s.events[index] = last
			break
		}
		s.events[index], index = s.events[child], child
	}
	s.now = first.at
	return first
}

// schedule runs an event that belongs to no process.
func (s *scheduler) schedule(delay time.Duration, run func()) { s.pushEvent(delay, nil, run) }

func (s *scheduler) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration is uniform in [low, high].
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawScale is about log-uniform in [low, high], so that every order of
// magnitude is as likely as any other. It uses no floating point, whose
// rounding differs between processors.
func (s *scheduler) drawScale(low, high time.Duration) time.Duration {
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

func selectElements[T any](elements []T, matches func(T) bool) (selected []T) {
	for _, element := range elements {
		if matches(element) {
			selected = append(selected, element)
		}
	}
	return selected
}
