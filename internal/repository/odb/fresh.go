package odb

import "context"

// OpenFreshView returns a view of all packs that are live now, or s if that cannot be refreshed.
func (s *View) OpenFreshView(ctx context.Context) (*View, error) {
	if s.refresh == nil {
		return s, nil
	}
	state, err := s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	return s.cache.OpenView(state, s.refresh), nil
}
