package repostate

import "time"

// Timestamp is milliseconds since the Unix epoch on the clock of a slot's
// writer. Timestamps of consecutive slots may decrease, and no rule reads one.
type Timestamp int64

// NewTimestamp converts instant.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMilli()) }

// ToTime converts t to UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }
