package repair

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// prepareDelivery makes a sweep post the Reset to the webhook receiver, even if the repair crashes after it.
// It deletes the receipts of lost slots, whose numbers the log uses again.
func (p *Plan) prepareDelivery(ctx context.Context) error {
	var lostKeys []string
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.WebhooksRoot, p.name)}) {
		if err != nil {
			return err
		}
		if _, lastSlot, ok := keys.ParseReceiptKey(info.Key); ok && lastSlot > p.state.Slot {
			lostKeys = append(lostKeys, info.Key)
		}
	}
	if err := p.store.Delete(ctx, lostKeys...); err != nil {
		return err
	}
	return p.putDueMarker(ctx, job.DefaultGrace)
}

// putDueMarker leads the first sweep after delay to the Reset, which has no upload.
func (p *Plan) putDueMarker(ctx context.Context, delay time.Duration) error {
	runtime := p.stored.log.Runtime
	return p.store.Put(ctx, keys.GetDueKey(runtime.ReadWallClock().Add(delay).Truncate(time.Minute), p.name, runtime.DrawNonce()), objstore.NewBody(nil))
}
