package main

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMemoryPlanFollowsTheLimitAndTheCacheFlags(t *testing.T) {
	const mib = 1 << 20
	for name, test := range map[string]struct {
		flag, detected, cacheFlag                           byteSize
		expectedWorking, expectedCache, expectedMaintenance byteSize
	}{
		"no limit":                  {0, 0, 0, 2048, 512, 0},
		"no limit and a huge cache": {0, 0, 16384, 2048, 16384, 0},
		"container":                 {0, 2048, 0, 1024, 256, 1024},
		"flag inside a container":   {1024, 2048, 0, 512, 128, 512},
		"larger cache":              {0, 2048, 512, 768, 512, 768},
		"cache of the whole limit":  {0, 2048, 2048, 256, 2048, 256},
	} {
		var command serveCommand
		command.MemoryLimit, command.MemoryCacheSize = test.flag*mib, test.cacheFlag*mib
		plan := command.planMemory(int64(test.detected * mib))
		assert.Equal(t, []byteSize{test.expectedWorking, test.expectedCache, test.expectedMaintenance},
			[]byteSize{byteSize(plan.working) / mib, command.MemoryCacheSize / mib, command.MaintenanceMemory / mib}, name)
	}
}

func TestRuntimeLimitIsTheLowerOfFlagAndGOMEMLIMIT(t *testing.T) {
	const gib, initialLimit = 1 << 30, 160
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for flag, expectedLimit := range map[byteSize]int64{0: initialLimit, 80: 70, 800: initialLimit} {
		debug.SetMemoryLimit(initialLimit * gib)
		var command serveCommand
		command.MemoryLimit = flag * gib
		command.applyMemoryLimit()
		assert.Equal(t, expectedLimit*gib, debug.SetMemoryLimit(-1), "--memory-limit %dGiB", flag)
	}
}
