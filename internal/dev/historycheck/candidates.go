package historycheck

import "slices"

// stepSet is a sorted set of indexes into search.steps.
type stepSet []int

func (s stepSet) contains(index int) bool {
	_, found := slices.BinarySearch(s, index)
	return found
}

func (s *stepSet) insert(index int) {
	position, _ := slices.BinarySearch(*s, index)
	*s = slices.Insert(*s, position, index)
}

func (s *stepSet) remove(index int) {
	if position, found := slices.BinarySearch(*s, index); found {
		*s = slices.Delete(*s, position, position+1)
	}
}

func (s stepSet) isSubsetOf(other stepSet) bool {
	for _, index := range other {
		if len(s) > 0 && s[0] == index {
			s = s[1:]
		}
	}
	return len(s) == 0
}

// candidate is a linearization of the history so far, reduced to what its continuations depend on.
type candidate struct {
	state groupState
	// unsatisfied holds the pending steps that must still be linearized.
	unsatisfied stepSet
	// applied holds the pending writes that have changed the state, and so cannot change it again.
	applied stepSet
}

func (c *candidate) clone() *candidate {
	return &candidate{c.state, slices.Clone(c.unsatisfied), slices.Clone(c.applied)}
}

// dominates reports whether c, which has the state of other, has no more obligations and no fewer
// writes left. The writes that complete other then also complete c, so other is redundant.
func (c *candidate) dominates(other *candidate) bool {
	return c.applied.isSubsetOf(other.applied) && c.unsatisfied.isSubsetOf(other.unsatisfied)
}

// candidateSet holds candidates of which none dominates another.
type candidateSet map[groupState][]*candidate

// insertAll inserts and returns each of candidates that no member dominates, and removes the members that it dominates.
func (s candidateSet) insertAll(candidates []*candidate) (inserted []*candidate) {
	for _, added := range candidates {
		if members := s[added.state]; !slices.ContainsFunc(members, func(member *candidate) bool { return member.dominates(added) }) {
			s[added.state] = append(slices.DeleteFunc(members, added.dominates), added)
			inserted = append(inserted, added)
		}
	}
	return inserted
}

func (s candidateSet) contains(member *candidate) bool {
	return slices.Contains(s[member.state], member)
}
