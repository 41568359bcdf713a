package repostate

import "github.com/veltrane/packlog/internal/git/object"

// RecentUpdate describes one fast-forward of a ref by a batch of merges. No verdict depends on it.
type RecentUpdate struct {
	_ struct{} `cbor:",toarray"`
	// Old is the value of the ref before the update.
	Old object.ID
	// BuiltAt is the time at which the batch was built.
	BuiltAt Timestamp
	// AddedKeys concatenates the first 4 bytes of each commit that the new value reaches and Old does not. It may hold others too.
	AddedKeys []byte
}
