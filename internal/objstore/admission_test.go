package objstore_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

// A modeled push is admitted by one instance, and reads in pushRoundCount rounds, all but the first on another instance.
const pushRoundCount, readsPerRound = 5, 4

// pushModel runs pushes in virtual time on instances that share a store.
type pushModel struct {
	t        *testing.T
	start    time.Time
	limiters []*objstore.Limiter
	stores   []objstore.Store
	pushes   sync.WaitGroup
	// With toleratesFailures, a failed read only counts toward failedReadCount.
	toleratesFailures bool
	failedReadCount   atomic.Int64

	mutex   sync.Mutex
	random  *rand.Rand
	results []pushResult
}

// pushResult has times since pushModel.start.
type pushResult struct{ arrival, admission, end time.Duration }

func newPushModel(t *testing.T, instanceCount int, isThrottled func(model *pushModel, key string) bool) *pushModel {
	model := &pushModel{t: t, start: time.Now(), random: rand.New(rand.NewPCG(1, 1))}
	bucket := objstore.Intercept(nil, func(_ context.Context, request objstore.Request, _ objstore.Sender) (objstore.Response, error) {
		defer time.Sleep(time.Duration((30 + 50*model.drawFraction()) * float64(time.Millisecond)))
		if isThrottled(model, request.Key) {
			return objstore.Response{}, objstore.ErrThrottled
		}
		return objstore.Response{}, nil
	})
	for range instanceCount {
		limiter := objstore.NewLimiter()
		model.limiters, model.stores = append(model.limiters, limiter), append(model.stores, new(objstore.Retrier).Wrap(limiter.Wrap(bucket)))
	}
	return model
}

func (m *pushModel) drawFraction() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.Float64()
}

func (m *pushModel) drawIndex(count int) int { return int(m.drawFraction() * float64(count)) }

func (m *pushModel) startPushes(pushRate, seconds int) {
	for range pushRate * seconds {
		m.pushes.Go(func() { m.runPush(fmt.Sprint("acme/", m.drawIndex(1000))) })
		time.Sleep(time.Second / time.Duration(pushRate))
	}
}

func (m *pushModel) runPush(repository string) {
	index, result := m.drawIndex(len(m.stores)), pushResult{arrival: time.Since(m.start)}
	assert.NoError(m.t, m.limiters[index].AwaitCapacity(m.t.Context(), repository))
	result.admission = time.Since(m.start)
	for round := range pushRoundCount {
		if round == 1 {
			index = m.drawIndex(len(m.stores))
		}
		var reads sync.WaitGroup
		for range readsPerRound {
			reads.Go(func() {
				_, err := m.stores[index].Get(m.t.Context(), "log/"+repository+"/1", objstore.Range{})
				if err != nil && m.toleratesFailures {
					m.failedReadCount.Add(1)
				} else {
					assert.NoError(m.t, err)
				}
			})
		}
		reads.Wait()
	}
	result.end = time.Since(m.start)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.results = append(m.results, result)
}

// pushWindow describes the pushes that arrived in a period. goodput is the rate of those that ended in it.
type pushWindow struct {
	p90Latency, p99Latency, maxWait time.Duration
	goodput                         float64
}

func (m *pushModel) summarizeWindow(startSecond, endSecond int) (window pushWindow) {
	m.pushes.Wait()
	isInWindow := func(offset time.Duration) bool {
		return offset.Seconds() >= float64(startSecond) && offset.Seconds() < float64(endSecond)
	}
	latencies := []time.Duration{0}
	for _, result := range m.results {
		if isInWindow(result.arrival) {
			latencies, window.maxWait = append(latencies, result.end-result.arrival), max(window.maxWait, result.admission-result.arrival)
		}
		if isInWindow(result.end) {
			window.goodput += 1 / float64(endSecond-startSecond)
		}
	}
	slices.Sort(latencies)
	window.p90Latency, window.p99Latency = latencies[len(latencies)*9/10], latencies[len(latencies)*99/100]
	return window
}

// newQuotaModel returns a model whose bucket admits the reads of peakRate pushes a second.
func newQuotaModel(t *testing.T, instanceCount, peakRate int) *pushModel {
	readRate := peakRate * pushRoundCount * readsPerRound
	quota := rate.NewLimiter(rate.Limit(readRate), readRate)
	return newPushModel(t, instanceCount, func(*pushModel, string) bool { return !quota.Allow() })
}

func TestBacklogOfPastOverloadDelaysNoNewPush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peakRate = 50
		model := newQuotaModel(t, 4, peakRate)
		model.startPushes(3*peakRate, 10)
		model.startPushes(peakRate/2, 20)
		assert.Greater(t, model.summarizeWindow(0, 10).goodput, 0.8*peakRate)
		assert.Less(t, model.summarizeWindow(0, 10).maxWait, time.Minute+15*time.Second)
		assert.Greater(t, model.summarizeWindow(30, 35).goodput, 0.0, "the backlog outlasts the measured pushes")
		assert.Less(t, model.summarizeWindow(15, 30).p99Latency, time.Second)
	})
}

// Each instance gets about one push a second, as in a fleet of 200 under the initial quota of a bucket.
func TestLargeFleetDrainsItsBacklogAtTheQuota(t *testing.T) {
	for _, seconds := range []int{5, 30} {
		t.Run(fmt.Sprint(seconds), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const peakRate = 40
				model := newQuotaModel(t, peakRate, peakRate)
				model.startPushes(7*peakRate/2, seconds)
				model.startPushes(peakRate/2, 20)
				assert.Greater(t, model.summarizeWindow(seconds, seconds+10).goodput, 0.8*peakRate)
				assert.Greater(t, model.summarizeWindow(seconds+10, seconds+20).goodput, 0.8*peakRate)
				assert.Less(t, model.summarizeWindow(seconds+10, seconds+20).p90Latency, 2*time.Second)
			})
		})
	}
}

func TestLongOverloadKeepsGoodputAndServesBacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peakRate, seconds = 25, 50
		model := newQuotaModel(t, 10, peakRate)
		model.startPushes(3*peakRate, seconds)
		assert.Greater(t, model.summarizeWindow(seconds/2, seconds).goodput, 0.8*peakRate)
		assert.True(t, slices.ContainsFunc(model.results, func(result pushResult) bool {
			return result.admission-result.arrival > 10*time.Second && result.end < seconds*time.Second
		}))
	})
}

func TestRandomThrottlingOfAnyShareStopsDelayingAdmissions(t *testing.T) {
	for _, share := range []float64{0.2, 0.3, 0.35, 0.4, 0.5} {
		for _, pushRate := range []int{1, 2, 10} {
			t.Run(fmt.Sprint(share, pushRate), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					model := newPushModel(t, 1, func(model *pushModel, _ string) bool { return model.drawFraction() < share })
					seconds := max(100, 600/pushRate)
					model.startPushes(pushRate, seconds)
					assert.Greater(t, model.summarizeWindow(60, seconds).goodput, 0.8*float64(pushRate))
				})
			})
		}
	}
}

// throttleRepositories returns a model whose one instance has just had most reads of repositoryCount repositories throttled.
func throttleRepositories(t *testing.T, repositoryCount int) *pushModel {
	model := newPushModel(t, 1, func(model *pushModel, key string) bool {
		return strings.Contains(key, "/busy/") && time.Since(model.start) < 3*time.Second
	})
	for index := range 100 {
		model.pushes.Go(func() { model.runPush(fmt.Sprint("busy/", index%repositoryCount)) })
	}
	time.Sleep(time.Second)
	return model
}

func TestQuotaOfFewRepositoriesDelaysNoOther(t *testing.T) {
	for repositoryCount, expectsDelay := range map[int]bool{1: false, 3: false, 4: true} {
		synctest.Test(t, func(t *testing.T) {
			model := throttleRepositories(t, repositoryCount)
			defer model.pushes.Wait()
			measureConcurrently := func(run func(repository string) error) {
				var calls sync.WaitGroup
				start := time.Now()
				for index := range 20 {
					calls.Go(func() { assert.NoError(t, run(fmt.Sprint("quiet/", index))) })
				}
				calls.Wait()
				assert.Equal(t, expectsDelay, time.Since(start) > 80*time.Millisecond, "repositoryCount %d", repositoryCount)
			}
			model.pushes.Go(func() {
				measureConcurrently(func(repository string) error { return model.limiters[0].AwaitCapacity(t.Context(), repository) })
			})
			measureConcurrently(func(repository string) error {
				_, err := model.stores[0].Get(admission.WithPriority(t.Context(), admission.Low), "packs/"+repository+"/1", objstore.Range{})
				return err
			})
		})
	}
}

func TestCanceledRequestsLeaveTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := throttleRepositories(t, 4)
		defer model.pushes.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for index := range 10_000 {
			model.pushes.Go(func() { _ = model.limiters[0].AwaitCapacity(ctx, fmt.Sprint("left/", index)) })
		}
		synctest.Wait()
		start := time.Now()
		var requests sync.WaitGroup
		for index := range 10 {
			requests.Go(func() { assert.NoError(t, model.limiters[0].AwaitCapacity(t.Context(), fmt.Sprint("acme/", index))) })
		}
		requests.Wait()
		assert.Greater(t, time.Since(start), time.Second)
		assert.Less(t, time.Since(start), 15*time.Second)
	})
}

func TestBacklogReleasesARepositoryThatIsNoLongerThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 120
		model := newPushModel(t, 1, func(model *pushModel, key string) bool {
			elapsed := time.Since(model.start)
			return elapsed < 10*time.Second || elapsed < seconds*time.Second && strings.Contains(key, "/busy/app/")
		})
		model.toleratesFailures = true
		model.pushes.Go(func() {
			for range seconds {
				model.pushes.Go(func() { model.runPush("busy/app") })
				time.Sleep(time.Second)
			}
		})
		defer model.pushes.Wait()
		for index := range 100 {
			model.pushes.Go(func() {
				repository, arrival := fmt.Sprint("acme/", index), time.Now()
				assert.NoError(t, model.limiters[0].AwaitCapacity(t.Context(), repository))
				assert.Less(t, time.Since(arrival), 50*time.Second)
				_, _ = model.stores[0].Get(t.Context(), "log/"+repository+"/1", objstore.Range{}) // It is only load.
			})
			time.Sleep(100 * time.Millisecond)
		}
	})
}
