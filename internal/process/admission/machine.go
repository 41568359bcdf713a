package admission

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/trace"
)

// The limits are measured in journal/large-clone-pacing.md.
const (
	// The pause of Bulk work after each timeSlice grows quadratically, from 0 at minPausedLoad to maxPause at maxPausedLoad.
	minPausedLoad, maxPausedLoad = 0.5, 0.8
	maxPause                     = 80 * time.Millisecond
	// The load is the mean over minLoadInterval to maxLoadInterval.
	minLoadInterval, maxLoadInterval = 50 * time.Millisecond, time.Second
)

// countMachineCores ignores the limits of a container, as /proc/uptime does.
var countMachineCores = sync.OnceValues(func() (int, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	return len(stat.CPU), err
})

// readIdleTime returns the mean idle time of the machine's cores since it started, or 0 if that is unknown.
func readIdleTime() time.Duration {
	content, _ := os.ReadFile("/proc/uptime")
	coreCount, _ := countMachineCores()
	return parseIdleTime(string(content), coreCount)
}

func parseIdleTime(uptime string, coreCount int) time.Duration {
	var upSeconds, idleSeconds float64
	if _, err := fmt.Sscan(uptime, &upSeconds, &idleSeconds); err != nil || coreCount == 0 {
		return 0
	}
	return time.Duration(idleSeconds / float64(coreCount) * float64(time.Second))
}

// loadMeter measures the share of the machine's cores that all processes together use.
type loadMeter struct {
	// readIdleTime is the function of that name, except in tests.
	readIdleTime func() time.Duration

	mutex     sync.Mutex
	sampledAt time.Time
	idleTime  time.Duration
	load      float64
}

// measureLoad returns 0 if the idle time is unknown, and otherwise 1 until it has two recent samples.
func (m *loadMeter) measureLoad() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if interval := time.Since(m.sampledAt); interval >= minLoadInterval {
		previous := m.idleTime
		m.sampledAt, m.idleTime = time.Now(), m.readIdleTime()
		switch {
		case m.idleTime == 0:
			m.load = 0
		case interval > maxLoadInterval:
			m.load = 1
		default:
			m.load = 1 - float64(m.idleTime-previous)/float64(interval)
		}
	}
	return m.load
}

func (m *loadMeter) pauseUnderLoad(ctx context.Context) {
	if excess := min((m.measureLoad()-minPausedLoad)/(maxPausedLoad-minPausedLoad), 1); excess > 0 {
		defer trace.StartWait(ctx, trace.PhaseQueue)()
		ctxtime.Sleep(ctx, time.Duration(excess*excess*float64(maxPause)))
	}
}
