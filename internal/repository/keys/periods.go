package keys

import (
	"fmt"
	"time"
)

// PeriodsRoot is the prefix of the empty objects that record the servers' grace and retention periods.
const PeriodsRoot = "periods/"

const periodsKeyFormat = PeriodsRoot + "grace-%ds-retention-%ds"

// GetPeriodsKey returns the key that records grace and retention, rounded up to seconds.
func GetPeriodsKey(grace, retention time.Duration) string {
	return fmt.Sprintf(periodsKeyFormat, (grace+time.Second-1)/time.Second, (retention+time.Second-1)/time.Second)
}

// ParsePeriodsKey is the inverse of GetPeriodsKey.
func ParsePeriodsKey(key string) (grace, retention time.Duration, ok bool) {
	var graceSeconds, retentionSeconds int64
	_, err := fmt.Sscanf(key, periodsKeyFormat, &graceSeconds, &retentionSeconds)
	return time.Duration(graceSeconds) * time.Second, time.Duration(retentionSeconds) * time.Second, err == nil
}
