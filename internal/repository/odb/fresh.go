package odb

import "context"

// OpenFreshSnapshot returns a snapshot of all packs that are live now, or s if that cannot be refreshed.
func (s *Snapshot) OpenFreshSnapshot(ctx context.Context) (*Snapshot, error) {
	if s.refresh == nil {
		return s, nil
	}
	state, err := s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	return s.cache.OpenSnapshot(state, s.refresh), nil
}
