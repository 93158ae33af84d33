// Package retention is the cluster's one account of who has which log, and who must keep it.
//
// A holder is a member or the archive. It has the saved log that it stores and does not know to
// be damaged. It claims its windows, and its hold: all log after its last durable acknowledgement.
// What it claims and lacks, it is missing.
//
// Decide is a pure function from the configuration and the holders' reports to a Plan:
//
//  1. A node keeps its own windows, and whatever any holder is missing. It leaves a member's
//     missing log to the archive only if the archive has it and that member has read there.
//  2. A node fetches what it is missing, and the holds of the others.
//  3. The archive expires only what nobody claims.
//  4. Unknown is not empty. A silent holder is no copy, and still misses what it last missed and
//     everything since. One that has never reported may have anything, and misses everything.
//  5. A change of a window applies to a member once it has reported in that epoch. Until then it
//     misses all that a longer window covers. After a trim or a shorter window, the nodes keep
//     what its own window covers, unless they are short of space.
//  6. Log that existed while a window covered it is owed to that window. If no holder has it, it is
//     lost. The configuration's baseline says which that is, and none is given up before it does.
//  7. Every node keeps and fetches the log from the slowest consumer's cursor on. The archive keeps it, and it is owed.
//
// The primary runs Decide, and sends each member its part. It also sends a wire.Ledger to the wait
// set, from which the next primary comes. An operator's command reads the same account from
// the nodes' Reports, as a Coverage. See journal/retention.md and journal/coverage.md.
package retention
