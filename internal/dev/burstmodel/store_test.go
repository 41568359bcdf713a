package burstmodel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/timetable"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// Each store request takes a uniformly random time with the mean roundTrip.
const (
	minLatency, maxLatency = 30 * time.Millisecond, 80 * time.Millisecond
	roundTrip              = (minLatency + maxLatency) / 2
)

// meteredStore delays requests, and counts them by method and kind of key.
type meteredStore struct {
	memory  *objstore.Memory
	mutex   sync.Mutex
	traffic map[string]traffic
	// copyCounts counts the equal requests that a node has sent at one instant.
	copyCounts map[string]int
}

type traffic struct{ requestCount, notFoundCount, bytesRead int }

func newMeteredStore(memory *objstore.Memory) *meteredStore {
	return &meteredStore{memory: memory, traffic: map[string]traffic{}, copyCounts: map[string]int{}}
}

// connectNode returns the store of the node with nodeIndex.
func (s *meteredStore) connectNode(nodeIndex int) objstore.Store {
	return objstore.Intercept(s.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		latency := minLatency + drawDuration(s.newRequestRandom(nodeIndex, request), maxLatency-minLatency)
		ctxtime.Sleep(ctx, latency/2)
		response, err := send(ctx)
		ctxtime.Sleep(ctx, latency/2)
		s.countRequest(request, response, err)
		return response, err
	})
}

// newRequestRandom returns an independent source for each copy of a duplicated request.
func (s *meteredStore) newRequestRandom(nodeIndex int, request objstore.Request) *rand.Rand {
	labels := []any{nodeIndex, request.Kind, request.Key, request.Size, time.Now().UnixNano()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := fmt.Sprint(labels)
	if s.copyCounts[key]++; s.copyCounts[key] > 1 {
		labels = append(labels, s.copyCounts[key])
	}
	return newRandom(labels...)
}

func (s *meteredStore) countRequest(request objstore.Request, response objstore.Response, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := fmt.Sprint(request.Kind, " ", timetable.GetKeyKind(request.Key))
	counted := s.traffic[name]
	counted.requestCount, counted.bytesRead = counted.requestCount+1, counted.bytesRead+len(response.Data)
	if errors.Is(err, objstore.ErrNotFound) {
		counted.notFoundCount++
	}
	s.traffic[name] = counted
}

// sumTraffic adds the requests whose method and kind of key start with prefix, such as "get uploads/".
func (s *meteredStore) sumTraffic(prefix string) (sum traffic) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, counted := range s.traffic {
		if strings.HasPrefix(name, prefix) {
			sum.requestCount, sum.bytesRead = sum.requestCount+counted.requestCount, sum.bytesRead+counted.bytesRead
		}
	}
	return sum
}

func (s *meteredStore) String() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.traffic)) {
		counted := s.traffic[name]
		fmt.Fprintf(&text, "\n%24s %7d, %6d not found, %7.1f MB", name, counted.requestCount, counted.notFoundCount, float64(counted.bytesRead)/1e6)
	}
	return text.String()
}
