package webhook

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// The subscription tells every collector, also one without an Endpoint, which slots need a delivery.

const subscriptionMagic, subscriptionVersion = "PLWH", 1

// Subscribe makes every later event of the bucket need a delivery, unless s has no Endpoint. It keeps an earlier subscription.
func (s *Service) Subscribe(ctx context.Context) error {
	if s.options.Endpoint == nil {
		return nil
	}
	if _, err := s.loadFleetSubscription(ctx); !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	start := tenant.GetSubscriptionStart(s.options.Clock)
	skew := s.options.Clock.GetSkew()
	err := s.store.Create(ctx, keys.WebhookSubscriptionKey, encodeTimes(start))
	if errors.Is(err, objstore.ErrExists) {
		return nil
	} else if err != nil || skew >= 0 {
		return err
	}
	return objstore.PutShared(ctx, s.store, keys.WebhookClockKey, objstore.NewBody(encodeTimes(start, start.Add(skew))))
}

// Unsubscribe abandons the events that are not yet delivered.
func Unsubscribe(ctx context.Context, store objstore.Store) error {
	return store.Delete(ctx, keys.WebhookClockKey, keys.WebhookSubscriptionKey)
}

// loadSubscription returns the time from which r must get events, or objstore.ErrNotFound if it must get none.
func (r *receiver) loadSubscription(ctx context.Context) (start time.Time, _ error) {
	if r.namespace == "" {
		return r.loadFleetSubscription(ctx)
	}
	settings, err := r.options.Settings.LoadSettings(ctx, r.namespace)
	if err == nil && settings.Webhook.URL == "" {
		err = objstore.ErrNotFound
	}
	return settings.Webhook.Since, err
}

// loadFleetSubscription returns objstore.ErrNotFound if there is none. A start that is in the future by both clocks shows that the
// store's was ahead, so the subscriber's own time replaces it. See journal/bugs/slow-store-clock-skips-webhooks.md.
func (s *Service) loadFleetSubscription(ctx context.Context) (start time.Time, _ error) {
	if err := readTimes(ctx, s.store, keys.WebhookSubscriptionKey, &start); err != nil || !start.After(time.Now()) || !start.After(s.options.Clock.ReadTime()) {
		return start, err
	}
	var storeStart, systemStart time.Time
	if err := readTimes(ctx, s.store, keys.WebhookClockKey, &storeStart, &systemStart); err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return start, err
	}
	if !storeStart.Equal(start) { // The key is absent, or from an earlier subscription.
		return start, nil
	}
	return systemStart, objstore.PutShared(ctx, s.store, keys.WebhookSubscriptionKey, objstore.NewBody(encodeTimes(systemStart)))
}

func encodeTimes(times ...time.Time) []byte {
	fields := make([]string, len(times))
	for index, instant := range times {
		fields[index] = instant.UTC().Format(time.RFC3339)
	}
	return frame.Encode(subscriptionMagic, subscriptionVersion, []byte(strings.Join(fields, " ")))
}

// readTimes sets times to the arguments of encodeTimes for the content of key.
func readTimes(ctx context.Context, store objstore.Store, key string, times ...*time.Time) error {
	data, err := store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return err
	}
	if _, data, err = frame.Decode(subscriptionMagic, subscriptionVersion, subscriptionVersion, data); err != nil {
		return fmt.Errorf("read %s, which 'packlog webhook disable' removes: %w", key, err)
	}
	for index, field := range strings.SplitN(string(data), " ", len(times)) {
		if *times[index], err = time.Parse(time.RFC3339, field); err != nil {
			return err
		}
	}
	return nil
}
