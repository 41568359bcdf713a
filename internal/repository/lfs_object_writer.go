package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// writeMarkerValidity is how long after a renewal of its marker a writer may send the last byte of an object.
	writeMarkerValidity   = 2 * time.Minute
	markerRenewalInterval = 15 * time.Second
	// maxSignatureAge is the age after which a store refuses a request.
	maxSignatureAge = 15 * time.Minute
	// MaxLFSObjectDelay is how long after the last write of a keys.LFSWrite marker its objects can reach the store.
	MaxLFSObjectDelay = writeMarkerValidity + maxSignatureAge
	// MaxLFSObjectSendDelay is the part of MaxLFSObjectDelay that the writer's monotonic clock measures.
	MaxLFSObjectSendDelay = writeMarkerValidity
	// writeCleanupTimeout bounds each request that continues after its caller's context has ended.
	writeCleanupTimeout = 5 * time.Second
)

// ErrDeletedDuringWrite reports that the repository of a LFSObjectWriter no longer has its name.
var ErrDeletedDuringWrite = errors.New("repository was deleted or renamed during the request")

// ErrLFSKeyFenced reports that a purge has raised the Git LFS floor, so the object must be stored again under a new key.
var ErrLFSKeyFenced = errors.New("a purge removed Git LFS objects during the request")

var errWriteMarkerExpired = fmt.Errorf("the marker of the Git LFS upload was not renewed for %s", writeMarkerValidity)

// LFSObjectWriter stores Git LFS objects under a keys.LFSWrite marker. It syncs after each write of that
// marker, so either it sees a deletion or a new Git LFS floor, or the purge that follows sees the marker.
// It is safe for concurrent use.
type LFSObjectWriter struct {
	repository *Repository
	store      objstore.Store
	slot       uint64
	markerKey  string
	renewedAt  atomic.Pointer[time.Time]
	// endCause is nil until it is ErrDeletedDuringWrite or ErrLFSKeyFenced.
	endCause    atomic.Pointer[error]
	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup
	// mayArriveLate means that a request without an answer may still store an object.
	mayArriveLate atomic.Bool
}

// OpenLFSObjectWriter returns a writer for the repository of slot. The caller must close it.
func (r *Repository) OpenLFSObjectWriter(ctx context.Context, store objstore.Store, slot uint64) (*LFSObjectWriter, error) {
	w := &LFSObjectWriter{repository: r, store: store, slot: slot, markerKey: keys.GetLFSWriteKey(r.Name, slot, r.Log.Runtime.DrawNonce())}
	ctx, w.stopRenewal = context.WithCancel(admission.WithPriority(ctx, admission.High)) // A renewal must not wait behind transfers.
	if err := w.renewMarker(ctx); err != nil {
		w.Close(ctx)
		return nil, err
	}
	w.renewal.Go(func() {
		for delay := markerRenewalInterval; w.endCause.Load() == nil && ctxtime.Sleep(ctx, delay); {
			if delay = markerRenewalInterval; w.renewMarker(ctx) != nil {
				delay = time.Second
			}
		}
	})
	return w, nil
}

func (w *LFSObjectWriter) renewMarker(ctx context.Context) error {
	startedAt := time.Now()
	if err := w.store.Put(ctx, w.markerKey, objstore.NewBody(nil)); err != nil {
		return err
	}
	state, err := w.repository.readFreshState(ctx)
	if err != nil {
		return err
	}
	switch {
	case state.DeletedSlot > w.slot:
		w.endCause.Store(&ErrDeletedDuringWrite)
	case state.LFSFloor > w.slot:
		w.endCause.Store(&ErrLFSKeyFenced)
	default:
		w.renewedAt.Store(&startedAt)
	}
	return w.getEndCause()
}

func (w *LFSObjectWriter) getEndCause() error {
	if cause := w.endCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (w *LFSObjectWriter) checkMarker() error {
	if err := w.getEndCause(); err != nil {
		return err
	}
	if time.Since(*w.renewedAt.Load()) >= writeMarkerValidity {
		return errWriteMarkerExpired
	}
	return nil
}

// PutObject stores content under key. It starts again if a pause or a stalled renewal lets the marker expire.
func (w *LFSObjectWriter) PutObject(ctx context.Context, key string, content *io.SectionReader) error {
	for {
		if err := w.putUnderMarker(ctx, key, content); !errors.Is(err, errWriteMarkerExpired) {
			return err
		}
		if err := w.renewMarker(admission.WithPriority(ctx, admission.High)); err != nil {
			return err
		}
	}
}

// putUnderMarker requires a valid marker both after a request is signed, and when the last byte is read.
func (w *LFSObjectWriter) putUnderMarker(ctx context.Context, key string, content *io.SectionReader) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var isEndRead atomic.Bool
	body := objstore.NewCheckedBody(content, func() error {
		if err := w.checkMarker(); err != nil {
			return err
		}
		isEndRead.Store(true)
		return nil
	})
	recordFailure := func(err error) {
		if hasUnknownOutcome(err) && isEndRead.Load() {
			w.mayArriveLate.Store(true)
		}
	}
	putContext, cancel := context.WithCancel(objstore.WithWriteCheck(context.WithoutCancel(ctx), w.checkMarker))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if isEndRead.Load() { // Without its answer, an interrupted push would delay a purge.
			ctxtime.Sleep(putContext, writeCleanupTimeout)
		}
		cancel()
	})()
	// The canceled copy of a hedged request could arrive at any time.
	err := objstore.PutShared(objstore.WithFailureHook(objstore.DisableHedging(putContext), recordFailure), w.store, key, body)
	if recordFailure(err); err != nil && w.getEndCause() != nil {
		return w.getEndCause()
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// hasUnknownOutcome reports whether a write that failed with err may still take effect. A status 5xx may come from a proxy.
func hasUnknownOutcome(err error) bool {
	return errors.Is(err, objstore.ErrTransient) && !errors.Is(err, objstore.ErrThrottled) ||
		errors.Is(err, objstore.ErrUnavailable) || errors.Is(err, context.Canceled)
}

// Close deletes the marker, unless an object may still arrive. Collection deletes a marker that remains.
func (w *LFSObjectWriter) Close(ctx context.Context) {
	w.stopRenewal()
	w.renewal.Wait()
	if !w.mayArriveLate.Load() {
		ctx, cancel := context.WithTimeout(admission.WithPriority(context.WithoutCancel(ctx), admission.High), writeCleanupTimeout)
		defer cancel()
		_ = w.store.Delete(ctx, w.markerKey)
	}
}
