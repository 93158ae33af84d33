package client

// claimDelivery reports whether the caller must run deliverCallbacks. Only one goroutine
// delivers at a time, and it takes over what others make due.
func (g *group) claimDelivery() bool {
	if g.isDelivering || !g.hasDeliveries() {
		return false
	}
	g.isDelivering = true
	return true
}

func (g *group) hasDeliveries() bool { return len(g.completed) > 0 || len(g.hookCalls) > 0 }

// deliverCallbacks runs callbacks and hooks in order, and releases the mutex meanwhile.
func (g *group) deliverCallbacks() {
	for g.hasDeliveries() {
		completions, hookCalls := g.spareCompletions, g.hookCalls
		for _, c := range g.completed {
			if c.isCompleted = false; len(completions) == 0 {
				completions = c.session.Producer.TakeCompletions(completions)
			} else {
				completions = append(completions, c.session.Producer.TakeCompletions(nil)...)
			}
		}
		clear(g.completed)
		g.completed, g.hookCalls, g.spareCompletions = g.completed[:0], nil, nil
		g.mutex.Unlock()
		for _, hookCall := range hookCalls {
			hookCall()
		}
		for _, completion := range completions {
			completion.Done.Complete(completion.Outcome)
		}
		clear(completions)
		g.mutex.Lock()
		g.spareCompletions = completions[:0]
	}
	g.isDelivering = false
}
