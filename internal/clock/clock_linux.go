// Package clock tells the time for bounds that must hold across a suspend of the machine.
//
// The monotonic reading of time.Now is CLOCK_MONOTONIC, which stops during a suspend, so a
// standby that slept for hours would measure its staleness in milliseconds.
package clock

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var startTime, startUptime = time.Now(), readUptime()

// Now is time.Now with a monotonic reading that follows CLOCK_BOOTTIME. Compare the result
// only with other results of Now: not through time.Since, a timer or a deadline.
func Now() time.Time { return makeTime(time.Now(), readUptime()) }

func readUptime() time.Duration {
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		panic(os.NewSyscallError("clock_gettime", err)) // Every kernel that Go supports has the clock.
	}
	return time.Duration(uptime.Nano())
}

// timeLayout is the start of a time.Time that has a monotonic reading. Time.Add would also
// move the wall clock, which has already counted the suspend, and which dates the batches.
type timeLayout struct {
	wall      uint64
	monotonic time.Duration
}

func makeTime(now time.Time, uptime time.Duration) time.Time {
	suspended := uptime - startUptime - now.Sub(startTime)
	(*timeLayout)(unsafe.Pointer(&now)).monotonic += suspended
	return now
}
