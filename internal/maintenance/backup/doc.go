// Package backup holds the tests that span its subpackages, which keep snapshots of a bucket in a second store:
//
//	archive   the stored format of a backup
//	capture   creates a snapshot
//	restore   writes a snapshot, or one repository of it, to a bucket
//	check     verifies a snapshot
//	prune     removes snapshots, and the blobs that only they use
//	transfer  moves large objects in bounded memory
//
// docs/backup-format.md states the invariants, and derives the order of reads, writes and deletions from them.
package backup
