// Package backup keeps base backups of a PostgreSQL database in the archive of its log.
// docs/internals/formats.md describes the objects, and journal/postgres-backups.md the reasons.
//
// These invariants hold for any number of concurrent commands:
//
//   - An object is written once. A backup's Descriptor and its copy are written last, and deleted first.
//   - No object says that a backup can be restored. Each command derives that from the objects
//     that exist and from the log's WAL, so no expiry, trim or override leaves a stale claim.
//   - A backup that has finished is deleted only if others are shown to restore all that it does, or would after a repair.
//   - A part names its backup and its index, and needs no other object to be checked or extracted.
package backup
