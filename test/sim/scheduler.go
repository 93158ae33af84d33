package sim

import "time"

// event is one step of the simulation. With a process, it is dropped if that
// process has ended, and postponed while it is paused.
type event struct {
	at      time.Duration
	order   uint64
	process *process
	// stream is the current one when it was scheduled, and again while it runs.
	stream randomStream
	run    func()
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// scheduler owns simulated time.
type scheduler struct {
	now time.Duration
	// randomStream is the current one: that of the host whose step runs, of the action, or of the script.
	randomStream
	// events is a binary heap. container/heap would allocate for every push.
	events     []event
	eventCount uint64
}

func (s *scheduler) pushEvent(delay time.Duration, owner *process, run func()) {
	s.eventCount++
	added := event{at: s.now + max(0, delay), order: s.eventCount, process: owner, stream: s.randomStream, run: run}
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

func selectElements[T any](elements []T, matches func(T) bool) (selected []T) {
	for _, element := range elements {
		if matches(element) {
			selected = append(selected, element)
		}
	}
	return selected
}
