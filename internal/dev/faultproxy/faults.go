package faultproxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const slowClientFactor = 10

// Faults selects what the proxy injects. The zero value injects nothing. A rate
// is a probability per request, from 0 to 1.
type Faults struct {
	// Latency passes half before and half after a request takes effect.
	Latency Latency `json:"latency"`
	// LateVisibility makes a write take effect after 95% of its latency.
	LateVisibility bool `json:"late_visibility,omitzero"`
	// ConnectionBandwidth, unless zero, limits each connection to that many bytes per second.
	ConnectionBandwidth int64 `json:"connection_bandwidth,omitzero"`
	// ClientBandwidth, unless zero, gives each client one link of that many bytes per second in each direction, which its connections share.
	ClientBandwidth int64 `json:"client_bandwidth,omitzero"`
	// SlowClients have slowClientFactor times the latency.
	SlowClients []string `json:"slow_clients,omitzero"`
	// SlowRate of the requests take SlowLatency instead of Latency.
	SlowRate    float64       `json:"slow_rate"`
	SlowLatency DurationRange `json:"slow_latency"`
	// UnavailableRate of the requests get 503 SlowDown and have no effect.
	UnavailableRate float64 `json:"unavailable_rate"`
	// ConflictRate of the conditional PUTs get 409 and have no effect.
	ConflictRate float64 `json:"conflict_rate"`
	// ResetRate of the requests get a TCP reset and have no effect.
	ResetRate float64 `json:"reset_rate"`
	// LostReplyRate of the requests take effect and then get a TCP reset.
	LostReplyRate float64 `json:"lost_reply_rate"`
	// DelayedEffectRate of the writes get no reply, and take effect EffectDelay
	// after their client has closed the connection.
	DelayedEffectRate float64       `json:"delayed_effect_rate"`
	EffectDelay       DurationRange `json:"effect_delay"`
	// Throttle answers 503 SlowDown above S3's request rates for one prefix. Each key of a batch deletion is a write.
	Throttle bool `json:"throttle"`
	// ThrottleBucket applies those rates to the whole bucket, as S3 does until sustained load has split it.
	ThrottleBucket bool `json:"throttle_bucket,omitzero"`
	// QuotaOwner, unless empty, is the control URL of another proxy, whose quotas this one shares.
	QuotaOwner string `json:"quota_owner,omitzero"`
	// MinKeyWriteInterval answers 429 to a PUT that follows another of its key within that time, as Cloudflare R2 does.
	MinKeyWriteInterval time.Duration `json:"min_key_write_interval_ns,omitzero"`
	// Outage resets every request.
	Outage bool `json:"outage"`
	// CutOffClients get no reply, and their requests have no effect. A client's
	// name is its AWS_SDK_UA_APP_ID.
	CutOffClients []string `json:"cut_off_clients"`
	// HeldReplyPrefix, unless empty, holds back the replies to writes of keys
	// with that prefix until it is changed. The writes take effect.
	HeldReplyPrefix string `json:"held_reply_prefix"`
	// HeldReadClients also wait for their successful reads of those keys, so they cannot learn the outcome of a write.
	HeldReadClients []string `json:"held_read_clients,omitzero"`
}

// Fault names what the proxy did to a request.
type Fault string

// The faults, as they appear in Stats and TraceEntry.
const (
	FaultNone          Fault = ""
	FaultUnavailable   Fault = "unavailable"
	FaultConflict      Fault = "conflict"
	FaultReset         Fault = "reset"
	FaultLostReply     Fault = "lost_reply"
	FaultDelayedEffect Fault = "delayed_effect"
	FaultThrottle      Fault = "throttle"
	FaultKeyThrottle   Fault = "key_throttle"
	FaultKeyRate       Fault = "key_rate"
	FaultOutage        Fault = "outage"
	FaultCutOff        Fault = "cut_off"
)

func (f *Faults) validate() error {
	if f.ConnectionBandwidth < 0 || f.ClientBandwidth < 0 {
		return fmt.Errorf("connection_bandwidth %d or client_bandwidth %d is negative", f.ConnectionBandwidth, f.ClientBandwidth)
	}
	for _, rate := range []float64{f.SlowRate, f.UnavailableRate, f.ConflictRate, f.ResetRate, f.LostReplyRate, f.DelayedEffectRate} {
		if rate < 0 || rate > 1 {
			return fmt.Errorf("fault rate %v is not between 0 and 1", rate)
		}
	}
	return nil
}

// GetMeanLatency returns the expected delay over requestCounts, which holds a count for each kind of request.
func (f *Faults) GetMeanLatency(requestCounts map[string]int64) time.Duration {
	var totalLatency, totalCount float64
	for kind, count := range requestCounts {
		totalLatency += float64(count) * float64(f.Latency.getMean(kind))
		totalCount += float64(count)
	}
	return time.Duration((1-f.SlowRate)*totalLatency/max(totalCount, 1) + f.SlowRate*float64(f.SlowLatency.getMean()))
}

func (f *Faults) drawLatency(request *storeRequest) time.Duration {
	switch {
	case isDrawn(f.SlowRate):
		return f.SlowLatency.Draw()
	case slices.Contains(f.SlowClients, request.client):
		return slowClientFactor * f.Latency.DrawDelay(request.kind)
	default:
		return f.Latency.DrawDelay(request.kind)
	}
}

// splitLatency returns the delays before and after request takes effect. The first includes the transfer of its body.
func (f *Faults) splitLatency(request *storeRequest, latency time.Duration) (before, after time.Duration) {
	after = latency / 2
	if f.LateVisibility && request.isWrite() {
		after = latency / 20
	}
	return latency - after + getTransferTime(int64(len(request.body)), f.ConnectionBandwidth), after
}

func (f *Faults) drawFault(request *storeRequest, limiter *prefixLimiter, keyLimiter *keyLimiter) Fault {
	switch {
	case f.Outage:
		return FaultOutage
	case slices.Contains(f.CutOffClients, request.client):
		return FaultCutOff
	case f.Throttle || f.ThrottleBucket:
		if fault := limiter.chargeRequest(request, f.ThrottleBucket); fault != FaultNone {
			return fault
		}
	}
	switch {
	case f.MinKeyWriteInterval > 0 && request.isObjectPut() && !keyLimiter.allowWrite(request.key, f.MinKeyWriteInterval):
		return FaultKeyRate
	case isDrawn(f.UnavailableRate):
		return FaultUnavailable
	case isDrawn(f.ConflictRate) && request.head.GetHeader("If-None-Match") != "":
		return FaultConflict
	case isDrawn(f.ResetRate):
		return FaultReset
	case isDrawn(f.LostReplyRate):
		return FaultLostReply
	case isDrawn(f.DelayedEffectRate) && request.isWrite():
		return FaultDelayedEffect
	default:
		return FaultNone
	}
}

func (f *Faults) holdsReply(request *storeRequest, isSuccess bool) bool {
	isHeldKind := request.isWrite() || isSuccess && slices.Contains(f.HeldReadClients, request.client)
	return f.HeldReplyPrefix != "" && isHeldKind && strings.HasPrefix(request.key, f.HeldReplyPrefix)
}

func isDrawn(rate float64) bool { return rand.Float64() < rate }
