package grep

import (
	"bytes"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// literalFilter skips the lines that lack every one of some literals. Searching for those is about 100 times as fast as package regexp.
type literalFilter struct {
	// literals is empty if any line may match.
	literals    [][]byte
	ignoresCase bool

	text, foldedText []byte
	// isBypassed means that any line of text may match.
	isBypassed bool
	// nextIndexes holds the last result of the search for each of literals.
	nextIndexes []int
}

func newLiteralFilter(pattern *syntax.Regexp) *literalFilter {
	nodes, filter := findRequiredLiterals(pattern), new(literalFilter)
	filter.ignoresCase = slices.ContainsFunc(nodes, func(node *syntax.Regexp) bool { return node.Flags&syntax.FoldCase != 0 })
	for _, node := range nodes {
		literal := []byte(string(node.Rune))
		if filter.ignoresCase {
			literal = foldASCII(nil, literal)
		}
		filter.literals, filter.nextIndexes = append(filter.literals, literal), append(filter.nextIndexes, 0)
	}
	return filter
}

// findRequiredLiterals returns literals of which every match of node has one, or none.
func findRequiredLiterals(node *syntax.Regexp) (literals []*syntax.Regexp) {
	switch {
	case node.Op == syntax.OpLiteral:
		isInexact := func(r rune) bool { return r == utf8.RuneError || r >= utf8.RuneSelf && node.Flags&syntax.FoldCase != 0 }
		if !slices.ContainsFunc(node.Rune, isInexact) {
			return []*syntax.Regexp{node}
		}
	case node.Op == syntax.OpAlternate:
		for _, alternative := range node.Sub {
			required := findRequiredLiterals(alternative)
			if len(required) == 0 {
				return nil
			}
			literals = append(literals, required...)
		}
	case node.Op == syntax.OpConcat, node.Op == syntax.OpCapture, node.Op == syntax.OpPlus, node.Op == syntax.OpRepeat && node.Min > 0:
		for _, part := range node.Sub {
			if required := findRequiredLiterals(part); getMinLength(required) > getMinLength(literals) {
				literals = required
			}
		}
	}
	return literals
}

func getMinLength(literals []*syntax.Regexp) int {
	if len(literals) == 0 {
		return 0
	}
	return len(slices.MinFunc(literals, func(left, right *syntax.Regexp) int { return len(left.Rune) - len(right.Rune) }).Rune)
}

// foldASCII returns text, in buffer, with the bit set that distinguishes lower from upper case.
func foldASCII(buffer, text []byte) []byte {
	buffer = append(buffer[:0], text...)
	for index := range buffer {
		buffer[index] |= 'a' - 'A'
	}
	return buffer
}

// hasNonASCIIFormOfLetter reports whether text has the Kelvin sign or the long s, which Unicode folds to k and s.
func hasNonASCIIFormOfLetter(text []byte) bool {
	return bytes.Contains(text, []byte("\u212a")) || bytes.Contains(text, []byte("\u017f"))
}

func (f *literalFilter) setText(text []byte) {
	f.isBypassed = len(f.literals) == 0 || f.ignoresCase && hasNonASCIIFormOfLetter(text)
	if f.text = text; f.ignoresCase {
		f.foldedText = foldASCII(f.foldedText, text)
		f.text = f.foldedText
	}
	for index := range f.nextIndexes {
		f.nextIndexes[index] = -1
	}
}

// findCandidate returns an index in the first line from start on that may match, or the length of the text.
func (f *literalFilter) findCandidate(start int) int {
	if f.isBypassed {
		return start
	}
	for index, literal := range f.literals {
		if f.nextIndexes[index] < start {
			before, _, _ := bytes.Cut(f.text[start:], literal)
			f.nextIndexes[index] = start + len(before)
		}
	}
	return slices.Min(f.nextIndexes)
}
