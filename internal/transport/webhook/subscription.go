package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// The subscription tells every collector, also one without an Endpoint, which slots need a delivery.

const subscriptionMagic, subscriptionVersion = "PLWH", 1

// clockTolerance is how far the timestamp of a slot can be behind the store's clock, which shows whole seconds.
const clockTolerance = objstore.MaxClockSkew + 5*time.Second

// Subscribe makes every later event of the bucket need a delivery, unless s has no Endpoint. It keeps an earlier subscription.
func (s *Service) Subscribe(ctx context.Context) error {
	if !s.HasEndpoint() {
		return nil
	}
	if _, err := readSubscription(ctx, s.store); !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	start := cmp.Or(s.options.Clock.GetMinStoreTime(time.Now()), time.Now()).Add(-clockTolerance).UTC().AppendFormat(nil, time.RFC3339)
	err := s.store.Create(ctx, keys.WebhookSubscriptionKey, frame.Encode(subscriptionMagic, subscriptionVersion, start))
	if errors.Is(err, objstore.ErrExists) {
		return nil
	}
	return err
}

// Unsubscribe abandons the events that are not yet delivered.
func Unsubscribe(ctx context.Context, store objstore.Store) error {
	return store.Delete(ctx, keys.WebhookSubscriptionKey)
}

// readSubscription returns objstore.ErrNotFound if there is none.
func readSubscription(ctx context.Context, store objstore.Store) (start time.Time, _ error) {
	data, err := store.Get(ctx, keys.WebhookSubscriptionKey, objstore.Range{})
	if err != nil {
		return start, err
	}
	if _, data, err = frame.Decode(subscriptionMagic, subscriptionVersion, subscriptionVersion, data); err != nil {
		return start, fmt.Errorf("read %s, which 'packlog webhook disable' removes: %w", keys.WebhookSubscriptionKey, err)
	}
	return time.Parse(time.RFC3339, string(data))
}
