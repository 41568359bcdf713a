package repolog

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A repair deletes the checkpoints that are stored within GetRepairCheckInterval of its marker, and
// the writer of a later one deletes it itself. See journal/bug-running-instance-checkpoints-after-repair.md.

// GetRepairCheckInterval returns how long after its listing a writer can finish a checkpoint without another listing.
func (r *Reader) GetRepairCheckInterval() time.Duration {
	return r.client.toDuration(maxRepairCheckAge)
}

// deleteIfRepaired follows a write of the checkpoint or ref table under key, and deletes it if a repair may have overlapped that write.
func (r *Reader) deleteIfRepaired(ctx context.Context, key string) error {
	if err := r.renewRepairCheck(ctx); err != nil || !r.repairs.isRepaired.Load() {
		return err
	}
	err := r.store.Delete(ctx, key)
	if err == nil && errors.Is(r.confirmStateAfterRepair(ctx), errRepaired) { // Other instances may have loaded the former state from key.
		err = r.store.Put(ctx, keys.GetRepairMarkerPrefix(r.name)+rand.Text(), objstore.NewBody(nil))
	}
	return errors.Join(errRepaired, err)
}
