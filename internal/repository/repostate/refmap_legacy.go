package repostate

import "iter"

// Get is RefView.Get for the callers that have no view yet.
func (m *RefMap) Get(name string) (Ref, bool) { return m.get(name) }

// All is RefView.All for the callers that have no view yet.
func (m *RefMap) All() iter.Seq[Ref] { return m.WithPrefix("") }

// WithPrefix is RefView.WithPrefix for the callers that have no view yet.
func (m *RefMap) WithPrefix(prefix string) iter.Seq[Ref] {
	return m.iterateRange(NewPrefixRange(prefix))
}

// From yields the refs from firstName on, for the callers that have no view yet.
func (m *RefMap) From(firstName string) iter.Seq[Ref] {
	return m.iterateRange(NewPrefixRange("").StartAt(firstName))
}
