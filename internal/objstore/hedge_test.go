package objstore_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

const usualLatency = 40 * time.Millisecond

// attempt scripts one request: it takes effect unless err is set, and replies after latency.
type attempt struct {
	latency time.Duration
	err     error
	// transferTime follows latency, which ends with the first byte.
	transferTime time.Duration
	bodySize     int64
}

// hedgeFixture is a hedged store that has learned usualLatency.
type hedgeFixture struct {
	objstore.Store
	mutex      sync.Mutex
	script     []attempt
	hedgeCount int
}

func newHedgeFixture(t *testing.T, script ...attempt) *hedgeFixture {
	fixture := &hedgeFixture{}
	fixture.Store = objstore.WithHedging(objstore.WithObserver(objstore.Intercept(objstore.NewMemory(), fixture.runAttempt), fixture.countHedge))
	for range 8 {
		require.NoError(t, fixture.Put(t.Context(), "key", objstore.NewBody([]byte("data"))))
		_, err := fixture.Get(t.Context(), "key", objstore.Range{})
		require.NoError(t, err)
	}
	fixture.script = script
	return fixture
}

func (f *hedgeFixture) countHedge(observation objstore.Observation) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if observation.Hedged {
		f.hedgeCount++
	}
}

func (f *hedgeFixture) runAttempt(ctx context.Context, _ objstore.Request, send objstore.Sender) (response objstore.Response, err error) {
	next := attempt{latency: usualLatency}
	f.mutex.Lock()
	if len(f.script) > 0 {
		next, f.script = f.script[0], f.script[1:]
	}
	f.mutex.Unlock()
	if err = next.err; err == nil {
		response, err = send(ctx)
	}
	select {
	case <-time.After(next.latency):
		if err == nil && !objstore.ClaimTransfer(ctx, next.bodySize) {
			return objstore.Response{}, context.Canceled
		}
		time.Sleep(next.transferTime)
		return response, err
	case <-ctx.Done():
		return objstore.Response{}, ctx.Err()
	}
}

func TestHedgingReturnsTheFirstAnswer(t *testing.T) {
	const hedgeDelay = usualLatency * 5 / 4
	for name, test := range map[string]struct {
		script             []attempt
		expectedLatency    time.Duration
		expectedHedgeCount int
	}{
		"fast request":       {nil, usualLatency, 0},
		"slow request":       {[]attempt{{latency: time.Second}}, hedgeDelay + usualLatency, 1},
		"slow hedge":         {[]attempt{{latency: time.Second}, {latency: time.Minute}}, 2*hedgeDelay + usualLatency, 2},
		"slower hedges":      {append([]attempt{{latency: time.Second}}, slices.Repeat([]attempt{{latency: time.Minute}}, 3)...), time.Second, 3},
		"failed hedge":       {[]attempt{{latency: time.Second}, {err: objstore.ErrTransient}}, 2*hedgeDelay + usualLatency, 2},
		"slow first failure": {[]attempt{{latency: hedgeDelay + 1, err: objstore.ErrTransient}}, hedgeDelay + usualLatency, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newHedgeFixture(t, test.script...)
				start := time.Now()
				data, err := store.Get(t.Context(), "key", objstore.Range{})
				require.NoError(t, err)
				assert.Equal(t, "data", string(data))
				assert.Equal(t, test.expectedLatency, time.Since(start))
				assert.Equal(t, test.expectedHedgeCount, store.hedgeCount)
			})
		})
	}
}

func TestHedgedCreateReportsItsOwnWriteAsExisting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newHedgeFixture(t, attempt{latency: time.Second})
		require.ErrorIs(t, store.Create(t.Context(), "slot", []byte("mine")), objstore.ErrExists)
		data, err := store.Get(t.Context(), "slot", objstore.Range{})
		require.NoError(t, err)
		assert.Equal(t, "mine", string(data))
	})
}

func TestHedgedCreateReportsASuccessThatCloselyFollowsTheHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newHedgeFixture(t, attempt{latency: 3 * usualLatency})
		require.NoError(t, store.Create(t.Context(), "slot", []byte("mine")))
		assert.Equal(t, 1, store.hedgeCount)
	})
}

func TestLargeReadIsHedgedOnlyUntilItsFirstByte(t *testing.T) {
	const hedgeDelay = usualLatency * 5 / 4
	prompt := attempt{latency: usualLatency, transferTime: time.Second, bodySize: 1<<20 + 1}
	for name, test := range map[string]struct {
		script             []attempt
		expectedLatency    time.Duration
		expectedHedgeCount int
	}{
		"slow transfer":                  {[]attempt{prompt}, usualLatency + time.Second, 0},
		"slow transfer of 1 MiB":         {[]attempt{{latency: usualLatency, transferTime: time.Second, bodySize: 1 << 20}}, usualLatency + time.Second, 1},
		"late first byte":                {[]attempt{{latency: time.Minute}, prompt}, hedgeDelay + usualLatency + time.Second, 1},
		"first byte during the transfer": {[]attempt{{latency: time.Second / 2}, prompt}, hedgeDelay + usualLatency + time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newHedgeFixture(t, test.script...)
				start := time.Now()
				data, err := store.Get(t.Context(), "key", objstore.Range{})
				require.NoError(t, err)
				assert.Equal(t, "data", string(data))
				assert.Equal(t, test.expectedLatency, time.Since(start))
				assert.Equal(t, test.expectedHedgeCount, store.hedgeCount)
			})
		})
	}
}

func TestLargeWritesAndDeletesAreNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newHedgeFixture(t, attempt{latency: time.Second}, attempt{latency: time.Second})
		require.NoError(t, store.Put(t.Context(), "large", objstore.NewBody(make([]byte, 2<<20))))
		require.NoError(t, store.Delete(t.Context(), "large"))
		assert.Zero(t, store.hedgeCount)
	})
}

func TestListingsThatAreAlwaysSlowerThanReadsAreNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newHedgeFixture(t, slices.Repeat([]attempt{{latency: 3 * usualLatency}}, 100)...)
		for range 100 {
			_, err := fixture.List(t.Context(), objstore.ListQuery{})
			require.NoError(t, err)
		}
		assert.Zero(t, fixture.hedgeCount)
	})
}

func TestHedgeDelayGrowsOnceHalfOfTheBudgetIsSpent(t *testing.T) {
	for spentCount, isLonger := range map[int]bool{8: false, 9: true} {
		synctest.Test(t, func(t *testing.T) {
			store := newHedgeFixture(t)
			for range spentCount {
				store.script = []attempt{{latency: time.Minute}, {latency: time.Minute}}
				ctx, cancel := context.WithTimeout(t.Context(), 2*usualLatency)
				_, err := measureGet(ctx, store)
				cancel()
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.NoError(t, store.Put(t.Context(), "key", objstore.NewBody(nil))) // A prompt answer reopens the gate.
			}
			store.script = []attempt{{latency: time.Minute}}
			duration, _ := measureGet(t.Context(), store)
			assert.Equal(t, spentCount+1, store.hedgeCount)
			assert.Equal(t, isLonger, duration > usualLatency*5/4+usualLatency)
		})
	}
}

// countHedgesOfSlowReads sends 100 reads that take a minute. It follows each with a write that takes writeLatency and is not hedged.
func countHedgesOfSlowReads(t *testing.T, writeLatency time.Duration) (hedgeCount int) {
	synctest.Test(t, func(t *testing.T) {
		store := newHedgeFixture(t)
		var requests sync.WaitGroup
		for range 100 {
			store.mutex.Lock()
			store.script = append([]attempt{{latency: writeLatency}}, slices.Repeat([]attempt{{latency: time.Minute}}, 20)...)
			store.mutex.Unlock()
			requests.Go(func() {
				assert.NoError(t, store.Put(objstore.DisableHedging(t.Context()), "key", objstore.NewBody(nil)))
			})
			synctest.Wait()
			requests.Go(func() {
				_, err := store.Get(t.Context(), "key", objstore.Range{})
				assert.NoError(t, err)
			})
			time.Sleep(usualLatency + time.Millisecond)
		}
		requests.Wait()
		hedgeCount = store.hedgeCount
	})
	return hedgeCount
}

func TestHedgesStayInsideTheirBudget(t *testing.T) {
	assert.Equal(t, 16, countHedgesOfSlowReads(t, usualLatency*5/4))
}

func TestHedgesStopWhileEveryAnswerExceedsTheHedgeDelay(t *testing.T) {
	assert.Equal(t, 3, countHedgesOfSlowReads(t, usualLatency*5/4+1))
	assert.Equal(t, 3, countHedgesOfSlowReads(t, time.Minute))
}

func TestHedgeThatTheGateRefusedFollowsOnceItOpens(t *testing.T) {
	for readCount, expectedDelayCount := range map[int]int{3: 1, 4: 2, 7: 3, 24: 8} {
		synctest.Test(t, func(t *testing.T) {
			store, start := newHedgeFixture(t, slices.Repeat([]attempt{{latency: time.Minute}}, readCount)...), time.Now()
			var reads sync.WaitGroup
			for range readCount {
				reads.Go(func() {
					_, err := store.Get(t.Context(), "key", objstore.Range{})
					assert.NoError(t, err)
				})
			}
			reads.Wait()
			assert.Equal(t, time.Duration(expectedDelayCount)*usualLatency*5/4+usualLatency, time.Since(start), "readCount %d", readCount)
		})
	}
}

func TestLargeRangeWithoutContentLengthIsNotHedgedDuringItsTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newHedgeFixture(t, attempt{latency: usualLatency, transferTime: time.Second, bodySize: -1})
		_, err := store.Get(t.Context(), "key", objstore.Range{Length: 2 << 20})
		require.NoError(t, err)
		assert.Zero(t, store.hedgeCount)
	})
}
