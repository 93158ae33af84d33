package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// reattachableState is what an appointment would make of the detached ranges of an empty log.
// Damage in their last segment shortens that, and only a read finds it.
type reattachableState struct {
	// scanned and scannedIntact are the last detached range and the intact ones at the scan that gave kept and keptTerm.
	scanned, kept ids.Range
	scannedIntact []ids.Range
	keptTerm      ids.Term
	isScanning    bool
	scanCheck     timer
}

// findReattachable returns the whole last detached range until it has been scanned.
func (f *follower) findReattachable() (kept ids.Range, lastTerm ids.Term, isFound bool) {
	if kept, lastTerm, isFound = f.node.log.FindLastDetached(); isFound && kept == f.scanned {
		return f.kept, f.keptTerm, true
	}
	return kept, lastTerm, isFound
}

// scanReattachable reads nothing while a primary sends, which is about to fill the log. The link of a silent one stays open.
func (f *follower) scanReattachable(now time.Time) {
	log := f.node.log
	hearsPrimary := f.link != nil && now.Sub(f.echoedAt) < f.node.getFailureTimeout()/2
	if hearsPrimary || f.isDiscarding || f.isScanning || log.GetState().End.Position > 0 {
		return
	}
	last, _, isFound := log.FindLastDetached()
	intact := log.ListIntactRanges(0)
	if !isFound || last == f.scanned && slices.Equal(intact, f.scannedIntact) || !f.scanCheck.fire(now, maintenanceInterval) {
		return
	}
	f.isScanning = true
	var kept ids.Range
	var keptTerm ids.Term
	f.node.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: true,
		run: func(disk *Disk) (err error) {
			kept, keptTerm, err = disk.Log.ScanReattachable()
			return err
		},
		complete: func(_ time.Time, err error) {
			if f.isScanning = false; err == nil { // Otherwise a later tick tries again.
				f.scanned, f.scannedIntact, f.kept, f.keptTerm = last, intact, kept, keptTerm
			}
		},
	})
}
