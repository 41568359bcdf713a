package logwriter

import (
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
)

// Strategy is how an instance gets its operations into slots under contention.
// Instances with different strategies may share a repository.
type Strategy string

const (
	// Cooperative puts the uploads of all instances into one slot. It is the default.
	Cooperative Strategy = "cooperative"
	// Group batches only inside one instance. It saves the listings of uploads,
	// but is off because its latency grows with the instance count. Use it to
	// measure against, or with a single instance. See journal/commit-strategies.md.
	Group Strategy = "group"
	// Backoff proposes one operation per slot and sleeps after a lost race. It
	// gains nothing, and is there only to measure against. See journal/commit-strategies.md.
	Backoff Strategy = "backoff"
)

// cooperativeWindow is the number of slots in which a first upload may be decided.
const cooperativeWindow = commitpolicy.WindowLength

// closableWindow is a window that collection closes with fences before it deletes an upload without a pack.
const closableWindow = 64

// getInitialWindow gives the strategies that never list uploads little reason to upload twice.
func (s Strategy) getInitialWindow(hasPack bool) uint64 {
	switch {
	case s == Cooperative:
		return cooperativeWindow
	case hasPack:
		return maxWindow
	default:
		return closableWindow
	}
}

// maxSerializedListingCount replaces Tuning.MaxConcurrentListings where more listings would only delay each other. See journal/minio-bursts.md.
const maxSerializedListingCount = 2

func (c *Client) newPolicy(profile objstore.Profile) commitpolicy.Policy {
	switch c.options.Strategy {
	case Group:
		return commitpolicy.NewGroup(c.options.Tuning)
	case Backoff:
		return commitpolicy.NewBackoff(c.options.Tuning, c.drawDuration)
	default:
		tuning := *c.options.Tuning
		if profile.SerializesListings {
			tuning.MaxConcurrentListings = maxSerializedListingCount
		}
		return commitpolicy.NewCooperative(&tuning)
	}
}
