package client

// unlock releases the mutex and sends what the producer has ready. Callbacks
// that are due run on another goroutine, since the caller may hold a lock that
// they need.
func (c *Client) unlock() {
	if c.claimDelivery() {
		go func() {
			c.mutex.Lock()
			c.deliverCallbacks()
			c.transmitRequests()
		}()
	}
	c.transmitRequests()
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

func (c *Client) hasDeliveries() bool { return c.producer.HasCompletions() || len(c.hookCalls) > 0 }

// deliverCallbacks runs callbacks and hooks in order, and releases the mutex meanwhile.
func (c *Client) deliverCallbacks() {
	for c.hasDeliveries() {
		completions, hookCalls := c.producer.TakeCompletions(c.spareCompletions), c.hookCalls
		c.hookCalls = nil
		c.notifyWaiters()
		c.mutex.Unlock()
		for _, hookCall := range hookCalls {
			hookCall()
		}
		for _, completion := range completions {
			completion.Done(completion.Offset, completion.Err)
		}
		clear(completions)
		c.mutex.Lock()
		c.spareCompletions = completions
	}
	c.isDelivering = false
}
