package repostate

import "slices"

// withExpiredClaims returns s without the times of its layers, if record has accepted a ReplaceLayers, and otherwise nil.
// A rebuilt slot has a later time than the original, so its claim may seem to outlast a takeover. Only speed depends on a claim.
func (s *State) withExpiredClaims(record *SlotRecord) *State {
	if !slices.ContainsFunc(record.Decisions, func(decision Decision) bool {
		return decision.Operation.ReplaceLayers != nil && decision.Verdict.IsAccepted()
	}) {
		return nil
	}
	expired := *s
	expired.HeadHistory.Layers = slices.Clone(s.HeadHistory.Layers)
	for index := range expired.HeadHistory.Layers {
		expired.HeadHistory.Layers[index].AddedAt = 0
	}
	return &expired
}
