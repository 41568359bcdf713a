package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/process/parallel"
)

const (
	// snapshotKeyFormat splits the inverted number, because file-backed stores list in time per sibling.
	snapshotKeyFormat       = snapshotsRoot + "%06x/%02x"
	snapshotReadConcurrency = 64
)

// ErrNoSnapshot reports a snapshot that was never created, or was removed.
var ErrNoSnapshot = errors.New("no such snapshot")

// ErrSuperseded reports that another process has created the snapshot with the same number.
var ErrSuperseded = errors.New("another process has created the next snapshot")

// Snapshot is the commit record of a snapshot. Its JSON form is the output of the commands.
type Snapshot struct {
	// Number counts from 1 without gaps. The snapshot uses only blobs of its predecessor and of generation Number.
	Number uint64 `cbor:"1,keyasint" json:"snapshot"`
	// StartedAt precedes the first read of the source.
	StartedAt  time.Time `cbor:"2,keyasint" json:"started_at"`
	FinishedAt time.Time `cbor:"3,keyasint" json:"finished_at"`
	Source     Source    `cbor:"4,keyasint" json:"source"`
	Totals     `cbor:"5,keyasint"`
	Index      BlobRef `cbor:"6,keyasint" json:"-"`
	// SourceClockLead is how far the clock of the source's store was ahead of StartedAt, or 0 if that is within objstore.MaxClockSkew.
	SourceClockLead time.Duration `cbor:"7,keyasint,omitempty" json:"-"`
	// IsUnreadable means that the stored record is damaged, so that only Number is set.
	IsUnreadable bool `cbor:"-" json:"unreadable,omitempty"`
	// MayBeIntact means that the record is unreadable only because the store fails its reads.
	MayBeIntact bool `cbor:"-" json:"-"`
}

// Source identifies the bucket of which a snapshot was taken.
type Source struct {
	URL      string `cbor:"1,keyasint" json:"store"`
	Endpoint string `cbor:"2,keyasint,omitempty" json:"s3_endpoint,omitempty"`
	Region   string `cbor:"3,keyasint,omitempty" json:"region,omitempty"`
	// RestoreID is that of the restore that filled the bucket, if any. It tells apart two buckets under one URL.
	RestoreID string `cbor:"4,keyasint,omitempty" json:"-"`
	// Addressing is the value of --s3-addressing.
	Addressing string `cbor:"5,keyasint,omitempty" json:"-"`
}

// Totals describes a set of index entries.
type Totals struct {
	// RepositoryCount includes the logs of deleted and renamed repositories.
	RepositoryCount int64 `cbor:"1,keyasint" json:"repositories"`
	// DamagedCount counts the entries with a Problem.
	DamagedCount int64 `cbor:"2,keyasint" json:"damaged_repositories"`
	SlotCount    int64 `cbor:"3,keyasint" json:"slots"`
	// ByteCount is the size of the entries' blobs, most of which other snapshots share.
	ByteCount int64 `cbor:"4,keyasint" json:"bytes"`
}

func (t *Totals) add(other Totals) {
	t.RepositoryCount += other.RepositoryCount
	t.DamagedCount += other.DamagedCount
	t.SlotCount += other.SlotCount
	t.ByteCount += other.ByteCount
}

// GetSnapshotKey returns the key of the record of a snapshot.
func GetSnapshotKey(number uint64) string {
	inverted := math.MaxUint32 - number
	return fmt.Sprintf(snapshotKeyFormat, inverted>>8, inverted&0xff)
}

func parseSnapshotKey(key string) (number uint64, ok bool) {
	var high, low uint64
	_, err := fmt.Sscanf(key, snapshotKeyFormat, &high, &low)
	number = math.MaxUint32 - (high<<8 | low)
	return number, err == nil && key == GetSnapshotKey(number)
}

// CommitSnapshot makes snapshot exist, or returns ErrSuperseded. All its blobs must be stored.
func (a Archive) CommitSnapshot(ctx context.Context, snapshot Snapshot) error {
	data := encodeFrame(snapshotMagic, snapshot)
	isStored, err := objstore.CreateOrCompare(ctx, a.Store, GetSnapshotKey(snapshot.Number), data)
	if err == nil && !isStored {
		return ErrSuperseded
	}
	return err
}

// RemoveSnapshot empties the record of a snapshot, which must not be the newest. The key
// stays, or a paused process could create that snapshot again after its blobs are deleted.
func (a Archive) RemoveSnapshot(ctx context.Context, number uint64) error {
	return a.Store.Put(ctx, GetSnapshotKey(number), objstore.NewBody(nil))
}

// FindNewestNumber returns the number of the newest snapshot, or 0. It ends at an absent
// successor, since a listing may omit keys.
func (a Archive) FindNewestNumber(ctx context.Context) (number uint64, _ error) {
	for info, err := range objstore.ListAll(ctx, a.Store, objstore.ListQuery{Prefix: snapshotsRoot, MaxKeys: 1}) {
		if err != nil {
			return 0, err
		}
		if listed, ok := parseSnapshotKey(info.Key); ok {
			number = listed
			break
		}
	}
	for ; ; number++ {
		if _, err := a.Store.Get(ctx, GetSnapshotKey(number+1), objstore.Range{}); errors.Is(err, objstore.ErrNotFound) {
			return number, nil
		} else if err != nil && !errors.Is(err, objstore.ErrCorrupt) {
			return 0, err
		}
	}
}

// ReadSnapshot returns the snapshot with the given number, or the newest one if that is 0.
func (a Archive) ReadSnapshot(ctx context.Context, number uint64) (snapshot Snapshot, err error) {
	if number == 0 {
		return a.readNewestSnapshot(ctx)
	}
	key := GetSnapshotKey(number)
	switch data, err := a.Store.Get(ctx, key, objstore.Range{}); {
	case errors.Is(err, objstore.ErrNotFound):
		return snapshot, fmt.Errorf("%w: the backup has no snapshot %d", ErrNoSnapshot, number)
	case err != nil:
		return snapshot, err
	case len(data) == 0:
		return snapshot, fmt.Errorf("%w: snapshot %d was pruned", ErrNoSnapshot, number)
	default:
		err := decodeFrame(key, snapshotMagic, data, &snapshot)
		if err == nil && snapshot.Number != number {
			err = fmt.Errorf("%s: %w: it holds snapshot %d, expected %d", key, frame.ErrDamaged, snapshot.Number, number)
		}
		return snapshot, err
	}
}

// readNewestSnapshot sets the Number of its result even if the record is damaged.
func (a Archive) readNewestSnapshot(ctx context.Context) (Snapshot, error) {
	for previousNumber := uint64(0); ; {
		number, err := a.FindNewestNumber(ctx)
		switch {
		case err != nil:
			return Snapshot{}, err
		case number == 0:
			return Snapshot{}, fmt.Errorf("%w: the backup is empty", ErrNoSnapshot)
		case number == previousNumber: // It has no successor, so no prune has emptied it.
			return Snapshot{Number: number}, fmt.Errorf("%s: %w: it is empty", GetSnapshotKey(number), frame.ErrDamaged)
		}
		snapshot, err := a.ReadSnapshot(ctx, number)
		if snapshot.Number, previousNumber = number, number; !errors.Is(err, ErrNoSnapshot) {
			return snapshot, err
		}
	}
}

// ExplainLoss returns ErrNoSnapshot if err reports a lost blob of a snapshot that was removed meanwhile,
// and otherwise err. So a result for which transfer.IsLost holds is damage of the backup.
func (a Archive) ExplainLoss(ctx context.Context, number uint64, err error) error {
	if transfer.IsLost(err) {
		if _, readErr := a.ReadSnapshot(ctx, number); readErr != nil {
			return readErr
		}
	}
	return err
}

// ListSnapshots returns the snapshots that are not removed, oldest first. It reads each
// number that the listing does not show as removed, so a faulty listing omits none.
func (a Archive) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	newest, err := a.readNewestSnapshot(ctx)
	if errors.Is(err, ErrNoSnapshot) {
		return nil, nil
	}
	if newest.IsUnreadable = transfer.IsLost(err); err != nil && !newest.IsUnreadable {
		return nil, err
	}
	snapshots, err := a.readSnapshotsThrough(ctx, newest.Number-1)
	return append(snapshots, newest), err
}

func (a Archive) readSnapshotsThrough(ctx context.Context, lastNumber uint64) ([]Snapshot, error) {
	isRemoved := make(map[uint64]bool)
	for info, err := range objstore.ListAll(ctx, a.Store, objstore.ListQuery{Prefix: snapshotsRoot}) {
		if err != nil {
			return nil, err
		}
		if number, ok := parseSnapshotKey(info.Key); ok {
			isRemoved[number] = info.Size == 0
		}
	}
	var numbers []uint64
	for number := uint64(1); number <= lastNumber; number++ {
		if !isRemoved[number] {
			numbers = append(numbers, number)
		}
	}
	snapshots, err := parallel.Map(ctx, parallel.NewPool(snapshotReadConcurrency), numbers, a.readListedSnapshot)
	return slices.DeleteFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Number == 0 }), err
}

// readListedSnapshot returns the zero Snapshot for one that is removed.
func (a Archive) readListedSnapshot(ctx context.Context, number uint64) (Snapshot, error) {
	switch snapshot, err := a.ReadSnapshot(ctx, number); {
	case errors.Is(err, ErrNoSnapshot):
		return Snapshot{}, nil
	case transfer.IsLost(err):
		return Snapshot{Number: number, IsUnreadable: true, MayBeIntact: errors.Is(err, objstore.ErrCorrupt)}, nil
	default:
		return snapshot, err
	}
}
