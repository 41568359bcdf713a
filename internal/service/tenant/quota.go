package tenant

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A write is compared with the stored total of its namespace plus this instance's later writes. After a write, the
// instance makes sure in the background that the stored total includes it. So a total is valid at any age.
const (
	// maxTotalAge bounds the time for which an instance uses its copy of the total. From prefetchAge, a write starts a read without waiting for it.
	maxTotalAge, prefetchAge = 4 * time.Second, 2 * time.Second
	// maxPublishDelay bounds the random delay before a write is measured, in which another instance may do that.
	maxPublishDelay = 3 * time.Second
	// namesPerDelay is the size of a namespace for each of which that delay grows again, since its listings take longer.
	namesPerDelay = 10_000
	// maxRefusalAge is the age of a total above which a write is not refused before another measurement.
	maxRefusalAge = time.Second
	// maxMeasurementWait bounds each wait of a write. It then uses the last known total.
	maxMeasurementWait = 5 * time.Second
	// maxIdleAccountCount bounds the memory of the namespaces without a current write.
	maxIdleAccountCount = 4096
)

// storedTotal is the last measurement of a namespace that has a quota.
type storedTotal struct {
	Bytes     int64 `cbor:"1,keyasint"`
	NameCount int   `cbor:"2,keyasint"`
	// StartedAt is the store's time in Unix nanoseconds. Bytes includes every earlier write.
	StartedAt int64 `cbor:"3,keyasint"`
	// SettingsTime is the Settings.UpdatedAt, in Unix nanoseconds, under which it was measured. Writes under other settings may have been left out.
	SettingsTime int64 `cbor:"4,keyasint"`
}

// scaleDelay returns delay for a namespace of the size of t.
func (t storedTotal) scaleDelay(delay time.Duration) time.Duration {
	return delay * time.Duration(1+t.NameCount/namesPerDelay)
}

// account is what one instance knows about the usage of a namespace that has a quota.
type account struct {
	total storedTotal
	// readAt is when the read of total started.
	readAt time.Time
	// runningBytes is the size of the admitted writes that have not ended, and runningCount their number.
	runningBytes int64
	runningCount int
	// endedWrites holds those that total may lack, oldest first.
	endedWrites []endedWrite
	// refreshed is closed when the running refresh ends. It is nil without one.
	refreshed    chan struct{}
	isPublishing bool
}

type endedWrite struct{ endedAt, byteCount int64 }

func (a *account) estimateBytes() int64 {
	byteCount := a.total.Bytes + a.runningBytes
	for _, write := range a.endedWrites {
		byteCount += write.byteCount
	}
	return byteCount
}

func (a *account) isIdle() bool { return a.runningCount == 0 && !a.isPublishing && a.refreshed == nil }

func (g *Gate) getAccountLocked(namespace string) *account {
	if g.accounts[namespace] == nil {
		if len(g.accounts)%maxIdleAccountCount == 0 {
			maps.DeleteFunc(g.accounts, func(_ string, other *account) bool { return other.isIdle() })
		}
		g.accounts[namespace] = &account{}
	}
	return g.accounts[namespace]
}

// prefetchTotal starts a read if one is due, and reports whether the cached total may be used.
func (g *Gate) prefetchTotal(namespace string, settings Settings) (isRecent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current := g.getAccountLocked(namespace)
	age, isValid := time.Since(current.readAt), current.total.SettingsTime >= settings.UpdatedAt.UnixNano()
	if age >= prefetchAge || !isValid {
		g.startRefreshLocked(namespace, settings, 0)
	}
	return age <= maxTotalAge && isValid
}

// startRefreshLocked starts or joins a refresh. One that it starts measures unless the stored total was started at minStartedAt or later.
func (g *Gate) startRefreshLocked(namespace string, settings Settings, minStartedAt int64) (refreshed <-chan struct{}, isJoined bool) {
	current := g.getAccountLocked(namespace)
	if current.refreshed != nil {
		return current.refreshed, true
	}
	current.refreshed = make(chan struct{})
	g.startTaskLocked(func(ctx context.Context) {
		readAt, total := time.Now(), storedTotal{}
		err := panicguard.Wrap(func() (err error) {
			total, err = g.loadTotal(ctx, namespace, settings, minStartedAt)
			return err
		})()
		if err != nil && ctx.Err() == nil {
			g.logger.Warn("the usage of a namespace could not be measured, so its quota uses the last total", "namespace", namespace, "error", err)
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if err == nil {
			current.readAt = readAt
		}
		// A slower measurement may have overwritten the one that this instance knows.
		if err == nil && (total.StartedAt >= current.total.StartedAt || total.SettingsTime != current.total.SettingsTime || current.total.StartedAt > g.readStoreTime().UnixNano()) {
			current.total = total
			current.endedWrites = slices.DeleteFunc(current.endedWrites, func(write endedWrite) bool { return write.endedAt <= total.StartedAt })
		}
		close(current.refreshed)
		current.refreshed = nil
	})
	return current.refreshed, false
}

func (g *Gate) loadTotal(ctx context.Context, namespace string, settings Settings, minStartedAt int64) (storedTotal, error) {
	total, err := readCached[storedTotal](ctx, g.meter.Store, keys.GetUsageTotalKey(namespace), totalMagic)
	now := g.readStoreTime().UnixNano()
	// The clock of another instance may be ahead, so that its total only appears to include a write.
	if isValid := total.SettingsTime >= settings.UpdatedAt.UnixNano(); err != nil || isValid && (minStartedAt == 0 || minStartedAt <= total.StartedAt && total.StartedAt <= now) {
		total.StartedAt = min(total.StartedAt, now)
		return total, err
	}
	usage, err := g.meter.MeasureUsage(ctx, namespace)
	if err != nil {
		return total, err
	}
	total = storedTotal{Bytes: usage.Bytes, NameCount: usage.nameCount, StartedAt: now, SettingsTime: settings.UpdatedAt.UnixNano()}
	return total, putCached(ctx, g.meter.Store, keys.GetUsageTotalKey(namespace), totalMagic, total)
}

// awaitRefresh returns after a refresh for minStartedAt, or when ctx ends.
func (g *Gate) awaitRefresh(ctx context.Context, namespace string, settings Settings, minStartedAt int64) {
	for {
		g.mutex.Lock()
		refreshed, isJoined := g.startRefreshLocked(namespace, settings, minStartedAt)
		g.mutex.Unlock()
		select {
		case <-refreshed:
		case <-ctx.Done():
			return
		}
		g.mutex.Lock()
		total := g.getAccountLocked(namespace).total
		g.mutex.Unlock()
		if !isJoined || total.StartedAt >= minStartedAt && total.SettingsTime >= settings.UpdatedAt.UnixNano() {
			return
		}
	}
}

// waitForTotal is awaitRefresh for a client's write.
func (g *Gate) waitForTotal(ctx context.Context, namespace string, settings Settings, minStartedAt int64) {
	defer trace.StartWait(ctx, trace.PhaseSync)()
	ctx, cancel := context.WithTimeout(ctx, maxMeasurementWait)
	defer cancel()
	g.awaitRefresh(ctx, namespace, settings, minStartedAt)
}

// reserveBytes admits change unless the quota is full, or would be exceeded. It refuses only on a new measurement, since a deletion may have freed bytes.
func (g *Gate) reserveBytes(ctx context.Context, namespace string, settings Settings, change usageChange) (_ repostate.Verdict, release func(mayHaveApplied bool), _ error) {
	if change.needsQuota && !g.prefetchTotal(namespace, settings) {
		g.waitForTotal(ctx, namespace, settings, 0)
	}
	for isMeasured := false; ctx.Err() == nil; isMeasured = true {
		addedBytes := g.meter.countAddedBytes(ctx, namespace, change)
		g.mutex.Lock()
		current := g.getAccountLocked(namespace)
		usedBytes := current.estimateBytes()
		if !change.needsQuota || usedBytes < settings.MaxBytes && addedBytes <= settings.MaxBytes-usedBytes {
			current.runningBytes, current.runningCount = current.runningBytes+addedBytes, current.runningCount+1
			g.mutex.Unlock()
			return repostate.Verdict{}, func(mayHaveApplied bool) { g.endWrite(namespace, settings, addedBytes, mayHaveApplied) }, nil
		}
		minStartedAt := g.readStoreTime().Add(-current.total.scaleDelay(maxRefusalAge)).UnixNano()
		if writeCount := len(current.endedWrites); writeCount > 0 {
			minStartedAt = max(minStartedAt, current.endedWrites[writeCount-1].endedAt)
		}
		isMeasured = isMeasured || current.total.StartedAt >= minStartedAt
		g.mutex.Unlock()
		if isMeasured {
			return newRefusal("namespace %s would exceed its quota: it uses %d of %d bytes (max_bytes), and the write adds %d; delete a repository, or raise the quota",
				namespace, usedBytes, settings.MaxBytes, addedBytes), releaseNothing, nil
		}
		g.waitForTotal(ctx, namespace, settings, minStartedAt)
	}
	return repostate.Verdict{}, releaseNothing, ctx.Err()
}

// endWrite counts a write that mayHaveApplied until a total includes it.
func (g *Gate) endWrite(namespace string, settings Settings, byteCount int64, mayHaveApplied bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current := g.getAccountLocked(namespace)
	current.runningBytes, current.runningCount = current.runningBytes-byteCount, current.runningCount-1
	if !mayHaveApplied {
		return
	}
	// The nanosecond orders it after a measurement that started at the same reading of the clock.
	current.endedWrites = append(current.endedWrites, endedWrite{g.readStoreTime().UnixNano() + 1, byteCount})
	if !current.isPublishing {
		current.isPublishing = true
		g.startTaskLocked(func(ctx context.Context) { g.publishWrites(ctx, namespace, settings, current) })
	}
}

// publishWrites returns once the stored total includes every write of this instance.
func (g *Gate) publishWrites(ctx context.Context, namespace string, settings Settings, current *account) {
	for {
		g.mutex.Lock()
		if current.isPublishing = len(current.endedWrites) > 0; !current.isPublishing {
			g.mutex.Unlock()
			return
		}
		endedAt, maxDelay := current.endedWrites[0].endedAt, current.total.scaleDelay(maxPublishDelay)
		g.mutex.Unlock()
		if !ctxtime.Sleep(ctx, maxDelay/2+rand.N(maxDelay/2)) {
			return
		}
		if latest, isCached := g.directory.GetCachedSettings(namespace); isCached {
			settings = latest
		}
		g.awaitRefresh(ctx, namespace, settings, endedAt)
	}
}
