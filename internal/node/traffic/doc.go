// Package traffic shares a host's network and its disk between commits and everything else.
//
// Commits never ask for bandwidth: they only report the bytes that they used and the delay
// that they saw. Every other Class asks first, and gets what the commits leave.
//
// The bottleneck is usually a queue outside the process, of unknown capacity, so a Scheduler
// steers by delay, with two mechanisms:
//
//   - It pauses the lower classes while the delay is above its baseline, which drains the queue.
//   - It limits all traffic to a little more than the highest recent rate, which bounds how
//     far the queue can grow before the next delay sample arrives.
//
// Scheduler and Baseline are deterministic state machines, which the simulator runs.
// Limiter gives a Scheduler its lock and timer. See journal/traffic-classes.md.
package traffic
