package logwriter

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Collection cannot list an upload in progress, so with a short grace period it may fence every attempt. An upload
// marker is an empty pack, which keeps the floor at its base while it is young. Losing one costs only another attempt.

const (
	// UploadMarkerLifetime is the least grace period of an upload marker.
	UploadMarkerLifetime = 30 * time.Second
	// unmarkedUploadCount is the number of attempts without a marker.
	unmarkedUploadCount = 2
)

// startUploadMarker stores an upload marker at the head, and renews it until the call of stop.
func (w *Writer) startUploadMarker(ctx context.Context) (stop func()) {
	var nonce [sha256.Size]byte
	w.client.process.ReadRandom(nonce[:])
	key := keys.GetPackKey(w.name, w.getState().Slot, nonce)
	_ = w.store.Put(ctx, key, objstore.NewBody(nil))
	renewalContext, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ctxtime.Sleep(renewalContext, UploadMarkerLifetime/3) {
			_ = w.store.Put(renewalContext, key, objstore.NewBody(nil))
		}
	})
	return func() {
		cancel()
		renewal.Wait()
		w.client.process.StartTask(func(ctx context.Context) { _ = w.store.Delete(ctx, key) })
	}
}
