package linediff

import "iter"

// These equal the parameters with which git ends an expensive search early. The cost is a number of edits.
const (
	minShortcutCost = 256
	// longRunLength is the number of common lines after which a path may end the search.
	longRunLength = 20
	// minProgressPerEdit is the number of lines that such a path must have passed for each edit.
	minProgressPerEdit = 4
)

// myersSearch is the linear-space algorithm of "An O(ND) Difference Algorithm and Its Variations".
// It searches from both ends of a region, and divides the region where the two searches meet.
type myersSearch struct {
	before, after     lineSubset
	forward, backward frontier
	maxCost           int
	remainingSteps    *int
}

// point counts the lines of both texts between the origin of a frontier and a position.
type point struct{ x, y int }

func (p point) getProgress() int { return p.x + p.y }

// frontier holds the farthest points that a number of edits reaches from one end of a region.
type frontier struct {
	before, after []rune
	isBackward    bool
	// Every second diagonal x-y from minDiagonal through maxDiagonal has a point.
	minDiagonal, maxDiagonal int
	// reach holds x for each diagonal, from -len(after).
	reach []int32
	// maxRunLength is the longest run of common lines that the last edit led to.
	maxRunLength int
}

func newMyersSearch(before, after lineSubset, remainingSteps *int) *myersSearch {
	diagonalCount := len(before.symbols) + len(after.symbols) + 3
	return &myersSearch{
		before: before, after: after, remainingSteps: remainingSteps,
		forward:  frontier{reach: make([]int32, diagonalCount)},
		backward: frontier{reach: make([]int32, diagonalCount), isBackward: true},
		maxCost:  max(estimateSquareRoot(diagonalCount), minShortcutCost),
	}
}

// markChanges is incomplete if it uses up the steps.
func (s *myersSearch) markChanges() {
	type task struct {
		region hunk
		// isMinimal forbids shortcuts in a region whose cost is known to be low.
		isMinimal bool
	}
	tasks := []task{{region: hunk{span{0, len(s.before.symbols)}, span{0, len(s.after.symbols)}}}}
	for len(tasks) > 0 && *s.remainingSteps >= 0 {
		last := tasks[len(tasks)-1]
		tasks = tasks[:len(tasks)-1]
		region := trimCommonLines(s.before.symbols, s.after.symbols, last.region)
		if region.before.isEmpty() || region.after.isEmpty() {
			s.before.markChanged(region.before)
			s.after.markChanged(region.after)
			continue
		}
		origin, split, isOptimal := s.findSplit(region, last.isMinimal)
		x, y := region.before.start+split.x, region.after.start+split.y
		if origin.isBackward {
			x, y = region.before.end-split.x, region.after.end-split.y
		}
		tasks = append(tasks,
			task{hunk{span{region.before.start, x}, span{region.after.start, y}}, isOptimal || !origin.isBackward},
			task{hunk{span{x, region.before.end}, span{y, region.after.end}}, isOptimal || origin.isBackward})
	}
}

// findSplit returns a point of origin at which to divide region.
func (s *myersSearch) findSplit(region hunk, isMinimal bool) (origin *frontier, split point, isOptimal bool) {
	frontiers := [...]*frontier{&s.forward, &s.backward}
	for _, f := range frontiers {
		f.before = s.before.symbols[region.before.start:region.before.end]
		f.after = s.after.symbols[region.after.start:region.after.end]
		f.minDiagonal, f.maxDiagonal, f.reach[len(f.after)] = 0, 0, 0
	}
	for cost := 1; *s.remainingSteps >= 0 && (isMinimal || cost <= s.maxCost); cost++ {
		hasLongRun := false
		for index, f := range frontiers {
			if meeting, isFound := f.addEdit(frontiers[1-index], s.remainingSteps); isFound {
				return f, meeting, true
			}
			hasLongRun = hasLongRun || f.maxRunLength > longRunLength
		}
		if isMinimal || !hasLongRun || cost <= minShortcutCost {
			continue
		}
		for _, f := range frontiers {
			if end, isFound := f.findEndOfLongRun(minProgressPerEdit * cost); isFound {
				return f, end, false
			}
		}
	}
	forwardEnd, backwardEnd := s.forward.findFarthestPoint(), s.backward.findFarthestPoint()
	if forwardEnd.getProgress() > backwardEnd.getProgress() {
		return &s.forward, forwardEnd, false
	}
	return &s.backward, backwardEnd, false
}

func (f *frontier) getPoint(diagonal int) point {
	x := int(f.reach[len(f.after)+diagonal])
	return point{x, x - diagonal}
}

// listDiagonals yields the diagonals in the order that breaks ties: the most deletions from the start of the region first.
func (f *frontier) listDiagonals() iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset := 0; offset <= f.maxDiagonal-f.minDiagonal; offset += 2 {
			diagonal := f.maxDiagonal - offset
			if f.isBackward {
				diagonal = f.minDiagonal + offset
			}
			if !yield(diagonal) {
				return
			}
		}
	}
}

func (f *frontier) hasNextLines(p point) bool { return p.x < len(f.before) && p.y < len(f.after) }

// countCommonLines returns the length of the run that follows p.
func (f *frontier) countCommonLines(p point) (count int) {
	for ; f.hasNextLines(p); p, count = (point{p.x + 1, p.y + 1}), count+1 {
		indexes := p
		if f.isBackward {
			indexes = point{len(f.before) - 1 - p.x, len(f.after) - 1 - p.y}
		}
		if f.before[indexes.x] != f.after[indexes.y] {
			break
		}
	}
	return count
}

// addEdit advances f in the order of listDiagonals, until it passes opposite. It subtracts its steps from remainingSteps.
func (f *frontier) addEdit(opposite *frontier, remainingSteps *int) (meeting point, isFound bool) {
	oldMin, oldMax := f.minDiagonal, f.maxDiagonal
	f.minDiagonal, f.maxDiagonal, f.maxRunLength = oldMin-1, oldMax+1, 0
	if f.minDiagonal < -len(f.after) {
		f.minDiagonal += 2
	}
	if f.maxDiagonal > len(f.before) {
		f.maxDiagonal -= 2
	}
	diagonal, step := f.maxDiagonal, -2
	if f.isBackward {
		diagonal, step = f.minDiagonal, 2
	}
	for range (f.maxDiagonal-f.minDiagonal)/2 + 1 {
		x, index := 0, len(f.after)+diagonal
		if diagonal > oldMin {
			x = int(f.reach[index-1]) + 1
		}
		if diagonal < oldMax {
			excess := int(f.reach[index+1]) - x
			x += excess &^ (excess >> 63) // The compiler makes max a branch here, which is mispredicted half of the time.
		}
		runLength := f.countCommonLines(point{x, x - diagonal})
		x += runLength
		if f.reach[index] = int32(x); opposite.hasPassed(point{x, x - diagonal}) {
			return point{x, x - diagonal}, true
		}
		*remainingSteps -= 1 + runLength
		diagonal, f.maxRunLength = diagonal+step, max(f.maxRunLength, runLength)
	}
	return point{}, false
}

// hasPassed reports whether f has reached a point of the opposite frontier.
func (f *frontier) hasPassed(opposite point) bool {
	x, y := len(f.before)-opposite.x, len(f.after)-opposite.y
	diagonal := x - y
	return diagonal >= f.minDiagonal && diagonal <= f.maxDiagonal && (diagonal-f.minDiagonal)%2 == 0 &&
		f.getPoint(diagonal).x >= x
}

// findEndOfLongRun returns the point after a long run with the highest score, which must exceed minScore.
func (f *frontier) findEndOfLongRun(minScore int) (best point, isFound bool) {
	for diagonal := range f.listDiagonals() {
		p := f.getPoint(diagonal)
		if score := 2 * min(p.x, p.y); score > minScore && f.hasNextLines(p) &&
			f.countCommonLines(point{p.x - longRunLength, p.y - longRunLength}) >= longRunLength {
			best, minScore, isFound = p, score, true
		}
	}
	return best, isFound
}

func (f *frontier) findFarthestPoint() (best point) {
	for diagonal := range f.listDiagonals() {
		x := min(f.getPoint(diagonal).x, len(f.before), len(f.after)+diagonal)
		if p := (point{x, x - diagonal}); p.getProgress() > best.getProgress() {
			best = p
		}
	}
	return best
}
