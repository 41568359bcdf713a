package commitload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// roundTrip is the mean of the default latency, and the unit of the results.
const roundTrip = 55 * time.Millisecond

// latencyModel draws the latency of a request of kind.
type latencyModel func(random *rand.Rand, kind objstore.Kind) time.Duration

func selectByKind(kind objstore.Kind, read, write, list time.Duration) float64 {
	switch kind {
	case objstore.KindGet:
		return float64(read)
	case objstore.KindList:
		return float64(list)
	default:
		return float64(write)
	}
}

// newUniformLatency takes means in milliseconds. A mean of 55 gives 30-80 ms.
func newUniformLatency(read, write, list time.Duration) latencyModel {
	return func(random *rand.Rand, kind objstore.Kind) time.Duration {
		return time.Duration(selectByKind(kind, read, write, list) * float64(time.Millisecond) * (30 + 50*random.Float64()) / 55)
	}
}

// drawS3Latency is log-normal, with slower writes and listings than --store-latency s3 has.
func drawS3Latency(random *rand.Rand, kind objstore.Kind) time.Duration {
	return time.Duration(selectByKind(kind, 20, 70, 50) * float64(time.Millisecond) * math.Exp(0.4*random.NormFloat64()))
}

// interval is a period after the start of the load.
type interval struct{ start, end time.Duration }

// storeModel describes the store of a scenario. The zero value is a healthy one with 30-80 ms of latency.
type storeModel struct {
	latency latencyModel
	// slowFraction of the requests take 0.3-1 s.
	slowFraction float64
	// readQuota and writeQuota limit the requests per second under each prefix of uploads. S3 has 5,500 and 3,500.
	readQuota, writeQuota int
	// logReadQuota limits the reads per second under the prefix of the log.
	logReadQuota int
	// bucketReadQuota limits the reads per second of all keys together, and replaces the other quotas of reads.
	bucketReadQuota int
	// listingServiceTime is the time for which a listing of uploads keeps all others waiting, as on MinIO.
	listingServiceTime time.Duration
	// keyServiceTime adds to that for each listed key. MinIO takes about 45 µs.
	keyServiceTime time.Duration
	// logListingServiceTime is the time that a listing of the log takes in the same queue.
	logListingServiceTime time.Duration
	// uploadReadServiceTime is the time for which a read of an upload keeps the instance's other such reads
	// waiting, as when clones leave it little bandwidth or CPU time.
	uploadReadServiceTime time.Duration
	// listingDelay and uploadReadDelay are added to each listing and read under uploads/.
	listingDelay, uploadReadDelay time.Duration
	// slotLockTime is the time for which a write of a slot, won or lost, keeps all other requests for that key waiting, as on MinIO.
	slotLockTime time.Duration
	// slotReadLockTime is the time for which a read, also of an absent slot, holds that lock in shared mode. A write polls for it, as on MinIO.
	slotReadLockTime time.Duration
	// profile defaults to objstore.GenericProfile.
	profile objstore.Profile
	// serviceTime is the time for which any request keeps all others waiting. A listing or write takes five times as long.
	serviceTime time.Duration
	// stall is when the store accepts requests but serves none. It requires serviceTime.
	stall interval
	// outage is when every request fails.
	outage interval
}

// requestCounts includes throttled, failed and hedged attempts.
type requestCounts struct {
	writes, listings, reads                 int
	uploadListings, uploadReads, listedKeys int
}

// simulatedStore applies a storeModel to the requests of all instances.
type simulatedStore struct {
	storeModel
	memory *objstore.Memory
	seed   uint64

	mutex       sync.Mutex
	loadStartAt time.Time
	counts      requestCounts
	// queueEndAt holds when each queue is empty: listingQueue, storeQueue, that of each instance by its index, and that of each slot by its key.
	queueEndAt map[any]time.Time
	// readLockEndAt holds when the last reader of each slot releases its lock.
	readLockEndAt map[string]time.Time
	// quotaPaidAt holds, for the reads and the writes of each prefix, when the quota will have paid for the admitted requests.
	quotaPaidAt map[string]time.Time
	// slowdowns holds the factor on the latency of the instances that have one.
	slowdowns map[int]float64
	// starvedIndexes holds the instances that are short of CPU time.
	starvedIndexes map[int]bool
	// copyCounts counts the equal requests that were sent at lastSentAt.
	copyCounts map[string]uint64
	lastSentAt time.Time
}

func newSimulatedStore(model storeModel, seed uint64) *simulatedStore {
	if model.latency == nil {
		model.latency = newUniformLatency(55, 55, 55)
	}
	return &simulatedStore{
		storeModel: model, memory: objstore.NewMemory(), seed: seed, readLockEndAt: map[string]time.Time{},
		queueEndAt: map[any]time.Time{}, quotaPaidAt: map[string]time.Time{}, slowdowns: map[int]float64{}, starvedIndexes: map[int]bool{},
	}
}

func (s *simulatedStore) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// newRandom returns a source that depends on the seed, the time and label, and not on the order of goroutines.
func (s *simulatedStore) newRandom(label string) *rand.Rand {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); !now.Equal(s.lastSentAt) {
		s.lastSentAt, s.copyCounts = now, map[string]uint64{}
	}
	s.copyCounts[label]++
	return rand.New(rand.NewPCG(s.seed<<32+s.copyCounts[label], xxhash.Sum64String(label)+uint64(s.lastSentAt.UnixNano())))
}

// connect returns the store of one instance, with the wrappers that s3store.Open adds.
func (s *simulatedStore) connect(instanceIndex int, limiter *objstore.Limiter) objstore.Store {
	store := objstore.Intercept(objstore.WithProfile(s.memory, cmp.Or(s.profile, objstore.GenericProfile)), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		latency := s.drawLatency(instanceIndex, request)
		if err := s.admitRequest(request); err != nil {
			ctxtime.Sleep(ctx, latency)
			return objstore.Response{}, cmp.Or(ctx.Err(), err)
		}
		ctxtime.Sleep(ctx, latency/2)
		response, err := s.serveRequest(ctx, instanceIndex, request, send)
		ctxtime.Sleep(ctx, latency/2)
		s.occupyQueue(ctx, instanceIndex, s.getProcessingTime(instanceIndex, response))
		return response, cmp.Or(ctx.Err(), err)
	})
	retrier := &objstore.Retrier{DrawJitter: func(limit time.Duration) time.Duration {
		return time.Duration(s.newRandom(strconv.Itoa(instanceIndex)).Int64N(int64(limit)))
	}}
	return s.separateRequests(instanceIndex, retrier.Wrap(limiter.Wrap(objstore.WithHedging(store))))
}

// separateRequests delays each request by up to 50 µs, so that simultaneous ones set no equal timers, and reach the quotas in a fixed order.
func (s *simulatedStore) separateRequests(instanceIndex int, store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		ctxtime.Sleep(ctx, time.Duration(s.newRandom(fmt.Sprint("delay", instanceIndex, request.Kind, request.Key)).Int64N(int64(50*time.Microsecond))))
		return send(ctx)
	})
}

func isUploadRequest(request objstore.Request, kind objstore.Kind) bool {
	return request.Kind == kind && strings.HasPrefix(request.Key, keys.UploadsRoot)
}

func (s *simulatedStore) drawLatency(instanceIndex int, request objstore.Request) time.Duration {
	random := s.newRandom(fmt.Sprint(instanceIndex, request.Kind, request.Key))
	latency := s.latency(random, request.Kind)
	switch {
	case random.Float64() < s.slowFraction:
		latency = 300*time.Millisecond + time.Duration(random.Int64N(int64(700*time.Millisecond)))
	case isUploadRequest(request, objstore.KindList):
		latency += s.listingDelay
	case isUploadRequest(request, objstore.KindGet):
		latency += s.uploadReadDelay
	}
	s.update(func() { latency = time.Duration(float64(latency) * max(1, s.slowdowns[instanceIndex])) })
	return latency
}

// admitRequest counts request, and applies the outage and the quotas.
func (s *simulatedStore) admitRequest(request objstore.Request) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	quota, isWrite := s.readQuota, false
	switch request.Kind {
	case objstore.KindGet:
		s.counts.reads++
	case objstore.KindList:
		s.counts.listings++
	case objstore.KindPut, objstore.KindCreate:
		s.counts.writes++
		quota, isWrite = s.writeQuota, true
	}
	if elapsed := time.Since(s.loadStartAt); elapsed >= s.outage.start && elapsed < s.outage.end {
		return objstore.ErrTransient
	}
	isLogRead := strings.HasPrefix(request.Key, keys.LogRoot) && !isWrite
	if isLogRead {
		quota = s.logReadQuota
	}
	switch {
	case s.bucketReadQuota > 0 && !isWrite:
		return s.chargeQuotaLocked("bucket", s.bucketReadQuota)
	case quota == 0 || !isLogRead && !strings.HasPrefix(request.Key, keys.UploadsRoot):
		return nil
	default:
		return s.chargeQuotaLocked(fmt.Sprint(strings.Split(request.Key, "/")[2], isWrite, isLogRead), quota)
	}
}

// chargeQuotaLocked admits quota requests a second under quotaName, and those of one second at once.
func (s *simulatedStore) chargeQuotaLocked(quotaName string, quota int) error {
	debt := max(0, time.Until(s.quotaPaidAt[quotaName])) + time.Second/time.Duration(quota)
	if debt > time.Second {
		return objstore.ErrThrottled
	}
	s.quotaPaidAt[quotaName] = time.Now().Add(debt)
	return nil
}

func (s *simulatedStore) serveRequest(ctx context.Context, instanceIndex int, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
	s.waitForService(ctx, request.Kind)
	if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && request.Kind == objstore.KindCreate {
		s.waitForReaders(ctx, instanceIndex, request.Key)
		s.occupyQueue(ctx, request.Key, s.slotLockTime)
	} else if isSlot {
		s.occupyQueue(ctx, request.Key, min(s.slotLockTime, time.Microsecond))
		s.update(func() { s.readLockEndAt[request.Key] = time.Now().Add(s.slotReadLockTime) })
	}
	if isUploadRequest(request, objstore.KindGet) {
		s.update(func() { s.counts.uploadReads++ })
		s.occupyQueue(ctx, instanceIndex, s.uploadReadServiceTime)
	}
	if !isUploadRequest(request, objstore.KindList) {
		if request.Kind == objstore.KindList {
			s.occupyQueue(ctx, listingQueue, s.logListingServiceTime)
		}
		return send(ctx)
	}
	s.occupyQueue(ctx, listingQueue, s.listingServiceTime)
	response, err := send(ctx)
	s.update(func() {
		s.counts.uploadListings++
		s.counts.listedKeys += len(response.Page.Objects)
	})
	s.occupyQueue(ctx, listingQueue, time.Duration(len(response.Page.Objects))*s.keyServiceTime)
	return response, err
}

// An instance that is short of CPU time processes one response at a time, at this speed.
const starvedResponseTime, starvedKeyTime = 10 * time.Millisecond, time.Millisecond

// getProcessingTime returns the time for which response keeps the instance's others waiting.
func (s *simulatedStore) getProcessingTime(instanceIndex int, response objstore.Response) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.starvedIndexes[instanceIndex] {
		return 0
	}
	return starvedResponseTime + time.Duration(len(response.Page.Objects))*starvedKeyTime
}

const listingQueue, storeQueue = -1, -2

// waitForService applies serviceTime and stall. A canceled request keeps its position in the queue.
func (s *simulatedStore) waitForService(ctx context.Context, kind objstore.Kind) {
	s.update(func() {
		if endAt := s.loadStartAt.Add(s.stall.end); time.Since(s.loadStartAt) >= s.stall.start && s.queueEndAt[storeQueue].Before(endAt) {
			s.queueEndAt[storeQueue] = endAt
		}
	})
	s.occupyQueue(ctx, storeQueue, time.Duration(selectByKind(kind, s.serviceTime, 5*s.serviceTime, 5*s.serviceTime)))
}

// occupyQueue waits for the earlier requests in queue, and then for serviceTime.
func (s *simulatedStore) occupyQueue(ctx context.Context, queue any, serviceTime time.Duration) {
	if serviceTime == 0 {
		return
	}
	var endAt time.Time
	s.update(func() {
		endAt = time.Now().Add(max(0, time.Until(s.queueEndAt[queue])) + serviceTime)
		s.queueEndAt[queue] = endAt
	})
	ctxtime.SleepUntil(ctx, endAt)
}

// waitForReaders returns at the first poll at which no read of key holds its lock.
func (s *simulatedStore) waitForReaders(ctx context.Context, instanceIndex int, key string) {
	const maxPollInterval = 50 * time.Millisecond
	for ctx.Err() == nil {
		var isLocked bool
		if s.update(func() { isLocked = time.Now().Before(s.readLockEndAt[key]) }); !isLocked {
			return
		}
		ctxtime.Sleep(ctx, time.Duration(s.newRandom(fmt.Sprint("lock", instanceIndex, key)).Int64N(int64(maxPollInterval))))
	}
}
