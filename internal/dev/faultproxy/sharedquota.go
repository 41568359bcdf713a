package faultproxy

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	quotaPath = "/quota"
	// quotaExchangeInterval bounds by how much the proxies together exceed a quota before they all know.
	quotaExchangeInterval = 20 * time.Millisecond
)

// quotaTime is a duration's worth of one quota's requests.
type quotaTime struct {
	quota
	Duration time.Duration
}

// shareQuotas reports this proxy's requests to Faults.QuotaOwner and adopts that proxy's backlogs, until ctx is canceled.
func (p *Proxy) shareQuotas(ctx context.Context) {
	for ctxtime.Sleep(ctx, quotaExchangeInterval) {
		usage, _ := json.Marshal(p.limiter.takeUsage()) // Every field has an encoding.
		owner := p.faults.Load().QuotaOwner
		var backlogs []quotaTime
		if owner != "" && NewClient(owner).sendRequest(ctx, http.MethodPost, quotaPath, usage, &backlogs) == nil {
			p.limiter.adoptBacklogs(backlogs)
		}
	}
}

func (p *Proxy) serveQuotaExchange(response http.ResponseWriter, request *http.Request) {
	var usage []quotaTime
	if err := json.NewDecoder(request.Body).Decode(&usage); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(response).Encode(p.limiter.chargeUsage(usage)) // Only a disconnected client fails.
}

// takeUsage returns the requests that were admitted since the last call.
func (l *prefixLimiter) takeUsage() (usage []quotaTime) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, duration := range l.unreported {
		usage = append(usage, quotaTime{key, duration})
	}
	clear(l.unreported)
	return usage
}

// chargeUsage adds another proxy's requests, and returns the backlog of every quota.
func (l *prefixLimiter) chargeUsage(usage []quotaTime) (backlogs []quotaTime) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	for _, used := range usage {
		l.busyUntil[used.quota] = now.Add(l.getBacklog(used.quota, now) + used.Duration)
	}
	for key := range l.busyUntil {
		backlogs = append(backlogs, quotaTime{key, l.getBacklog(key, now)})
	}
	return backlogs
}

func (l *prefixLimiter) adoptBacklogs(backlogs []quotaTime) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, backlog := range backlogs {
		l.busyUntil[backlog.quota] = time.Now().Add(backlog.Duration + l.unreported[backlog.quota])
	}
}
