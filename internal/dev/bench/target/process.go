package target

import (
	"bufio"
	"context"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
)

const (
	bytesPerMiB   = 1 << 20
	scrapeTimeout = 10 * time.Second
)

// processUsage is the resource use of one process.
type processUsage struct {
	cpuSeconds               float64
	residentBytes, peakBytes float64
}

// readLocalUsage reads /proc, which costs the process nothing.
func readLocalUsage(pid int) (processUsage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processUsage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return processUsage{}, err
	}
	status, err := process.NewStatus()
	return processUsage{stat.CPUTime(), float64(status.VmRSS), float64(status.VmHWM)}, err
}

func readRemoteUsage(ctx context.Context, instanceURL string) (processUsage, error) {
	metrics, err := ScrapeMetrics(ctx, instanceURL)
	return processUsage{
		cpuSeconds: metrics["process_cpu_seconds_total"], residentBytes: metrics["process_resident_memory_bytes"],
	}, err
}

// ScrapeMetrics returns an instance's Prometheus samples, keyed by name with labels.
func ScrapeMetrics(ctx context.Context, instanceURL string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	body, err := openURL(ctx, instanceURL+"/metrics")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	samples := map[string]float64{}
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		line := lines.Text()
		if separator := strings.LastIndexByte(line, ' '); separator > 0 && line[0] != '#' {
			samples[line[:separator]], _ = strconv.ParseFloat(line[separator+1:], 64)
		}
	}
	return samples, lines.Err()
}

func summarizeMemory(usages map[string]processUsage) *report.Memory {
	if len(usages) == 0 {
		return nil
	}
	var memory report.Memory
	for _, usage := range usages {
		memory.MeanMiB += usage.residentBytes / bytesPerMiB / float64(len(usages))
		memory.MaxMiB = max(memory.MaxMiB, usage.residentBytes/bytesPerMiB)
		memory.PeakMiB = max(memory.PeakMiB, usage.peakBytes/bytesPerMiB)
	}
	return &memory
}

func getMachineCPUSeconds() float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return 0
	}
	total := stat.CPUTotal
	return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ + total.Steal
}

// getOwnCPUSeconds returns the CPU time of this process or of its finished children.
func getOwnCPUSeconds(who int) float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func getGeneratorCPUSeconds() map[string]float64 {
	return map[string]float64{
		"packlog-bench": getOwnCPUSeconds(syscall.RUSAGE_SELF),
		"git":           stockgit.GetConsumedCPU().Seconds(),
	}
}
