package admission

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/veltrane/packlog/internal/process/trace"
)

// Bulk work waits while the load of the machine is at least maxMachineLoad, for at most
// maxMachinePollCount intervals per timeSlice. See journal/large-clone-pacing.md.
const (
	maxMachineLoad      = 0.75
	machinePollInterval = 10 * time.Millisecond
	maxMachinePollCount = 8
)

// countMachineCores ignores the limits of a container, as /proc/loadavg does. Without /proc it returns 0.
var countMachineCores = sync.OnceValue(func() int {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return len(stat.CPU)
})

// readMachineLoad returns the other runnable threads per core, of all processes. Without /proc it returns 0.
func readMachineLoad() float64 {
	content, _ := os.ReadFile("/proc/loadavg")
	return parseMachineLoad(string(content), countMachineCores())
}

func parseMachineLoad(loadavg string, coreCount int) float64 {
	var average string
	var runnableCount int
	if _, err := fmt.Sscanf(loadavg, "%s %s %s %d/", &average, &average, &average, &runnableCount); err != nil || coreCount == 0 {
		return 0
	}
	return float64(runnableCount-1) / float64(coreCount)
}

func (g *cpuGate) waitForIdleCores(ctx context.Context) {
	for pollCount := 0; pollCount < maxMachinePollCount && ctx.Err() == nil && g.readMachineLoad() >= maxMachineLoad; pollCount++ {
		endWait := trace.StartWait(ctx, trace.PhaseQueue)
		time.Sleep(machinePollInterval)
		endWait()
	}
}
