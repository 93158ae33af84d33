package history

import (
	"fmt"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// FenceChecker checks a log whose writers take it over from each other. A token is given by its epoch, which is 0 for none.
// Each method returns a violation or nil. It is safe for concurrent use, and its zero value is ready for use.
type FenceChecker struct {
	mutex sync.Mutex
	// ends holds the offset after the cursor of each fence that has returned.
	ends   map[ids.Epoch]ids.Offset
	newest ids.Epoch
	// appends is indexed by the number of an append.
	appends []fencedAppend
}

type fencedAppend struct {
	token              ids.Epoch
	isSaved, isRefused bool
	offset             ids.Offset
	isRead             bool
}

// RecordFence takes the result of a fence.
func (c *FenceChecker) RecordFence(token ids.Epoch, end ids.Offset) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.ends[token]; isKnown {
		return fmt.Errorf("two fences returned a token of epoch %d", token)
	} else if c.ends == nil {
		c.ends = map[ids.Epoch]ids.Offset{}
	}
	c.ends[token], c.newest = end, max(c.newest, token)
	return nil
}

// GetNewestToken returns the highest token that a fence has returned.
func (c *FenceChecker) GetNewestToken() ids.Epoch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.newest
}

// CheckSuccess is for an append or trim with token that has succeeded. newestAtStart is GetNewestToken from before the call.
func CheckSuccess(description string, token, newestAtStart ids.Epoch) error {
	if token < newestAtStart {
		return fmt.Errorf("%s with the token of epoch %d succeeded, but began after the fence of epoch %d had returned", description, token, newestAtStart)
	}
	return nil
}

// BeginAppend returns the number that the append's record must hold.
func (c *FenceChecker) BeginAppend(token ids.Epoch) (number int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appends = append(c.appends, fencedAppend{token: token})
	return len(c.appends) - 1
}

// EndAppend takes an outcome, which is unknown if neither flag is true.
func (c *FenceChecker) EndAppend(number int, offset ids.Offset, isSaved, isRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ended := &c.appends[number]
	ended.offset, ended.isSaved, ended.isRefused = offset, isSaved, isRefused
}

// CheckRecord takes each retained record once, after all calls have ended.
func (c *FenceChecker) CheckRecord(number int, offset ids.Offset) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if number < 0 || number >= len(c.appends) {
		return fmt.Errorf("offset %d holds a record that nobody appended", offset)
	}
	stored := &c.appends[number]
	switch {
	case stored.isRead:
		return fmt.Errorf("append %d is stored again at offset %d", number, offset)
	case stored.isRefused:
		return fmt.Errorf("append %d was refused, and is stored at offset %d", number, offset)
	case stored.isSaved && stored.offset != offset:
		return fmt.Errorf("append %d was acknowledged at offset %d, and is stored at %d", number, stored.offset, offset)
	}
	stored.isRead = true
	for token, end := range c.ends {
		if token > stored.token && offset >= end || token == stored.token && offset < end {
			return fmt.Errorf("offset %d holds an append with the token of epoch %d, but the fence of epoch %d ended the log at offset %d",
				offset, stored.token, token, end)
		}
	}
	return nil
}

// CheckSavedAreRead follows CheckRecord for every record from firstRetained on.
func (c *FenceChecker) CheckSavedAreRead(firstRetained ids.Offset) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for number, ended := range c.appends {
		if ended.isSaved && !ended.isRead && ended.offset >= firstRetained {
			return fmt.Errorf("append %d was acknowledged at offset %d, and is not in the log", number, ended.offset)
		}
	}
	return nil
}
