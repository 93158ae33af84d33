// Package logview reads and writes the records in which a log stores a PostgreSQL database's WAL.
//
// The log holds one database's WAL, ordered by timeline and LSN.
// A section is the part of one WAL segment that was written on one
// timeline. It starts with a record that holds the timeline's history file, so
// the log can be trimmed at any section, and continues with records of WAL.
// Each record has this header; integers are little-endian.
//
//	 0  magic           "PGWL"
//	 4  version         u8   1 for kinds 1 and 2, 2 for kinds 3 and 4, 3 for kind 5, 4 for kind 6, 4 to 6 for kind 7
//	 5  kind            u8   1 starts a section, 2 is WAL, 3 is a fence without a time, 4 lifts a fence, 5 is a fence,
//	                         6 is up to 1 MiB of WAL as one S2 block, 7 is the state of the source as JSON
//	 6  segment size    u8   base-2 logarithm of wal_segment_size
//	 7  optional        u8   1 for kind 7, which readers before version 4 therefore skip, and otherwise 0
//	 8  system ID       u64
//	16  timeline        u32
//	20  LSN             u64  of the first byte of WAL
//	28  section offset  u64  of the log record that starts this section
//
// A fence and its lifting are only a header, whose LSN and section offset are
// zero; see [Fence]. Kind 5 adds the clock of the replica as a u64 of Unix microseconds, and for kind 3 the log's
// own timestamp applies. Kind 7 has such a header too; see [SourceState].
// Readers skip records of other writers, which a log accepted until it had a kind.
package logview
