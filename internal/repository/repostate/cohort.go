package repostate

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// A state has each cohort in one of two forms. Expanded, it has the members, as if they had never been sealed. Collapsed, it has
// one placeholder instead. Every rule and effect gives the same result in both forms. State.Apply leaves a new cohort expanded,
// so a replay from the first slot is complete. Served states and their checkpoints are collapsed. See journal/cohorts.md.

const (
	cohortKeyPrefix = "cohort:"
	memberListMagic = "PLCO"
)

// ErrCollapsed reports the placeholder of a cohort where every pack is needed.
var ErrCollapsed = errors.New("the packs of a cohort have not been loaded")

// Cohort describes packs that a Seal has grouped. They are consecutive in one routing run. It is never modified.
type Cohort struct {
	// Digest identifies the keys of the members, and their order.
	Digest [16]byte `cbor:"1,keyasint"`
	// Repository and Slot locate the Seal, which has the members.
	Repository reponame.Name `cbor:"2,keyasint"`
	Slot       uint64        `cbor:"3,keyasint"`
	PackCount  uint32        `cbor:"4,keyasint"`
	// PositionCount is the length of the range of the run that the members span.
	PositionCount uint32 `cbor:"5,keyasint"`
	// StoredSize is that of the Seal.
	StoredSize int64 `cbor:"6,keyasint"`
	// MinBase and MaxBase bound the Pack.Base of the members.
	MinBase uint64 `cbor:"7,keyasint"`
	MaxBase uint64 `cbor:"8,keyasint"`
	// Retained is set in the cohort of a SealRetained, whose fields from PositionCount on are zero.
	Retained RetainedRange `cbor:"215,keyasint,omitzero"`
}

// IsCohort reports whether the pack is the placeholder of a collapsed cohort. Its Key names no stored object, its
// Size and ObjectCount are Cohort.StoredSize and Cohort.PositionCount, and it has the history and the Route of the first member.
func (p *Pack) IsCohort() bool { return p.Cohort != nil && strings.HasPrefix(p.Key, cohortKeyPrefix) }

func isSealed(pack *Pack) bool { return pack.Cohort != nil }

func isMember(pack *Pack) bool { return pack.Cohort != nil && !pack.IsCohort() }

func computeCohortDigest(members []*Pack) [16]byte {
	hasher := sha256.New()
	for _, member := range members {
		_, _ = fmt.Fprintln(hasher, member.Key) // It never fails.
	}
	return [16]byte(hasher.Sum(nil))
}

// MayHoldKey reports whether the pack with key may be a member.
func (c *Cohort) MayHoldKey(key string) bool {
	content, isPack := keys.ParseContentKey(key)
	return isPack && c.MinBase <= content.Base && content.Base <= c.MaxBase
}

// FindMembers returns the members as record, that of c.Slot, has them, or nil.
func (c *Cohort) FindMembers(record *SlotRecord) []*Pack {
	for _, decision := range record.Decisions {
		if seal := decision.Operation.Seal; seal != nil && decision.Verdict.IsAccepted() && computeCohortDigest(seal.Packs) == c.Digest {
			return seal.Packs
		}
		if seal := decision.Operation.SealRetained; seal != nil && decision.Verdict.IsAccepted() && computeCohortDigest(seal.Packs) == c.Digest {
			return seal.Packs
		}
	}
	return nil
}

// memberList is the stored copy of the Packs of a Seal or a SealRetained.
type memberList struct {
	Packs []*Pack `cbor:"1,keyasint"`
}

// EncodeMembers returns the stored form of a result of Cohort.FindMembers.
func EncodeMembers(members []*Pack) []byte {
	return encodeFrame(memberListMagic, &memberList{Packs: members})
}

// DecodeMembers is the inverse of EncodeMembers. It fails with ErrDamaged unless data lists the members of c.
func (c *Cohort) DecodeMembers(data []byte) ([]*Pack, error) {
	list, err := decodeFrame(memberListMagic, data, func(list *memberList) bool {
		return areMembersWellFormed(list.Packs) && computeCohortDigest(list.Packs) == c.Digest
	})
	if err != nil {
		return nil, err
	}
	return list.Packs, nil
}

// RebuildMembers is FindMembers for a lost slot. previous is the state before that slot, with its retained cohorts expanded.
func (c *Cohort) RebuildMembers(previous *State) []*Pack {
	if c.IsRetained() {
		return append([]*Pack{}, previous.ListSealableRetained(c.Retained.FirstRemovedAt, c.Retained.LastRemovedAt)...)
	}
	packs := copyWithout(previous.Packs, isSealed)
	slices.SortStableFunc(packs, compareRoutes)
	for index := 0; index+int(c.PackCount) <= len(packs); index++ {
		if members := packs[index : index+int(c.PackCount)]; computeCohortDigest(members) == c.Digest {
			return members
		}
	}
	return nil
}

func compareRoutes(left, right *Pack) int {
	return cmp.Or(cmp.Compare(left.Route.RunID, right.Route.RunID), cmp.Compare(left.Route.Offset, right.Route.Offset))
}

func newPlaceholder(first *Pack) *Pack {
	cohort := first.Cohort
	return &Pack{
		Key: cohortKeyPrefix + hex.EncodeToString(cohort.Digest[:]), Size: cohort.StoredSize, ObjectCount: cohort.PositionCount, Cohort: cohort,
		AddedAt: first.AddedAt, Slot: first.Slot, RestoredAt: first.RestoredAt, Route: first.Route,
	}
}

// UpdateMembers returns copies of stored, the members in the Seal of the placeholder p, with the changes that p has had since.
func (p *Pack) UpdateMembers(stored []*Pack) []*Pack {
	if p.Cohort.IsRetained() {
		return stored
	}
	copies, members := make([]Pack, len(stored)), make([]*Pack, len(stored))
	for index, pack := range stored {
		member := &copies[index]
		*member, members[index] = *pack, member
		member.Cohort, member.Route = p.Cohort, Route{RunID: p.Route.RunID, Offset: p.Route.Offset + pack.Route.Offset - stored[0].Route.Offset}
		if p.RestoredAt != pack.RestoredAt {
			member.Slot, member.RestoredAt = p.Slot, p.RestoredAt
		}
	}
	return members
}

// CohortMembers holds results of Pack.UpdateMembers by their placeholders.
type CohortMembers map[*Pack][]*Pack

// ExpandPacks returns packs, which are sorted by AddedAt, with the members of those placeholders that m has.
func (m CohortMembers) ExpandPacks(packs []*Pack) []*Pack {
	return expandPlaceholders(m, packs, func(pack *Pack) *Pack { return pack }, func(_, member *Pack) *Pack { return member })
}

// expandPlaceholders merges the members into entries by AddedAt. A placeholder has the index of its first member.
func expandPlaceholders[T any](m CohortMembers, entries []T, getPack func(T) *Pack, newEntry func(placeholder T, member *Pack) T) (expanded []T) {
	var pending []T
	for _, entry := range entries {
		pack := getPack(entry)
		for ; len(pending) > 0 && (pack.IsLFSPrefix() || getPack(pending[0]).AddedAt < pack.AddedAt); pending = pending[1:] {
			expanded = append(expanded, pending[0])
		}
		if m[pack] == nil {
			expanded = append(expanded, entry)
			continue
		}
		for _, member := range m[pack] {
			pending = append(pending, newEntry(entry, member))
		}
		slices.SortFunc(pending, func(left, right T) int { return cmp.Compare(getPack(left).AddedAt, getPack(right).AddedAt) })
	}
	return append(expanded, pending...)
}

// ListCollapsedCohorts returns the live and the pinned placeholders.
func (s *State) ListCollapsedCohorts() (placeholders []*Pack) {
	for _, pack := range s.Packs {
		if pack.IsCohort() {
			placeholders = append(placeholders, pack)
		}
	}
	for _, retained := range s.Retained {
		if retained.Pack.IsCohort() {
			placeholders = append(placeholders, retained.Pack)
		}
	}
	return placeholders
}

// ListCohorts returns the live and the pinned cohorts, in either form. A restored one may repeat.
func (s *State) ListCohorts() (cohorts []*Cohort) {
	for _, placeholder := range s.CollapseCohorts().ListCollapsedCohorts() {
		cohorts = append(cohorts, placeholder.Cohort)
	}
	return cohorts
}

// ExpandCohorts returns s with the cohorts of members expanded.
func (s *State) ExpandCohorts(members CohortMembers) *State {
	if len(members) == 0 {
		return s
	}
	expanded := *s
	expanded.Packs, expanded.Retained = members.ExpandPacks(s.Packs), nil
	for remaining := members.expandRetainedCohorts(s.Retained); len(remaining) > 0; {
		count := 1 // Only the packs that one operation has removed are sorted by AddedAt.
		for count < len(remaining) && remaining[count].RemovedAt == remaining[0].RemovedAt {
			count++
		}
		expanded.Retained = append(expanded.Retained, expandPlaceholders(members, remaining[:count],
			func(retained RetainedPack) *Pack { return retained.Pack },
			func(placeholder RetainedPack, member *Pack) RetainedPack {
				return RetainedPack{Pack: member, RemovedAt: placeholder.RemovedAt}
			})...)
		remaining = remaining[count:]
	}
	expanded.Retained = slices.DeleteFunc(expanded.Retained, func(retained RetainedPack) bool { return isMember(retained.Pack) && !s.isPinned(retained) })
	return &expanded
}

// CollapseCohorts returns s with every cohort collapsed. That is s itself if none is expanded.
func (s *State) CollapseCohorts() *State {
	s = s.collapseRetainedCohorts()
	if !slices.ContainsFunc(s.Packs, isMember) && !slices.ContainsFunc(s.Retained, func(retained RetainedPack) bool { return isMember(retained.Pack) }) {
		return s
	}
	type occurrence struct { // A restored cohort is live, and may still be pinned as it was before each deletion.
		digest    [16]byte
		removedAt uint64
	}
	collapsed, isSeen := *s, map[occurrence]bool{}
	collapse := func(pack *Pack, removedAt uint64) *Pack {
		if !isMember(pack) {
			return pack
		} else if isSeen[occurrence{pack.Cohort.Digest, removedAt}] {
			return nil
		}
		isSeen[occurrence{pack.Cohort.Digest, removedAt}] = true
		return newPlaceholder(pack)
	}
	collapsed.Packs, collapsed.Retained = nil, nil
	for _, pack := range s.Packs {
		if pack = collapse(pack, 0); pack != nil {
			collapsed.Packs = append(collapsed.Packs, pack)
		}
	}
	for _, retained := range s.Retained { // A pin that covers a member covers the first one too.
		if retained.Pack = collapse(retained.Pack, retained.RemovedAt); retained.Pack != nil {
			collapsed.Retained = append(collapsed.Retained, retained)
		}
	}
	return &collapsed
}

// CountPacks returns the number of live packs, in either form.
func (s *State) CountPacks() int {
	count := len(s.Packs)
	for _, pack := range s.Packs {
		if pack.IsCohort() {
			count += int(pack.Cohort.PackCount) - 1
		}
	}
	return count
}
