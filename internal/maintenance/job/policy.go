package job

import (
	"time"

	"github.com/veltrane/packlog/internal/git/object"
)

// The defaults of Policy and of the interval between sweeps.
const (
	DefaultGrace         = time.Hour
	DefaultRetention     = 14 * 24 * time.Hour
	DefaultSweepInterval = 15 * time.Minute
	DefaultSweepRate     = 250
	// MinServingRetention is the shortest retention for a server's own sweeps:
	// retention lets a request finish after the branch that it saw was deleted.
	MinServingRetention = time.Hour
)

// Policy selects what a collection does. No value endangers reachable objects.
type Policy struct {
	// Grace is how long an orphan stays after its upload, and a replaced pack after its retirement.
	Grace time.Duration
	// Retention is how long a deleted repository, and the objects of a former ref value, stay.
	Retention time.Duration
	// UsesDefaultGrace and UsesDefaultRetention replace the period with the bucket's
	// default: the longest that RecordPeriods has stored, or else the constant.
	UsesDefaultGrace, UsesDefaultRetention bool
	// Exhaustive also does the work that is not due: it searches for
	// unreachable objects, merges all packs into one, and checks every pin.
	Exhaustive bool
	// PurgedIDs, unless empty, limits pruning to those objects and the ones that reach them, however young they are.
	PurgedIDs []object.ID
	// PurgedDeletionSlots holds the slots of the deletions whose retention ends at once.
	PurgedDeletionSlots []uint64
	// LastPurgedSlot, unless 0, retains every value that a ref loses after that slot, whatever the retention.
	LastPurgedSlot uint64
	// RequiredIDs, which is sorted, ends a pruning that is superseded once no live pack has one of those objects.
	RequiredIDs []object.ID
	// SkipsSources leaves to the caller the collection of the sources whose pins the run releases.
	SkipsSources bool
	// SweepRate limits the repositories per second that all instances together claim in one sweep. 0 means DefaultSweepRate.
	SweepRate int
	// DryRun reports the plan of each step and writes nothing.
	DryRun bool
	// ExceedsServerRetention means that a server has a shorter retention, so its sweep must compute when work is due.
	ExceedsServerRetention bool
}

// HasElapsed reports whether period has passed between start, which another clock
// may have measured, and now. A zero period has always passed.
func HasElapsed(period time.Duration, start, now time.Time) bool {
	return period == 0 || now.Sub(start) >= period
}

// GetDeletionRetention returns how long a deleted repository keeps its packs.
func (p Policy) GetDeletionRetention() time.Duration { return max(p.Retention, p.Grace) }

// IsPurge reports whether the policy removes PurgedIDs, or every unreachable object, at once.
func (p Policy) IsPurge() bool {
	return len(p.PurgedIDs) > 0 || p.Exhaustive && p.Grace == 0 && p.Retention == 0 && !p.UsesDefaultGrace && !p.UsesDefaultRetention
}

// IsPartOfPurge is also true of the collection of a purged repository's relative, which keeps its retention.
func (p Policy) IsPartOfPurge() bool { return p.Exhaustive && p.Grace == 0 }
