package faultproxy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

const s3LatencyName = "s3"

// logNormal is a distribution whose logarithm has the standard deviation sigma.
type logNormal struct {
	median time.Duration
	sigma  float64
}

// scaleMedian returns the median, multiplied by e to the power of exponent.
func (d logNormal) scaleMedian(exponent float64) time.Duration {
	return time.Duration(float64(d.median) * math.Exp(exponent))
}

// getS3Distribution returns a fit to published measurements of small requests within one region. See journal/s3-first-use.md.
func getS3Distribution(kind string) logNormal {
	switch kind {
	case http.MethodGet, http.MethodHead:
		return logNormal{median: 27 * time.Millisecond, sigma: 0.62}
	case kindList:
		return logNormal{median: 24 * time.Millisecond, sigma: 0.28}
	default:
		return logNormal{median: 40 * time.Millisecond, sigma: 0.46}
	}
}

// Latency is the distribution of the delay of a store request. It is written as a
// DurationRange, or as "s3" for a log-normal distribution per kind of request.
type Latency struct {
	uniform DurationRange
	isS3    bool
}

// NewUniformLatency returns the same uniform distribution for every kind of request.
func NewUniformLatency(minimum, maximum time.Duration) Latency {
	return Latency{uniform: DurationRange{Min: minimum, Max: maximum}}
}

// DrawDelay returns a random delay for a request of kind, which is a key of Stats.Requests.
func (l Latency) DrawDelay(kind string) time.Duration {
	if l.isS3 {
		distribution := getS3Distribution(kind)
		return distribution.scaleMedian(distribution.sigma * rand.NormFloat64())
	}
	return l.uniform.Draw()
}

func (l Latency) getMean(kind string) time.Duration {
	if l.isS3 {
		distribution := getS3Distribution(kind)
		return distribution.scaleMedian(distribution.sigma * distribution.sigma / 2)
	}
	return l.uniform.getMean()
}

func (l Latency) String() string {
	if l.isS3 {
		return s3LatencyName
	}
	return l.uniform.String()
}

// MarshalText implements encoding.TextMarshaler.
func (l Latency) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Latency) UnmarshalText(text []byte) error {
	*l = Latency{isS3: strings.EqualFold(strings.TrimSpace(string(text)), s3LatencyName)}
	if l.isS3 {
		return nil
	}
	if err := l.uniform.UnmarshalText(text); err != nil {
		return fmt.Errorf("%w, or %s", err, s3LatencyName)
	}
	return nil
}

// DurationRange is a uniform distribution, written "30ms-80ms" or "50ms".
type DurationRange struct{ Min, Max time.Duration }

// Draw returns a random duration of the range.
func (r DurationRange) Draw() time.Duration {
	return r.Min + rand.N(max(r.Max-r.Min, 0)+1)
}

func (r DurationRange) getMean() time.Duration { return (r.Min + r.Max) / 2 }

func (r DurationRange) String() string {
	if r.Max <= r.Min {
		return r.Min.String()
	}
	return r.Min.String() + "-" + r.Max.String()
}

// MarshalText implements encoding.TextMarshaler.
func (r DurationRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. In "30-80ms" the unit
// applies to both bounds.
func (r *DurationRange) UnmarshalText(text []byte) error {
	const number = "0123456789."
	minText, maxText, isRange := strings.Cut(strings.ToLower(strings.ReplaceAll(string(text), " ", "")), "-")
	if !isRange {
		maxText = minText
	} else if strings.TrimLeft(minText, number) == "" {
		minText += strings.TrimLeft(maxText, number)
	}
	minimum, minErr := time.ParseDuration(minText)
	maximum, maxErr := time.ParseDuration(maxText)
	if minErr != nil || maxErr != nil || maximum < minimum {
		return fmt.Errorf("invalid duration range %q: expected a value such as 30ms-80ms, 50ms or 0", text)
	}
	*r = DurationRange{Min: minimum, Max: maximum}
	return nil
}
