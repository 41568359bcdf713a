package main

import (
	"cmp"
	"math"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// defaultMemoryLimit applies to a process that has no limit.
	defaultMemoryLimit = 4 << 30
	minMemoryLimit     = 256 << 20
)

type budgetFlags struct {
	MemoryLimit         byteSize `placeholder:"SIZE" help:"Memory of the whole process. The default is GOMEMLIMIT, else the container's limit, else 4GiB."`
	SpoolSize           byteSize `default:"16GiB" positive:"" help:"Disk space for the temporary files of all requests and of maintenance."`
	MaxConcurrentPushes int64    `default:"64" positive:"" help:"Pushes being indexed and validated. Others queue."`
	MaxFetchesPerCore   int64    `default:"4" positive:"" help:"Fetches whose pack is being planned, per CPU core. Others queue."`
	MaxConcurrentLFS    int64    `name:"max-concurrent-lfs-transfers" default:"32" positive:"" help:"Git LFS transfers to or from the store. Others queue."`
	MaxConcurrentAPI    int64    `name:"max-concurrent-api-requests" default:"32" positive:"" help:"API requests that read or write objects. Others queue."`
	MaxQueuedRequests   int      `default:"10000" positive:"" help:"Requests of one repository in one queue."`
	// HugePages saves a seventh of the CPU time of a burst on cold instances. It is off because a huge page takes
	// milliseconds where the hypervisor reclaims free memory. Turn it on elsewhere. See journal/server-cpu.md.
	HugePages bool `help:"Use transparent huge pages for 128 MiB of the heap. Faster, unless the hypervisor reclaims free memory."`
}

// memoryPlan is the part of --memory-limit that is neither a cache nor left for garbage.
type memoryPlan struct {
	// working is admission.Memory, and waiting is admission.Requests.
	working, waiting int64
	// isEnforced means that the process may be killed above the limit.
	isEnforced bool
}

// planMemory sets --memory-limit, and the sizes that default to a share of it, as docs/configuration.md lists them.
func (c *serveCommand) planMemory(detectedLimit int64) memoryPlan {
	plan := memoryPlan{isEnforced: c.MemoryLimit > 0 || detectedLimit > 0}
	limit := max(cmp.Or(c.MemoryLimit, byteSize(detectedLimit), defaultMemoryLimit), minMemoryLimit)
	working := limit / 2
	for size, defaultSize := range map[*byteSize]byteSize{
		&c.MemoryCacheSize: limit / 8, &c.ResultCacheSize: limit / 32, &c.StateCacheSize: limit / 32, &c.AdvertisementCacheSize: limit / 128,
	} {
		*size = cmp.Or(*size, defaultSize)
		if plan.isEnforced {
			working += defaultSize - *size
		}
	}
	c.MemoryLimit, plan.working, plan.waiting = limit, int64(max(working, limit/8)), int64(limit/6)
	if plan.isEnforced {
		c.MaintenanceMemory = cmp.Or(c.MaintenanceMemory, byteSize(min(plan.working, maintenance.DefaultMemoryLimit)))
	}
	return plan
}

// applyMemoryLimit also makes the garbage collector keep the process below the limit.
func (c *serveCommand) applyMemoryLimit() memoryPlan {
	runtimeLimit := debug.SetMemoryLimit(-1)
	if runtimeLimit < math.MaxInt64 && c.MemoryLimit == 0 {
		return c.planMemory(runtimeLimit)
	}
	containerLimit, _ := memlimit.FromCgroup() // It is 0 after an error, such as no limit.
	plan := c.planMemory(int64(containerLimit))
	if plan.isEnforced {
		debug.SetMemoryLimit(min(runtimeLimit, int64(c.MemoryLimit)/8*7))
	}
	return plan
}

func (f *budgetFlags) newBudget(memory memoryPlan, storeLimiter *objstore.Limiter) *admission.Budget {
	newQueue := func(capacity, reserved int64) admission.PoolOptions {
		return admission.PoolOptions{Capacity: capacity, Reserved: reserved, MaxWaiting: f.MaxQueuedRequests}
	}
	options := admission.BudgetOptions{
		AwaitStoreCapacity: storeLimiter.AwaitCapacity,
		IsCPUSaturated:     admission.HasRunnableGoroutines,
		Pools: map[admission.Resource]admission.PoolOptions{
			admission.Memory:       newQueue(memory.working, memory.working/8),
			admission.Requests:     {Capacity: memory.waiting, Reserved: memory.waiting / 16},
			admission.States:       {Capacity: int64(f.MemoryLimit / 8)},
			admission.Refs:         {Capacity: int64(f.MemoryLimit / 2)},
			admission.Overflow:     {Capacity: memory.waiting},
			admission.Streams:      {Capacity: int64(f.MemoryLimit / 4), Reserved: int64(f.MemoryLimit / 64)},
			admission.Disk:         {Capacity: int64(f.SpoolSize), Reserved: int64(f.SpoolSize / 8)},
			admission.Pushes:       newQueue(f.MaxConcurrentPushes, f.MaxConcurrentPushes/4),
			admission.Fetches:      newQueue(f.MaxFetchesPerCore*int64(runtime.GOMAXPROCS(0)), 0),
			admission.LFSTransfers: newQueue(f.MaxConcurrentLFS, 0),
			admission.APIRequests:  newQueue(f.MaxConcurrentAPI, f.MaxConcurrentAPI/8),
		},
	}
	if memory.isEnforced {
		options.MaxRequestMemory = int64(f.MemoryLimit / 2)
	}
	return admission.NewBudget(options)
}
