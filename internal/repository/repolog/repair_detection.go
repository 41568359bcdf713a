package repolog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A repair may rebuild a slot with other content than a running instance has applied. It stores a new repair
// marker, whose key every listing of the log shows. See journal/bug-running-instance-checkpoints-after-repair.md.

// maxRepairCheckAge is the age of the last listing up to which a checkpoint is stored without another.
const maxRepairCheckAge = maxProbeAge

var errRepaired = fmt.Errorf("%w: the log was repaired after this process loaded it", objstore.ErrUnavailable)

// repairDetector compares the repair markers of each listing with those of the first. It is safe for concurrent use.
type repairDetector struct {
	isRepaired atomic.Bool
	// firstListedRepair is nil until a listing shows a marker.
	firstListedRepair atomic.Pointer[listedRepair]
	// stateComparison is nil until confirmStateAfterRepair starts it.
	stateComparison atomic.Pointer[evidenceRead]

	mutex       sync.Mutex
	initialKeys []string
	// listedAt is when the last listing was sent, or zero.
	listedAt time.Time
}

// observeMarkers reports whether markerKeys holds a key that the first listing lacked.
func (d *repairDetector) observeMarkers(markerKeys []string, sentAt time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.listedAt.IsZero() {
		d.initialKeys = markerKeys
	}
	d.listedAt = sentAt
	return slices.ContainsFunc(markerKeys, func(key string) bool { return !slices.Contains(d.initialKeys, key) })
}

func (d *repairDetector) getListingTime() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.listedAt
}

func (r *Reader) observeRepairMarkers(markerKeys []string, sentAt time.Time) {
	if r.repairs.observeMarkers(markerKeys, sentAt) {
		r.reportRepair()
	}
}

// reportRepair makes IsRolledBack true and ends the writes of checkpoints and tails. Uploads and slots then need confirmStateAfterRepair.
func (r *Reader) reportRepair() {
	if r.repairs.isRepaired.Swap(true) {
		return
	}
	r.client.startTask(func(ctx context.Context) {
		r.client.options.Logger.InfoContext(ctx, "loading a repaired log again", "repository", r.name)
		if !r.tail.hasWritten.Load() {
			return
		}
		if err := r.store.Delete(ctx, keys.GetTailKey(r.name)); err != nil { // It may hold the former content of a rebuilt slot.
			r.client.options.Logger.WarnContext(ctx, "deleting the tail failed", "repository", r.name, "error", err)
		}
	})
}

// renewRepairCheck lists the log if the last listing is older than maxRepairCheckAge.
func (r *Reader) renewRepairCheck(ctx context.Context) (err error) {
	if r.client.getAge(r.repairs.getListingTime()) > maxRepairCheckAge {
		_, err = r.listLog(ctx)
	}
	return err
}
