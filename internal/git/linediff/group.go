package linediff

// group is the changed lines, possibly none, between two unchanged lines. Both
// texts have the same unchanged lines, so their groups correspond one to one.
type group struct {
	*text
	span
}

func getFirstGroup(t *text) group { return group{text: t}.growToNeighbors() }

func (g group) isLast() bool { return g.end == g.getLineCount() }

func (g group) getNext() group { return group{g.text, span{g.end + 1, g.end + 1}}.growToNeighbors() }

func (g group) getPrevious() group {
	return group{g.text, span{g.start - 1, g.start - 1}}.growToNeighbors()
}

// growToNeighbors returns g with the changed lines that adjoin it.
func (g group) growToNeighbors() group {
	for g.start > 0 && g.isChanged[g.start-1] {
		g.start--
	}
	for !g.isLast() && g.isChanged[g.end] {
		g.end++
	}
	return g
}

// slider moves a group over lines that repeat its content, and tracks the group of the other text that it faces.
type slider struct{ moved, opposite group }

func (s *slider) canMoveUp() bool {
	return s.moved.start > 0 && s.moved.symbols[s.moved.start-1] == s.moved.symbols[s.moved.end-1]
}

func (s *slider) canMoveDown() bool {
	return !s.moved.isLast() && s.moved.symbols[s.moved.start] == s.moved.symbols[s.moved.end]
}

func (s *slider) moveUp() {
	s.moved.span = span{s.moved.start - 1, s.moved.end - 1}
	s.moved.isChanged[s.moved.start], s.moved.isChanged[s.moved.end] = true, false
	s.moved, s.opposite = s.moved.growToNeighbors(), s.opposite.getPrevious()
}

func (s *slider) moveDown() {
	s.moved.isChanged[s.moved.start], s.moved.isChanged[s.moved.end] = false, true
	s.moved.span = span{s.moved.start + 1, s.moved.end + 1}
	s.moved, s.opposite = s.moved.growToNeighbors(), s.opposite.getNext()
}

// settleGroup joins the group with every group that it can reach. It leaves it at the
// last position that faces a change of the other text or, without one, at the last position.
func (s *slider) settleGroup() {
	canFaceChange := false
	for length := 0; length != s.moved.getLength(); {
		length = s.moved.getLength()
		for s.canMoveUp() {
			s.moveUp()
		}
		canFaceChange = !s.opposite.isEmpty()
		for s.canMoveDown() {
			s.moveDown()
			canFaceChange = canFaceChange || !s.opposite.isEmpty()
		}
	}
	for canFaceChange && s.opposite.isEmpty() {
		s.moveUp()
	}
}

// alignGroups gives each group of moved its canonical position. It compares a group that has moved with the one that it then faces.
func (c *comparison) alignGroups(moved, opposite *text) {
	for s := (slider{getFirstGroup(moved), getFirstGroup(opposite)}); ; s = (slider{s.moved.getNext(), s.opposite.getNext()}) {
		original := s.moved.span
		if s.settleGroup(); s.moved.span != original && !s.opposite.isEmpty() {
			c.markByMyers(moved, opposite, hunk{s.moved.span, s.opposite.span})
		}
		if s.moved.isLast() {
			return
		}
	}
}
