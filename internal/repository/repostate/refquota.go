package repostate

import (
	"slices"
	"strings"
)

// maxQuotaScanCount bounds the refs that a slot's writer reads for a RefQuota without IsExact.
const maxQuotaScanCount = 1000

// RefQuota limits the refs that one credential may update. A nil RefQuota allows any count. See journal/token-limits.md.
type RefQuota struct {
	MaxCount int64 `cbor:"1,keyasint"`
	// Patterns selects the counted refs. Empty selects all.
	Patterns []string `cbor:"2,keyasint,omitempty"`
	// IsExact counts every ref. Release 0.4.0 lacks it, and its slots keep their verdicts.
	IsExact bool `cbor:"3,keyasint,omitempty"`
}

// CountAddedRefs returns the number of refs that updates create, minus those that they delete.
func CountAddedRefs(updates []RefUpdate) (count int64) {
	for index := range updates {
		if updates[index].Old.IsZero() {
			count++
		}
		if updates[index].New.IsZero() {
			count--
		}
	}
	return count
}

// CheckCount decides a write that raises the counted refs to refCount.
func (q *RefQuota) CheckCount(refCount int64) Verdict {
	if q == nil || refCount <= q.MaxCount {
		return Verdict{}
	}
	return reject(Restricted, "rejected by the credential's limit max-refs: "+
		"the repository would have more than %d refs that the credential may update; delete some first", q.MaxCount)
}

// CheckUpdates decides updates of counted refs. Unless q.IsExact, it reads at most maxScanCount refs, and does not count the others.
func (q *RefQuota) CheckUpdates(refs RefView, updates []RefUpdate, maxScanCount int) Verdict {
	if q == nil {
		return Verdict{}
	}
	count := CountAddedRefs(updates)
	if count <= 0 || count+int64(refs.Refs.Len()) <= q.MaxCount {
		return Verdict{}
	}
	if len(q.Patterns) == 0 {
		count += int64(refs.Refs.Len())
	}
	for _, prefix := range q.listDisjointPrefixes() {
		for ref := range refs.WithPrefix(prefix) {
			if maxScanCount--; maxScanCount < 0 && !q.IsExact || count > q.MaxCount {
				return q.CheckCount(count)
			}
			if matchesAnyPattern(q.Patterns, ref.Name) {
				count++
			}
		}
	}
	return q.CheckCount(count)
}

// listDisjointPrefixes returns prefixes of which each ref that matches Patterns has exactly one.
func (q *RefQuota) listDisjointPrefixes() (disjoint []string) {
	prefixes := make([]string, len(q.Patterns))
	for index, pattern := range q.Patterns {
		prefixes[index], _, _ = strings.Cut(pattern, "*")
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}
