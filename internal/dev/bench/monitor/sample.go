package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const loopbackInterface = "lo"

// Sample holds the running totals of a machine.
type Sample struct {
	Time time.Time `json:"time"`
	// The seconds of all cores. Stolen is the time that the host withheld, and Idle includes waits for the disk.
	User   float64 `json:"user"`
	System float64 `json:"system"`
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
	// DiskBusy is the sum of the seconds in which each disk had a request.
	DiskBusy      float64 `json:"disk_busy"`
	ReceivedBytes float64 `json:"received_bytes"`
	SentBytes     float64 `json:"sent_bytes"`
	LoopbackBytes float64 `json:"loopback_bytes"`
}

func readSample() (Sample, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return Sample{}, err
	}
	stat, statErr := proc.Stat()
	interfaces, networkErr := proc.NetDev()
	cpu, loopback := stat.CPUTotal, interfaces[loopbackInterface]
	delete(interfaces, loopbackInterface)
	external := interfaces.Total()
	return Sample{
		Time: time.Now(), User: cpu.User + cpu.Nice, System: cpu.System + cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal, Idle: cpu.Idle + cpu.Iowait,
		DiskBusy: readDiskBusyTime().Seconds(), ReceivedBytes: float64(external.RxBytes), SentBytes: float64(external.TxBytes), LoopbackBytes: float64(loopback.TxBytes),
	}, cmp.Or(statErr, networkErr)
}

// readDiskBusyTime returns 0 in a container that hides the disks.
func readDiskBusyTime() (total time.Duration) {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0
	}
	diskNames, _ := devices.SysBlockDevices() // It omits partitions.
	allStats, _ := devices.ProcDiskstats()
	for _, stats := range allStats {
		if slices.Contains(diskNames, stats.DeviceName) {
			total += time.Duration(stats.IOsTotalTicks) * time.Millisecond
		}
	}
	return total
}

// findSample returns the index of the last sample before instant, or 0.
func findSample(samples []Sample, instant time.Time) int {
	index, _ := slices.BinarySearchFunc(samples, instant, func(sample Sample, instant time.Time) int { return sample.Time.Compare(instant) })
	return max(index-1, 0)
}

// Usage describes a machine during an interval.
type Usage struct {
	// The shares of all cores' time, which add up to 1.
	User   float64 `json:"user"`
	System float64 `json:"system"`
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
	// DiskBusy is a share of the interval.
	DiskBusy float64 `json:"disk_busy"`
	// The rates are in bytes per second.
	ReceiveRate  float64 `json:"receive_rate"`
	SendRate     float64 `json:"send_rate"`
	LoopbackRate float64 `json:"loopback_rate"`
}

// GetUsage returns the usage between the samples that enclose start and end. It returns false if there are none.
func (r *Recording) GetUsage(start, end time.Time) (Usage, bool) {
	if len(r.Samples) == 0 {
		return Usage{}, false
	}
	first, last := r.Samples[findSample(r.Samples, start)], r.Samples[min(findSample(r.Samples, end)+1, len(r.Samples)-1)]
	user, system, stolen, idle := last.User-first.User, last.System-first.System, last.Stolen-first.Stolen, last.Idle-first.Idle
	coreSeconds, seconds := user+system+stolen+idle, last.Time.Sub(first.Time).Seconds()
	if coreSeconds <= 0 {
		return Usage{}, false
	}
	return Usage{
		User: user / coreSeconds, System: system / coreSeconds, Stolen: stolen / coreSeconds, Idle: idle / coreSeconds,
		DiskBusy:    min((last.DiskBusy-first.DiskBusy)/seconds, 1),
		ReceiveRate: (last.ReceivedBytes - first.ReceivedBytes) / seconds, SendRate: (last.SentBytes - first.SentBytes) / seconds,
		LoopbackRate: (last.LoopbackBytes - first.LoopbackBytes) / seconds,
	}, true
}

// AverageUsages returns the mean of each field of usages.
func AverageUsages(usages []Usage) (mean Usage) {
	count := float64(len(usages))
	for _, usage := range usages {
		mean = Usage{
			User: mean.User + usage.User/count, System: mean.System + usage.System/count,
			Stolen: mean.Stolen + usage.Stolen/count, Idle: mean.Idle + usage.Idle/count, DiskBusy: mean.DiskBusy + usage.DiskBusy/count,
			ReceiveRate: mean.ReceiveRate + usage.ReceiveRate/count, SendRate: mean.SendRate + usage.SendRate/count,
			LoopbackRate: mean.LoopbackRate + usage.LoopbackRate/count,
		}
	}
	return mean
}
