package target

import (
	"errors"
	"fmt"
	"math"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// checkInstanceFaults refuses the faults of single instances for a running cluster, whose proxies the benchmark does not change.
func (o ClusterOptions) checkInstanceFaults() error {
	switch {
	case o.SlowInstances >= 1:
		return fmt.Errorf("--slow-instances is %v, but must be below 1", o.SlowInstances)
	case o.IsRunning() && (o.SlowInstances > 0 || o.InstanceBandwidth > 0):
		return errors.New("--slow-instances and --instance-bandwidth need a new cluster; for a running one, set slow_clients or client_bandwidth in its fault proxies")
	}
	return nil
}

// getFirstSlowIndex returns the index from which instances are slow. Instance 0, which does the set-up, never is.
func (o ClusterOptions) getFirstSlowIndex(instanceCount int) int {
	return max(instanceCount-int(math.Round(o.SlowInstances*float64(instanceCount))), 1)
}

func (o ClusterOptions) listSlowInstanceNames(instanceCount int) (names []string) {
	for index := o.getFirstSlowIndex(instanceCount); index < instanceCount; index++ {
		names = append(names, devcluster.GetInstanceName(index))
	}
	return names
}
