package objstore

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// throttleSmoothingTime is long enough that a burst ends before it causes a delay.
	throttleSmoothingTime = 8 * time.Second
	// maxSampleWeight keeps single rejections of an instance with few requests below toleratedThrottleShare.
	maxSampleWeight = 1.0 / 64
	// The delay is delayPerThrottleShare times the share of rejected attempts above toleratedThrottleShare.
	toleratedThrottleShare = 0.05
	delayPerThrottleShare  = time.Second
	maxThrottleDelay       = 250 * time.Millisecond
	// prefixSegmentCount selects one top-level directory of one repository.
	prefixSegmentCount = 3
)

// WithThrottleDelay returns a Store that delays the first attempt of each GET
// under a prefix whose reads the store keeps throttling. Backoff alone sheds the
// same load by delaying a few requests for seconds. See journal/prefix-throttling.md.
func WithThrottleDelay(store Store) Store {
	meter := &throttleMeter{shares: map[string]*throttleShare{}}
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		if request.Kind != KindGet || getQueueEntry(ctx) != nil {
			return send(ctx)
		}
		prefix := getRatePrefix(request.Key)
		if delay := meter.getDelay(prefix); delay > 0 && ctx.Value(retriedKey{}) == nil && !ctxtime.Sleep(ctx, delay) {
			return Response{}, ctx.Err()
		}
		response, err := send(ctx)
		if isThrottled := errors.Is(err, ErrThrottled); isThrottled || isConclusive(err) {
			meter.addSample(prefix, isThrottled)
		}
		return response, err
	})
}

func getRatePrefix(key string) string {
	length := 0
	for range prefixSegmentCount {
		length += strings.IndexByte(key[length:], '/') + 1
	}
	return key[:length]
}

// throttleMeter holds the prefixes that the store has throttled recently.
type throttleMeter struct {
	mutex    sync.Mutex
	shares   map[string]*throttleShare
	prunedAt time.Time
}

// throttleShare is the moving average of the share of attempts that were throttled.
type throttleShare struct {
	value                  float64
	sampledAt, throttledAt time.Time
}

func (s *throttleShare) isExpired() bool { return time.Since(s.throttledAt) > throttleSmoothingTime }

func (m *throttleMeter) getDelay(prefix string) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.prunedAt) > time.Second {
		maps.DeleteFunc(m.shares, func(_ string, share *throttleShare) bool { return share.isExpired() })
		m.prunedAt = time.Now()
	}
	share := m.shares[prefix]
	if share == nil {
		return 0
	}
	return min(time.Duration((share.value-toleratedThrottleShare)*float64(delayPerThrottleShare)), maxThrottleDelay)
}

func (m *throttleMeter) addSample(prefix string, isThrottled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	share, now, sample := m.shares[prefix], time.Now(), 0.0
	if share == nil && !isThrottled {
		return
	} else if share == nil {
		share = &throttleShare{sampledAt: now}
		m.shares[prefix] = share
	}
	if isThrottled {
		sample, share.throttledAt = 1, now
	}
	weight := min(float64(now.Sub(share.sampledAt))/float64(throttleSmoothingTime), maxSampleWeight)
	share.value, share.sampledAt = share.value+weight*(sample-share.value), now
}
