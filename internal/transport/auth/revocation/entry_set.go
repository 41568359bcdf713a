package revocation

import (
	"maps"
	"slices"
)

// entrySet holds the entries of each target, newest first. Each lasts longer than the newer ones. No method modifies it.
type entrySet map[Target][]Entry

func compareNewestFirst(left, right Entry) int { return right.RevokedAt.Compare(left.RevokedAt) }

// coversEntry reports whether an entry of target replaces entry, or revokes the same credentials for at least as long.
func (s entrySet) coversEntry(target Target, entry Entry) bool {
	return slices.ContainsFunc(s[target], func(member Entry) bool {
		return !member.RevokedAt.Before(entry.RevokedAt) && (member.ReplacesEarlier || !entry.expiresAfter(member))
	})
}

// selectUncovered returns the entries of others that s does not cover.
func (s entrySet) selectUncovered(others ...entrySet) entrySet {
	uncovered := entrySet{}
	for _, other := range others {
		for target, entries := range other {
			for _, entry := range entries {
				if !s.coversEntry(target, entry) {
					uncovered[target] = append(uncovered[target], entry)
				}
			}
		}
	}
	return uncovered
}

// mergeWith returns the union of s and others, as if their entries were added in the order of their times.
func (s entrySet) mergeWith(others ...entrySet) entrySet {
	union := entrySet{}
	maps.Copy(union, s)
	for target, uncovered := range s.selectUncovered(others...) {
		entries := slices.Concat(uncovered, s[target])
		slices.SortStableFunc(entries, compareNewestFirst)
		union[target] = nil
		for _, entry := range slices.Backward(entries) {
			union[target] = insertEntry(union[target], entry)
		}
	}
	return union
}

// withEntry returns s with entry, and without the entries that had expired at its time.
func (s entrySet) withEntry(target Target, entry Entry) entrySet {
	result := make(entrySet, len(s)+1)
	hasExpired := func(earlier Entry) bool { return earlier.hasExpired(entry.getEarliestTime()) }
	for other, entries := range s {
		if entries = slices.DeleteFunc(slices.Clone(entries), hasExpired); len(entries) > 0 {
			result[other] = entries
		}
	}
	result[target] = insertEntry(result[target], entry)
	return result
}

// insertEntry returns the entries of one target with added, and without those that a newer one covers.
func insertEntry(entries []Entry, added Entry) (kept []Entry) {
	if added.ReplacesEarlier {
		return []Entry{added}
	}
	entries = slices.Concat([]Entry{added}, entries) // Of two in the same second, the added one is newer.
	slices.SortStableFunc(entries, compareNewestFirst)
	for _, entry := range entries {
		if len(kept) == 0 || entry.expiresAfter(kept[len(kept)-1]) {
			kept = append(kept, entry)
		}
	}
	return kept
}
