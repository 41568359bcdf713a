package commitpolicy

import "time"

// Observation is what an instance knows of one repository at one instant.
type Observation struct {
	Now     time.Time
	Latency Latency
	Log     Log
	Backlog Backlog
	Queue   Queue
	// ProbesDelayWrites is true on a store where a write waits until no read of its key is in progress.
	ProbesDelayWrites bool
	// ListingsAreSerial is true on a store that reads one listed key at a time, over all listings.
	ListingsAreSerial bool
	// IsStoreOverloaded is true for some seconds after the store has throttled or stalled a read of any repository. No probe is then repeated or speculative.
	IsStoreOverloaded bool
	// ReadBackDuration is how long a Write waits after the slot before it was applied, if the store may overwrite that slot.
	ReadBackDuration time.Duration
	// UsesExclusivePeriods is true on a store that may overwrite a slot, unless the process is about to exit.
	UsesExclusivePeriods bool
	// Jitter is uniformly random from 0 to 1. It differs between instances, and changes with Log.Slot.
	// It is 0 on a store where the losers of a race delay nobody.
	Jitter float64
}

// Log describes the last slot that the instance has applied.
type Log struct {
	Slot uint64
	// Head is the newest slot that is known to exist.
	Head uint64
	Mark Mark
	// IsOwn reports that this instance wrote Slot.
	IsOwn bool
	// IsUncontested reports that Slot was sent within the exclusive period of its predecessor.
	IsUncontested bool
	// EmptySlotCount is the number of consecutive slots without a decision that end with Slot.
	EmptySlotCount int
	// WrittenAt estimates when the write of Slot was sent.
	WrittenAt time.Time
	// FreshAt is when the last request was sent that found no slot after Head.
	FreshAt time.Time
	// ReadAt is when the instance last served a read of the repository.
	ReadAt time.Time
	// ColdPushAt is when a pack arrived although the instance had not read the log. Another one has then served the advertisement.
	ColdPushAt time.Time
	// BatchSize is the number of decisions in Slot, or 0 if that is unknown.
	BatchSize int
	// DecidedCount is the number of decided uploads whose window is open. Listings include them.
	DecidedCount int
}

// Mark is what the writer of a slot tells the other instances. The zero value marks a direct write.
type Mark struct {
	// IsCombining means that the writer goes on to decide the uploads of all instances.
	IsCombining bool
	// IsTakeover means that it has replaced a silent combiner, and has not listed yet.
	IsTakeover bool
	// IsEstablished means that it has combined for Tuning.EstablishedSlotCount slots, and so has a longer idle timeout.
	IsEstablished bool
	// SlotInterval, unless 0, is the least time until its next slot.
	SlotInterval time.Duration
	// ListingInterval is the time between its listings. Followers need not probe more often.
	ListingInterval time.Duration
	// TimeoutExtension is added to the followers' timeouts. Only a takeover or throttling raises it,
	// so it adapts to a slow store, but a slow combiner cannot use it to keep its role.
	TimeoutExtension time.Duration
	// LastShardedSlot, unless 0, is the last slot that told pushers to spread their uploads over all shards.
	LastShardedSlot uint64
	// ExclusivePeriod, unless 0, is the time in which no other instance writes the next slot. The log adds the read-back of this one.
	ExclusivePeriod time.Duration
}

// Backlog describes the instance's own uploads that have no verdict.
type Backlog struct {
	UploadingCount, StoredCount int
	// Since is when the oldest was stored.
	Since time.Time
	// HasPush is false if all the stored ones are maintenance or administration.
	HasPush bool
	// ExpectsPush reports that a small push is being uploaded, or that a cold instance has just served the advertisement of one.
	ExpectsPush bool
}

// Queue describes the uploads of other instances that listings have found.
type Queue struct {
	// FoundCount counts those whose window is open, also after their verdict.
	FoundCount int
	// ReadyCount counts those that the next slot can decide.
	ReadyCount int
	// Unread counts those whose manifest is still to be read, by ascending expiry.
	Unread []ExpiryCount
	// CanRead reports that a read of a manifest has yet to start, and that the limit on concurrent reads admits it.
	CanRead bool
	// ReadDuration is how long the last of those reads took.
	ReadDuration time.Duration
	// IsThrottled reports that the store limits the rate of those reads, which would slow any other combiner too.
	IsThrottled bool
}

// ExpiryCount is the number of uploads with one expiry.
type ExpiryCount struct {
	Expiry uint64
	Count  int
}

func (q *Queue) isEmpty() bool { return q.ReadyCount == 0 && len(q.Unread) == 0 }

func (l *Log) isBehind() bool { return l.Head > l.Slot }

func (l *Log) isBatch() bool { return l.Mark.IsCombining && !l.Mark.IsTakeover }

func (l *Log) hasForeignCombiner() bool { return l.Mark.IsCombining && !l.IsOwn }

// isWithin reports whether less than age has passed since instant.
func (o *Observation) isWithin(age RoundTrips, instant time.Time) bool {
	return o.Now.Sub(instant) < o.Latency.ToDuration(age)
}

// RoundTrips is a duration in units of Latency.GetRoundTrip, so that timing follows the store's speed.
type RoundTrips float64

func (r RoundTrips) multiply(unit time.Duration) time.Duration {
	return time.Duration(float64(r) * float64(unit))
}

// Latency holds the mean latency of each kind of small store request.
type Latency struct {
	Read, Write, List time.Duration
}

// GetRoundTrip returns the mean over the requests of a contended commit: upload,
// listing, slot write and probe. It is at least Read, in which readers measure time.
func (l Latency) GetRoundTrip() time.Duration { return max(l.Read, (l.Read+2*l.Write+l.List)/4) }

// ToDuration converts count.
func (l Latency) ToDuration(count RoundTrips) time.Duration { return count.multiply(l.GetRoundTrip()) }

// toTimeout converts count by the slowest kind of request, since a wait may be for any of them.
func (l Latency) toTimeout(count RoundTrips) time.Duration {
	return count.multiply(max(l.Read, l.Write, l.List))
}

// toTimeoutWithoutListings converts count by the slower of Read and Write.
func (l Latency) toTimeoutWithoutListings(count RoundTrips) time.Duration {
	return count.multiply(max(l.Read, l.Write))
}
