package producer

import "github.com/epochlog/epochlog/internal/protocol/wire"

// minCongestionWindow keeps a request waiting at the primary while the one before it is saved.
const minCongestionWindow = 2

// congestionWindow bounds the requests in flight after an overloaded primary has refused some, since each refusal
// wastes the transmission of all that follow it. It grows additively and shrinks multiplicatively.
type congestionWindow struct {
	// limit is 0 if there is none. savedCount counts the saved requests since it last changed.
	limit, savedCount int
}

func (w *congestionWindow) isFull(inFlightCount int) bool {
	return w.limit > 0 && inFlightCount >= w.limit
}

// observeResult takes a result that no earlier refusal has caused. inFlightCount includes its request.
func (w *congestionWindow) observeResult(code wire.Code, inFlightCount int) {
	if code == wire.CodeOverloaded {
		*w = congestionWindow{limit: max(minCongestionWindow, inFlightCount/2)}
	}
	if code != wire.CodeOK || w.limit == 0 {
		return
	}
	w.savedCount++
	if w.savedCount >= w.limit {
		*w = congestionWindow{limit: (w.limit + 1) % wire.MaxUnresolvedAppends}
	}
}
