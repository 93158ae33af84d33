package client

// unlock releases the mutex and sends what the producer has ready. Callbacks
// that are due run on another goroutine, since the caller may hold a lock that
// they need.
func (c *Client) unlock() {
	if c.claimDelivery() {
		go func() {
			c.mutex.Lock()
			c.deliverCallbacks()
			c.sendAndUnlock()
		}()
	}
	c.sendAndUnlock()
}

// claimDelivery reports whether the caller must run deliverCallbacks. Only one goroutine
// delivers at a time, and it takes over what others make due.
func (c *Client) claimDelivery() bool {
	if c.isDelivering || !c.hasDeliveries() {
		return false
	}
	c.isDelivering = true
	return true
}

func (c *Client) hasDeliveries() bool {
	return c.session.Producer.HasCompletions() || len(c.hookCalls) > 0
}

// deliverCallbacks runs callbacks and hooks in order, and releases the mutex meanwhile.
func (c *Client) deliverCallbacks() {
	for c.hasDeliveries() {
		completions, hookCalls := c.session.Producer.TakeCompletions(c.spareCompletions), c.hookCalls
		c.hookCalls = nil
		c.mutex.Unlock()
		for _, hookCall := range hookCalls {
			hookCall()
		}
		for _, completion := range completions {
			completion.Done.Complete(completion.Outcome)
		}
		clear(completions)
		c.mutex.Lock()
		c.spareCompletions = completions
	}
	c.isDelivering = false
}
