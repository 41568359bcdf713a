package target

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// GetCacheFileBytes returns the size of the files that an instance has open in its
// cache directory. They are unlinked, so it reads /proc, and returns 0 without that.
func (c *Cluster) GetCacheFileBytes(instanceIndex int) (byteCount int64) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.describe().InstancePIDs[instanceIndex]))
	for _, descriptor := range descriptors {
		path, _ := os.Readlink(descriptor) // A file that was closed meanwhile has no path.
		if info, err := os.Stat(descriptor); err == nil && strings.HasPrefix(path, c.Processes.Instances[instanceIndex].CacheDirectory) {
			byteCount += info.Size()
		}
	}
	return byteCount
}
