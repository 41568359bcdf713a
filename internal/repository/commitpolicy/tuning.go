package commitpolicy

import "time"

// WindowLength is the number of slots in which Cooperative expects a first upload to be decidable.
const WindowLength = 16

// Tuning holds every parameter of the policies. journal/commit-redesign.md has the measurements.
type Tuning struct {
	// ContendedAge is the age of another writer's slot up to which a direct write is likely to collide.
	ContendedAge RoundTrips
	// SharedUseAge is the age of a served read up to which other clients may be pushing too.
	SharedUseAge RoundTrips
	// BackToBackAge is the age of an own slot up to which another direct write could starve other instances.
	BackToBackAge RoundTrips
	// ReadBackLeadAge replaces it on a store with a read-back, and counts from the end of that.
	ReadBackLeadAge RoundTrips
	// MaxViewAge is the age past which a view is too old to choose a role by. MaxBusyViewAge replaces it after another combiner's slot.
	MaxViewAge, MaxBusyViewAge RoundTrips
	// MaxLostRaceCount is the number of lost direct writes after which an instance combines even if it waits alone.
	MaxLostRaceCount int
	// RankedCount is the number of uploads that a contender lists. If there are
	// more, only the authors of the first LeadingCount undecided ones combine.
	RankedCount, LeadingCount int
	// RankingTimeout is how long after the start of that listing a probe may find no slot before the contender takes over.
	RankingTimeout RoundTrips

	// A follower probes as often as the combiner lists, within these bounds.
	MinProbeInterval, MaxProbeInterval RoundTrips
	// With Observation.ProbesDelayWrites, the interval is half the time without a slot, within these bounds. Otherwise a
	// late slot would add followers, whose probes would delay it further. See journal/minio-bursts.md.
	MinLockingProbeInterval, MaxLockingProbeInterval RoundTrips
	// From CrowdedBatchSize decisions in a slot or CrowdedBacklogSize own uploads on, nearly all instances
	// probe at once, which would exceed the store's rate. Each then has one probe of a slot in flight.
	CrowdedBatchSize, CrowdedBacklogSize int
	// A verdict is rare before EarlyWait after the upload, so no probe is repeated until then.
	EarlyWait RoundTrips
	// ProbeLead is how long before a slot's expected write it is first probed.
	ProbeLead RoundTrips
	// Only the slots that are due within VerdictMargin of the upload, and the one after them, are probed again while a probe is in flight.
	VerdictMargin RoundTrips
	// SpeculativeProbeCount is the number of further slots that are probed in case another instance has begun to combine.
	SpeculativeProbeCount uint64
	// MaxProbeCount is the number of due slots past which catching up is cheaper.
	MaxProbeCount uint64
	// A follower takes over once a probe finds no slot SlotTimeout after the last one was
	// written or due, and PickupTimeout after the start of the listing that should have found its upload.
	SlotTimeout, PickupTimeout RoundTrips
	// MaxTakeoverDelay and Mark.TimeoutExtension bound what Observation.Jitter adds to those timeouts and to RankingTimeout.
	MaxTakeoverDelay RoundTrips
	// Each takeover multiplies Mark.TimeoutExtension by TimeoutExtensionFactor, within these bounds.
	TimeoutExtensionFactor int
	MinTimeoutExtension    RoundTrips
	MaxTimeoutExtension    time.Duration
	// An instance whose upload has waited for MaxBatchWait for any combiner's listing ignores that extension.
	MaxBatchWait time.Duration
	// ThrottledTimeoutExtension is the least that a combiner states while its reads are throttled.
	ThrottledTimeoutExtension RoundTrips

	// CombinerIdleTimeout is how long a combiner lists after its last slot. Followers rely on that for FollowedAge.
	CombinerIdleTimeout, FollowedAge RoundTrips
	// Both grow by EstablishedExtension after EstablishedSlotCount slots of one combiner: a gap in
	// steady traffic would otherwise cause a race for the role. See journal/catch-up-requests.md.
	EstablishedSlotCount uint64
	EstablishedExtension RoundTrips
	// MinCombinerIdleTimeout covers cold followers, which overestimate the round trip of a fast store.
	MinCombinerIdleTimeout time.Duration
	// The exclusive period of a slot is FollowedAge, at least MinCombinerIdleTimeout and at most MaxExclusivePeriod.
	MaxExclusivePeriod time.Duration
	// A combiner lists once per arriving upload, within these bounds.
	MinListingInterval, MaxListingInterval RoundTrips
	// MaxConcurrentListings bounds the requests to a store that has stopped answering.
	MaxConcurrentListings int
	// One listing in WindowListingPeriod covers the whole window. The others cover
	// the uploads on the newest RecentSlotCount slots, or PacedRecentSlotCount.
	WindowListingPeriod, RecentSlotCount, PacedRecentSlotCount uint64
	// MaxUnlistedSlotCount bounds the slots after the start of the last completed listing of the whole window.
	MaxUnlistedSlotCount uint64
	// ReservedSlotCount is the end of a listed upload's window that a combiner leaves for takeovers.
	ReservedSlotCount uint64
	// From MinPacedUploadCount found uploads on, slots are MinSlotInterval apart. The interval
	// grows with the uploads, and reaches MaxSlotInterval at MaxPacedUploadCount.
	MinPacedUploadCount, MaxPacedUploadCount int
	MinSlotInterval, MaxSlotInterval         RoundTrips
	// SlotIntervalLimit bounds that interval, because overload inflates the round trip. See journal/high-rates.md.
	SlotIntervalLimit time.Duration
	// PacedListingLead is how many listing latencies before a paced slot its listing starts.
	PacedListingLead RoundTrips
	// MinSplitUploadCount is the number of uploads in the window from which each expiry has its own listing.
	MinSplitUploadCount int
	// MinShardedUploadCount is the number of uploads in the window from which paced slots ask for shards.
	MinShardedUploadCount int
	// An unpaced slot is written by two requests from MinDuplicatedRate uploads per round trip on: at the onset
	// of a burst, or if writes take MinDuplicatedLatencyRatio times as long as reads and so dominate a commit.
	MinDuplicatedRate, MinDuplicatedLatencyRatio float64
	// OnsetSlotCount is the number of a combiner's first slots that count as the onset.
	OnsetSlotCount uint64
	// DuplicatedWriteTime is the expected time of the faster of the two, in write latencies.
	DuplicatedWriteTime RoundTrips

	// InitialBackoff and MaxBackoff bound the delay after a lost race of NewBackoff's policy.
	InitialBackoff, MaxBackoff time.Duration
	// Under NewGroup and NewBackoff, the writer of one slot in YieldPeriod starts no other write for YieldDuration.
	YieldPeriod   uint64
	YieldDuration RoundTrips
}

// NewDefaultTuning returns the parameters that the server uses.
func NewDefaultTuning() *Tuning {
	return &Tuning{
		ContendedAge: 5, SharedUseAge: 16, BackToBackAge: 2.5, ReadBackLeadAge: 20, MaxViewAge: 8, MaxBusyViewAge: 4,
		MaxLostRaceCount: 2, RankedCount: 24, LeadingCount: 3, RankingTimeout: 1.5,

		MinProbeInterval: 0.25, MaxProbeInterval: 0.5, ProbeLead: 0.6, VerdictMargin: 1.1, SpeculativeProbeCount: 2, MaxProbeCount: 12,
		MinLockingProbeInterval: 1, MaxLockingProbeInterval: 8,
		CrowdedBatchSize: 30, CrowdedBacklogSize: 3, EarlyWait: 0.5,
		SlotTimeout: 3, PickupTimeout: 2.25, MaxTakeoverDelay: 1.5,
		TimeoutExtensionFactor: 3, MinTimeoutExtension: 1, MaxTimeoutExtension: 20 * time.Second, MaxBatchWait: 5 * time.Second, ThrottledTimeoutExtension: 16,

		CombinerIdleTimeout: 10, FollowedAge: 7, EstablishedSlotCount: 8, EstablishedExtension: 8, MinCombinerIdleTimeout: 100 * time.Millisecond,
		MaxExclusivePeriod: 500 * time.Millisecond, MinListingInterval: 0.25, MaxListingInterval: 1.8, MaxConcurrentListings: 6,
		WindowListingPeriod: 4, RecentSlotCount: 8, PacedRecentSlotCount: 3,
		MaxUnlistedSlotCount: 8, ReservedSlotCount: 4,
		MinPacedUploadCount: 400, MaxPacedUploadCount: 16_000, MinSlotInterval: 2, MaxSlotInterval: 4,
		SlotIntervalLimit: 180 * time.Millisecond, PacedListingLead: 1.5, MinSplitUploadCount: 1000, MinShardedUploadCount: 1600,
		MinDuplicatedRate: 3, MinDuplicatedLatencyRatio: 1.7, OnsetSlotCount: 24, DuplicatedWriteTime: 0.85,

		InitialBackoff: 100 * time.Millisecond, MaxBackoff: 5 * time.Second, YieldPeriod: 64, YieldDuration: 6,
	}
}

// getMaxPickupTime returns the time after an upload by which even a combiner that rarely lists has decided it.
func (t *Tuning) getMaxPickupTime() RoundTrips { return t.MaxListingInterval + t.PickupTimeout }
