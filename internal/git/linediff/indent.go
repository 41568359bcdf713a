package linediff

import "cmp"

// A group that can slide takes the position whose two boundaries look most like those of a block. The values are git's.
const (
	maxIndent, maxBlankLineCount, maxSlideDistance = 200, 20, 100

	startOfFilePenalty, endOfFilePenalty   = 1, 21
	blankLineWeight, followingBlankWeight  = -30, 6
	indentPenalty, indentWithBlankPenalty  = -4, 10
	outdentPenalty, dedentPenalty          = 24, 23
	unindentWithBlankPenalty, indentWeight = 17, 60

	// noIndent is that of a blank or absent line.
	noIndent = -1
)

func alignByIndentation(moved, opposite *text) {
	for s := (slider{getFirstGroup(moved), getFirstGroup(opposite)}); ; s = (slider{s.moved.getNext(), s.opposite.getNext()}) {
		if s.settleGroup(); !s.moved.isEmpty() && s.opposite.isEmpty() && s.canMoveUp() {
			s.moveToBestBoundaries()
		}
		if s.moved.isLast() {
			return
		}
	}
}

// moveToBestBoundaries starts at the last position, which wins a tie.
func (s *slider) moveToBestBoundaries() {
	lines, maxDistance := s.moved, 0
	for maxDistance < min(lines.start, lines.getLength()+1, maxSlideDistance) &&
		lines.symbols[lines.start-maxDistance-1] == lines.symbols[lines.end-maxDistance-1] {
		maxDistance++
	}
	var bestDistance, bestIndent, bestPenalty int
	for distance := maxDistance; distance >= 0; distance-- {
		startIndent, startPenalty := lines.scoreBoundary(lines.start - distance)
		endIndent, endPenalty := lines.scoreBoundary(lines.end - distance)
		indent, penalty := startIndent+endIndent, startPenalty+endPenalty
		if distance == maxDistance || indentWeight*cmp.Compare(indent, bestIndent)+penalty <= bestPenalty {
			bestDistance, bestIndent, bestPenalty = distance, indent, penalty
		}
	}
	for range bestDistance {
		s.moveUp()
	}
}

// scoreBoundary rates the boundary before the line at index.
func (t *text) scoreBoundary(index int) (indent, penalty int) {
	previousIndent, blanksBefore := t.findIndent(index-1, -1)
	nextIndent, laterBlanks := t.findIndent(index+1, 1)
	blanksAfter := 0
	if indent = t.measureIndent(index); indent == noIndent {
		indent, blanksAfter = nextIndent, 1+laterBlanks
	}
	penalty = blankLineWeight*(blanksBefore+blanksAfter) + followingBlankWeight*blanksAfter
	if index == 0 {
		penalty += startOfFilePenalty
	}
	if index >= t.getLineCount() {
		penalty += endOfFilePenalty
	}
	switch hasBlank := blanksBefore+blanksAfter > 0; {
	case indent == noIndent || previousIndent == noIndent || indent == previousIndent:
	case indent > previousIndent && hasBlank:
		penalty += indentWithBlankPenalty
	case indent > previousIndent:
		penalty += indentPenalty
	case hasBlank:
		penalty += unindentWithBlankPenalty
	case nextIndent > indent:
		penalty += outdentPenalty
	default:
		penalty += dedentPenalty
	}
	return indent, penalty
}

// findIndent returns the indentation of the first line that is not blank, from index on in the direction step.
func (t *text) findIndent(index, step int) (indent, blankLineCount int) {
	for ; index >= 0 && index < t.getLineCount(); index += step {
		if indent = t.measureIndent(index); indent != noIndent {
			return indent, blankLineCount
		}
		if blankLineCount++; blankLineCount == maxBlankLineCount {
			return 0, blankLineCount
		}
	}
	return noIndent, blankLineCount
}

func (t *text) measureIndent(index int) (indent int) {
	const tabWidth = 8
	if index >= t.getLineCount() {
		return noIndent
	}
	for _, character := range t.getContent(span{index, index + 1}) {
		switch character {
		case ' ':
			indent++
		case '\t':
			indent += tabWidth - indent%tabWidth
		case '\r', '\n':
		default:
			return indent
		}
		if indent >= maxIndent {
			return maxIndent
		}
	}
	return noIndent
}
