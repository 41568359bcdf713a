package transfer

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
)

// corruptionDetector is a Store whose Get tells a corrupt object from an outage.
type corruptionDetector struct{ objstore.Store }

// DetectCorruption returns a Store whose reads of an object fail with objstore.ErrCorrupt if store answers them with
// server errors while it serves other keys, as MinIO does. store must retry, and must not limit its concurrent requests.
func DetectCorruption(store objstore.Store) objstore.Store { return corruptionDetector{store} }

func (d corruptionDetector) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	return objstore.CorruptionCheck{Store: d.Store}.Get(ctx, key, byteRange)
}
