package target

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/bench/timetable"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

const clockReadCount = 8

// MeasureClockOffset returns how far the clock that readClock reads is ahead of this machine's, or 0 if
// every read fails. The error is at most half of the shortest round trip.
func MeasureClockOffset(ctx context.Context, readClock func(context.Context) (time.Time, error)) (offset time.Duration) {
	shortestRoundTrip := time.Duration(math.MaxInt64)
	for range clockReadCount {
		sentAt := time.Now()
		remote, err := readClock(ctx)
		if roundTrip := time.Since(sentAt); err == nil && roundTrip < shortestRoundTrip {
			shortestRoundTrip, offset = roundTrip, remote.Sub(sentAt.Add(roundTrip/2))
		}
	}
	return offset
}

// MeasureProxyClockOffset is MeasureClockOffset for the first fault proxy. It returns 0 without one.
func (c *Cluster) MeasureProxyClockOffset(ctx context.Context) time.Duration {
	if !c.HasProxies() {
		return 0
	}
	return c.measureClockOffset(ctx, c.proxies[0])
}

func (c *Cluster) measureClockOffset(ctx context.Context, proxy *faultproxy.Client) time.Duration {
	if c.Processes != nil {
		return 0
	}
	return MeasureClockOffset(ctx, proxy.ReadClock)
}

// TraceStore returns the store requests that completed on all proxies while work ran, in the time of this machine.
func (c *Cluster) TraceStore(ctx context.Context, work func() error) ([]faultproxy.TraceEntry, error) {
	if err := c.StartStoreTrace(ctx); err != nil {
		return nil, err
	}
	workErr := work()
	requests, err := c.StopStoreTrace(ctx)
	return requests, errors.Join(workErr, err)
}

// StartStoreTrace starts a new trace on all proxies.
func (c *Cluster) StartStoreTrace(ctx context.Context) error {
	if !c.HasProxies() {
		return errors.New("this workload or option traces the fault proxies; set --stats-url")
	}
	for _, proxy := range c.proxies {
		if err := proxy.StartTrace(ctx); err != nil {
			return err
		}
	}
	return nil
}

// StopStoreTrace returns the store requests that completed since StartStoreTrace, in the time of this machine.
func (c *Cluster) StopStoreTrace(ctx context.Context) ([]faultproxy.TraceEntry, error) {
	traces := make([][]faultproxy.TraceEntry, len(c.proxies))
	var readers errgroup.Group
	for index, proxy := range c.proxies {
		readers.Go(func() (err error) {
			offset := c.measureClockOffset(ctx, proxy)
			traces[index], err = proxy.StopTrace(ctx)
			for entryIndex := range traces[index] {
				entry := &traces[index][entryIndex]
				timetable.ShiftTimes(-offset, &entry.Start, &entry.ForwardedAt, &entry.AnsweredAt, &entry.End, &entry.DeliveredAt)
			}
			return err
		})
	}
	err := readers.Wait()
	return slices.Concat(traces...), err
}

// ReadStoreLatency returns the latency that the first fault proxy injects.
func (c *Cluster) ReadStoreLatency(ctx context.Context) (faultproxy.Latency, error) {
	faults, err := c.proxies[0].GetFaults(ctx)
	return faults.Latency, err
}

// FindLogDirectory returns the directory of the instances' logs, or "" if it is not on this machine.
func (c *Cluster) FindLogDirectory() string {
	directory := c.describe().LogDirectory
	if _, err := os.Stat(directory); err != nil {
		return ""
	}
	return directory
}
