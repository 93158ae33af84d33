package operator

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Each method here runs one command, enters its effect in the ledger, and reports whether it was committed.

// lossFlag says whether a command has --allow-history-loss.
type lossFlag bool

const (
	keepHistory lossFlag = false
	allowLoss   lossFlag = true
)

func (c *cluster) submitWithFlag(flag lossFlag, arguments ...string) bool {
	c.t.Helper()
	if flag == allowLoss {
		arguments = append(arguments, "--allow-history-loss")
	}
	return c.submit(arguments...)
}

// parseWindow returns nil for "default".
func (c *cluster) parseWindow(text string) *topology.HistoryWindow {
	if text == "default" {
		return nil
	}
	window, err := topology.ParseHistoryWindow(text)
	c.Must(err)
	return &window
}

// listUnprotected returns the saved records that no running, complete member but excluded stores for a window of its own.
// Whoever gives up the copy of excluded may lose them.
func (c *cluster) listUnprotected(excluded string) offsetSet {
	unprotected := newOffsetSet(0, c.ledger.getSavedEnd()+maxAppendRecords)
	for _, member := range c.status.Members {
		if member.Name != excluded && member.Complete && c.removals[member.Name] == nil && c.isAvailable(member.Name) && !slices.Contains(c.wiped, member.Name) {
			stored, lastSegmentOffset := c.inspectDisk(member.Name)
			kept := stored.certain.Union(newOffsetSet(lastSegmentOffset, unbounded))
			unprotected = unprotected.Subtract(kept.Intersect(c.ledger.listRequiredOf(member.Name).Union(newOffsetSet(c.ledger.getSavedEnd(), unbounded))))
		}
	}
	return unprotected
}

// giveUpCopy runs a command that may end the window of a member, or its copy of the log.
func (c *cluster) giveUpCopy(name string, flag lossFlag, updateLedger func(), arguments ...string) bool {
	c.t.Helper()
	unprotected := c.listUnprotected(name)
	stored := c.takeInventory(c.status.listMembers())
	lastCopies := stored.listAbsent(name).Intersect(stored.disks[name].certain).Intersect(c.ledger.listRequired(c.ledger.own[name]))
	previous := c.ledger.own[name]
	if !c.submitWithFlag(flag, arguments...) {
		return false
	}
	if flag == allowLoss {
		c.ledger.orphans = nil
		c.ledger.excuse(unprotected, c.ledger.listPromises()...)
	}
	updateLedger()
	if lost := lastCopies.Intersect(c.ledger.listCovered(previous)); flag == allowLoss && c.ledger.own[name] == nil && len(lost.Subtract(c.listNearlyCovered(c.ledger.policy.window))) > 0 {
		c.expectLossShown(lost)
	}
	return true
}

// listNearlyCovered returns a superset of what window has covered in the last seconds, since the ledger's windows are too short.
func (c *cluster) listNearlyCovered(window topology.HistoryWindow) offsetSet {
	if window.Bytes > 0 {
		window.Bytes = window.Bytes*3/2 + 16*segmentBytes
	} else if window.Age > 0 {
		window.Age += 20 * clockTolerance
	}
	return newOffsetSet(c.ledger.findStart(window), unbounded)
}

// startProcess returns once the process has read its bundle, which the command that adds it writes again.
func (c *cluster) startProcess(name, site string, isWitness bool) devcluster.Definition {
	process, err := c.AddProcess(name, site, isWitness)
	c.Must(errors.Join(err, c.Resume(name)))
	clustertest.WaitUntil(c.t, func() error {
		conn, err := net.Dial("tcp", process.Address)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return process
}

func (c *cluster) addStandby(name, site, window string, limits devcluster.Limits) bool {
	c.t.Helper()
	process := c.startProcess(name, site, false)
	c.Must(c.SetLimits(limits, name))
	arguments := []string{"standby", "add", name, "--site", site, "--address", process.Address}
	if window != "default" {
		arguments = append(arguments, "--history", window)
	}
	if !c.submit(arguments...) {
		return false
	}
	delete(c.removals, name)
	c.ledger.setOwnWindow(name, c.parseWindow(window))
	return true
}

// removal is a committed request to remove a member.
type removal struct {
	flag lossFlag
	// stored is what the member had. The policy's window in it must keep copyCount copies.
	stored    offsetSet
	copyCount int
}

// listHolders returns the members, other than excluded, that can take a copy from a retiring one.
func (c *cluster) listHolders(excluded ...string) []string {
	return slices.DeleteFunc(c.status.listMembers(), func(name string) bool {
		return slices.Contains(excluded, name) || c.removals[name] != nil || !c.isAvailable(name)
	})
}

func (c *cluster) removeStandby(name string, flag lossFlag) bool {
	c.t.Helper()
	stored, _ := c.inspectDisk(name)
	started := &removal{flag: flag, stored: stored.certain.Intersect(c.ledger.listRequired(c.ledger.policy))}
	holders := c.listHolders(name)
	if member := c.status.findMember(name); member.Reachable && member.Connected && member.Readable && c.isAvailable(name) {
		started.copyCount = min(c.syncStandbys+1, len(holders))
	}
	savedEnd := c.ledger.getSavedEnd()
	return c.giveUpCopy(name, flag, func() {
		for _, earlier := range c.removals {
			earlier.copyCount = min(earlier.copyCount, len(holders))
		}
		if earlier := c.removals[name]; earlier != nil {
			started.flag = started.flag || earlier.flag
		}
		c.removals[name] = started
		if ended := c.ledger.setOwnWindow(name, nil); flag == keepHistory {
			c.ledger.addOrphan(ended, savedEnd)
		}
	}, "standby", "remove", name)
}

func (c *cluster) resyncStandby(name string) bool {
	c.t.Helper()
	isCommitted := c.submit("standby", "resync", name)
	if started := c.removals[name]; isCommitted && started != nil {
		started.copyCount = 0
	}
	return isCommitted
}

func (c *cluster) setMemberWindow(name, text string, flag lossFlag) bool {
	c.t.Helper()
	window := c.parseWindow(text)
	return c.giveUpCopy(name, flag, func() {
		if c.removals[name] != nil {
			return
		}
		// What the remaining windows cover now may expire by them.
		remaining := c.listNearlyCovered(c.ledger.policy.window)
		if window != nil {
			remaining = remaining.Union(c.listNearlyCovered(*window))
		}
		if ended := c.ledger.setOwnWindow(name, window); flag == keepHistory {
			c.ledger.addOrphan(ended, int(remaining.GetFirst().Offset))
		}
	}, "standby", "set", name, "history", text)
}

func (c *cluster) setPolicyWindow(text string) bool {
	c.t.Helper()
	window, key := c.parseWindow(text), "history_bytes"
	if window.UntilTrim {
		key, text = "history_until_trim", "true"
	} else if window.Age > 0 {
		key = "history_age"
	}
	isCommitted := c.submit("policy", "set", key, text)
	if isCommitted {
		c.ledger.setPolicy(*window)
	}
	return isCommitted
}

// setPolicy is for every key but those of the window and archive_url.
func (c *cluster) setPolicy(key, value string) bool {
	c.t.Helper()
	if !c.submit("policy", "set", key, value) {
		return false
	}
	switch key {
	case "sync_standbys":
		c.syncStandbys, _ = strconv.Atoi(value)
		for _, started := range c.removals {
			started.copyCount = min(started.copyCount, c.syncStandbys+1)
		}
	case "max_hold_bytes":
		c.hasHoldLimit = value != "0"
		c.mayForceLoss = c.mayForceLoss || c.hasHoldLimit
	case "archive_on_full":
		c.allowsGap = c.allowsGap || value == "gap"
	case "archive_age":
		c.archiveAge, c.ledger.orphans = *c.parseWindow(strings.Replace(value, "forever", "until_trim", 1)), nil
		if archive := c.ledger.archive; archive != nil {
			archive.bounds, archive.window = archive.bounds.Intersect(newOffsetSet(c.ledger.findStart(archive.window), unbounded)), c.archiveAge
		}
	}
	return true
}

func (c *cluster) trimLog(offset int, flag lossFlag) bool {
	c.t.Helper()
	isCommitted := c.submitWithFlag(flag, "trim", strconv.Itoa(offset))
	if isCommitted {
		c.ledger.trim(offset, bool(flag))
		if archive := c.ledger.archive; archive != nil && len(c.listArchivedObjects()) == 0 { // It may have yet to start.
			archive.bounds = archive.bounds.Subtract(newOffsetSet(0, offset))
		}
	}
	return isCommitted
}

// setArchive starts a new archive, or none if next is nil.
func (c *cluster) setArchive(next *store, flag lossFlag) bool {
	c.t.Helper()
	url, unprotected := "none", c.listUnprotected("")
	if next != nil {
		url = "file://" + next.mountPoint
	}
	if !c.submitWithFlag(flag, "policy", "set", "archive_url", url) {
		return false
	}
	if c.store != nil && flag == keepHistory && c.cancelPendingArchiveChange() {
		return false
	}
	if c.store, c.ledger.archive, c.ledger.orphans = next, nil, nil; flag == allowLoss {
		c.ledger.excuse(unprotected, c.ledger.listPromises()...)
	}
	if next != nil {
		c.ledger.startArchive(c.archiveAge)
	}
	return true
}

// cancelPendingArchiveChange returns false if the change has taken effect. A fault may delay that without limit.
func (c *cluster) cancelPendingArchiveChange() (isCanceled bool) {
	c.t.Helper()
	previousURL := "file://" + c.store.mountPoint
	c.waitUntil(func(current *status) error {
		if isCanceled = current.Archive != nil && current.Archive.URL == previousURL; !isCanceled {
			return nil
		}
		if result := c.Run("", "policy", "set", "archive_url", previousURL, "--yes", "--if-epoch", strconv.Itoa(current.Epoch)); result.Status != 0 {
			return fmt.Errorf("cancel the change of archive_url: %v", result)
		}
		return nil
	})
	return isCanceled
}

func (c *cluster) releaseArchive() bool {
	c.t.Helper()
	archived := c.takeInventory(nil).archived
	if !c.submit("archive", "release") {
		return false
	}
	c.ledger.excuse(newOffsetSet(0, c.ledger.getSavedEnd()+maxAppendRecords).Subtract(archived), c.ledger.archive)
	return true
}

func (c *cluster) addWitness(name, site string) bool {
	c.t.Helper()
	process := c.startProcess(name, site, true)
	return c.submit("witness", "add", name, "--site", site, "--address", process.Address)
}

func (c *cluster) replaceWitness(oldName, name string) bool {
	c.t.Helper()
	process := c.startProcess(name, c.FindProcess(oldName).Site, true)
	return c.submit("witness", "replace", oldName, name, "--address", process.Address)
}
