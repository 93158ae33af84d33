// Package traffic shares a host's network and its disk between commits and everything else.
//
// Commits never ask for bandwidth: they only report the bytes that they used and the delay
// that they saw. Every other Class asks first, and gets what the commits leave.
//
// The bottleneck is usually a queue outside the process, of unknown capacity, so a Scheduler
// learns it from the commits' delay, and predicts the queue from the bytes that enter it:
//
//   - It grants while the predicted queue is short. A commit that passes sooner shortens it.
//   - A delay that the prediction does not explain pauses the lower classes. If it then shrinks
//     it was their queue, and the capacity falls. Otherwise it is jitter, and is tolerated.
//   - A timer that is late shows that the process itself did not run. That time is no delay of the device.
//   - A device on which most commits queue is full, and is then used a little below its rate.
//
// Scheduler and Baseline are deterministic state machines, which the simulator runs.
// Limiter gives a Scheduler its lock and timer. DiskThrottle cuts reads and writes into short
// operations, and Credit is the flow control of a peer. See journal/traffic-classes.md.
package traffic
