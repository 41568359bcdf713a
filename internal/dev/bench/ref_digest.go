package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// refDigest is a checksum of the expected values of any number of refs. It is safe for concurrent use.
type refDigest struct {
	mutex    sync.Mutex
	checksum uint64
	refCount int
	// unknownUpdates holds the updates of failed pushes, which may have been applied, by ref.
	unknownUpdates map[string]gitclient.RefUpdate
}

func hashRef(name string, id object.ID) (hash uint64, refCount int) {
	if id.IsZero() {
		return 0, 0
	}
	return xxhash.Sum64(append([]byte(name), id.Bytes()...)), 1
}

// recordUpdate records a push of update that ended with pushErr. A failed push must be the last one of its ref.
func (d *refDigest) recordUpdate(update gitclient.RefUpdate, pushErr error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if pushErr != nil {
		if d.unknownUpdates == nil {
			d.unknownUpdates = map[string]gitclient.RefUpdate{}
		}
		d.unknownUpdates[update.Name] = update
		return
	}
	oldHash, oldCount := hashRef(update.Name, update.Old)
	newHash, newCount := hashRef(update.Name, update.New)
	d.checksum, d.refCount = d.checksum+newHash-oldHash, d.refCount+newCount-oldCount
}

// checkRefs fails unless refs are exactly the recorded ones.
func (d *refDigest) checkRefs(refs []gitclient.Ref) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var listed refDigest
	for name, update := range d.unknownUpdates {
		if update.New.IsZero() && !slices.ContainsFunc(refs, func(ref gitclient.Ref) bool { return ref.Name == name }) {
			listed.recordUpdate(gitclient.RefUpdate{Name: name, New: update.Old}, nil)
		}
	}
	for _, ref := range refs {
		if update := d.unknownUpdates[ref.Name]; update.New == ref.ID {
			ref.ID = update.Old
		}
		listed.recordUpdate(gitclient.RefUpdate{Name: ref.Name, New: ref.ID}, nil)
	}
	if listed.checksum != d.checksum {
		return fmt.Errorf("the %d listed refs differ from the %d acknowledged ones", listed.refCount, d.refCount)
	}
	return nil
}

// checkListing is checkRefs for the refs of repository that start with prefix, apart from the expiring ones.
func (d *refDigest) checkListing(ctx context.Context, client *gitclient.Client, repository, prefix string) error {
	refs, err := client.ListRefs(ctx, repository, prefix)
	if err == nil {
		err = d.checkRefs(slices.DeleteFunc(slices.Clone(refs), func(ref gitclient.Ref) bool { return isExpiringBranch(ref.Name) }))
	}
	if err != nil {
		return fmt.Errorf("after the run, %s* of %s: %w", prefix, repository, err)
	}
	return nil
}
