package revocation

import (
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// receiptLifetime is the promised 10 minutes of an idempotency key, and the largest difference between two clocks that are not corrected.
const receiptLifetime = 10*time.Minute + 2*objstore.MaxClockSkew

// receipt is the entry of a request with an idempotency key.
type receipt struct {
	Entry
	// SystemTime is that of the writer. It is zero unless it was ahead of the store's, which may then have been behind.
	SystemTime time.Time `json:"system_time,omitzero"`
}

func newReceipt(entry Entry) receipt {
	created := receipt{Entry: entry}
	if entry.SystemClockSkew > 0 {
		created.SystemTime = entry.getStoreTime().Add(entry.SystemClockSkew)
	}
	return created
}

// hasExpiredBefore reports whether receiptLifetime has passed at the time of added. It ignores a SystemTime that is further in the future than that.
func (r receipt) hasExpiredBefore(added Entry) bool {
	now := added.getEarliestTime()
	return now.Sub(r.RevokedAt) > receiptLifetime && now.Sub(r.SystemTime).Abs() > receiptLifetime
}
