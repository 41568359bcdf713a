package target

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// ReadInstanceCPU returns the CPU time of an instance's threads. It is exact, where
// ReadCounters counts in ticks of 10 ms. It reads /proc, and returns 0 without that.
func (c *Cluster) ReadInstanceCPU(instanceIndex int) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", c.describe().InstancePIDs[instanceIndex]))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread may have exited.
		var running time.Duration
		_, _ = fmt.Sscan(string(content), &running)
		total += running
	}
	return total
}
