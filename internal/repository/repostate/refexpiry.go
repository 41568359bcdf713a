package repostate

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/refname"
)

// HasExpiringRefs reports whether a rule lets any ref expire.
func (s *Settings) HasExpiringRefs() bool {
	return slices.ContainsFunc(s.RefRules, func(rule RefRule) bool { return rule.ExpireAfterSeconds != 0 })
}

// GetExpiry returns the time from which collection may delete ref, or the zero time if it never may.
func (s *State) GetExpiry(ref Ref) (expiry time.Time) {
	updatedAt := cmp.Or(ref.UpdatedAt, s.RefRulesChangedAt).ToTime()
	for _, rule := range s.RefRules {
		ruleExpiry := updatedAt.Add(rule.getLifetime())
		if rule.ExpireAfterSeconds != 0 && (expiry.IsZero() || ruleExpiry.Before(expiry)) && refname.Match(rule.Pattern, ref.Name) {
			expiry = ruleExpiry
		}
	}
	if expiry.IsZero() || ref.Name == s.Head || s.IsProtected(ref.Name) || s.HasMergeQueue(ref.Name) || strings.HasPrefix(ref.Name, QueueRefPrefix) {
		return time.Time{}
	}
	return expiry
}

// GetEarlierExpiry returns the earlier of two results of GetExpiry.
func GetEarlierExpiry(left, right time.Time) time.Time {
	if left.IsZero() || !right.IsZero() && right.Before(left) {
		return right
	}
	return left
}

// computeBlockExpiries returns the RefTable.BlockExpiries of a full checkpoint that is not detached.
func (c *Checkpoint) computeBlockExpiries() []Timestamp {
	state := &State{Metadata: c.Metadata}
	if !state.HasExpiringRefs() {
		return nil
	}
	expiries := make([]Timestamp, len(c.Refs.Blocks))
	for index, block := range c.Refs.Blocks {
		var earliest time.Time
		for ref := range (RefRun{stored: block.refs.Load(), Names: NewPrefixRange("")}).All() {
			earliest = GetEarlierExpiry(earliest, state.GetExpiry(ref))
		}
		if !earliest.IsZero() {
			expiries[index] = NewTimestamp(earliest)
		}
	}
	return expiries
}

// ListExpiredRefs returns, in name order and without RequestIDs, the refs whose expiry is before now. No other ref expires before nextExpiry,
// or at all if that is the zero time. It needs only the blocks that were stored with such a ref, unless the settings have changed since.
func (v RefView) ListExpiredRefs(now time.Time) (expired []Ref, nextExpiry time.Time) {
	for index := range v.Refs.partitions {
		candidates, blockExpiry := v.selectExpiryCandidates(index, now)
		nextExpiry = GetEarlierExpiry(nextExpiry, blockExpiry)
		for ref := range candidates {
			switch expiry := v.GetExpiry(ref); {
			case ref.ID.IsZero(), expiry.IsZero():
			case expiry.Before(now):
				ref.RequestIDs, ref.isPartial = "", false
				expired = append(expired, ref)
			default:
				nextExpiry = GetEarlierExpiry(nextExpiry, expiry)
			}
		}
	}
	return expired, nextExpiry
}

// selectExpiryCandidates returns the refs of the partition at index. If no ref of its block can expire
// before now, it returns only its changes, and the earliest expiry in the block.
func (v RefView) selectExpiryCandidates(index int, now time.Time) (candidates iter.Seq[Ref], blockExpiry time.Time) {
	partitions := v.Refs.partitions
	if table := v.Refs.table; table != nil && len(table.BlockExpiries) > 0 && v.ConfiguredSlot <= table.slot {
		if earliest := table.BlockExpiries[index]; earliest == 0 {
			return partitions[index].changes.All(), time.Time{}
		} else if !earliest.ToTime().Before(now) {
			return partitions[index].changes.All(), earliest.ToTime()
		}
	}
	names := NewPrefixRange("")
	if index > 0 {
		names.First = partitions[index].block.FirstName
	}
	if index+1 < len(partitions) {
		names.End = partitions[index+1].block.FirstName
	}
	return v.Refs.iterateRange(names), time.Time{}
}
