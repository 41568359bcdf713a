// Package grep finds the lines of a text that match a regular expression.
package grep

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"regexp"
	"regexp/syntax"
	"strings"
)

const (
	// maxPatternSize bounds both the bytes and the instructions of a pattern, and so its time per byte.
	maxPatternSize = 1000
	// maxUninterruptedSize is the size of a line from which matching can be canceled.
	maxUninterruptedSize = 64 << 10
	// longLineStepSize bytes of a longer line are compared at a time.
	longLineStepSize = 4 << 10
)

// Options holds git's --fixed-strings and --ignore-case.
type Options struct{ IsFixed, IgnoresCase bool }

// Matcher searches for one pattern. It is not safe for concurrent use.
type Matcher struct {
	expression *regexp.Regexp
	program    *syntax.Prog
	filter     *literalFilter
}

// Compile returns the Matcher of pattern, which has the syntax of RE2.
func Compile(pattern string, options Options) (*Matcher, error) {
	if len(pattern) > maxPatternSize || strings.Contains(pattern, "\n") {
		return nil, fmt.Errorf("expected one line of at most %d bytes", maxPatternSize)
	}
	if options.IsFixed {
		pattern = regexp.QuoteMeta(pattern)
	}
	if options.IgnoresCase {
		pattern = "(?i)" + pattern
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program := compileSmallProgram(parsed)
	if program == nil {
		return nil, fmt.Errorf("its repetitions exceed the limit of %d elements", 2*maxPatternSize)
	}
	expression, err := regexp.Compile(pattern)
	return &Matcher{expression, program, newLiteralFilter(parsed)}, err
}

// compileSmallProgram returns nil for a large program. It compiles pattern only if an estimate shows that this is cheap.
func compileSmallProgram(pattern *syntax.Regexp) *syntax.Prog {
	const maxOverestimate = 8
	if estimateProgramSize(pattern) > maxOverestimate*2*maxPatternSize {
		return nil
	}
	program, err := syntax.Compile(pattern.Simplify())
	if err != nil || len(program.Inst) > 2*maxPatternSize {
		return nil
	}
	return program
}

// estimateProgramSize returns the count of nodes and literal characters in node after its repetitions are expanded.
func estimateProgramSize(node *syntax.Regexp) int {
	size := 1
	if node.Op == syntax.OpLiteral {
		size = len(node.Rune)
	}
	for _, child := range node.Sub {
		size += estimateProgramSize(child)
	}
	switch {
	case node.Op != syntax.OpRepeat:
		return size
	case node.Max < 0:
		return size * max(node.Min, 1)
	default:
		return size * node.Max
	}
}

// Line is a line that was compared with the pattern. Number starts at 1.
type Line struct {
	Number  int
	Text    []byte
	IsMatch bool
	// Progress is set if only a part of a long line has been compared. The same line is then yielded again.
	Progress LineProgress
}

// FindLines yields each line after the first skippedCount that may match, so the caller can stop between any two, and inside a long one.
// progress is that of the line after those. It ends early if ctx is canceled.
func (m *Matcher) FindLines(ctx context.Context, content []byte, skippedCount int, progress LineProgress) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		m.filter.setText(content)
		for start, number := 0, 1; start < len(content) && ctx.Err() == nil; number++ {
			candidate := m.filter.findCandidate(start)
			if candidate == len(content) {
				return
			}
			skipped := content[start : start+bytes.LastIndexByte(content[start:candidate], '\n')+1]
			number, start = number+bytes.Count(skipped, []byte("\n")), start+len(skipped)
			line, _, _ := bytes.Cut(content[start:], []byte("\n"))
			if start += len(line) + 1; number <= skippedCount {
				continue
			}
			if !m.compareLine(ctx, Line{Number: number, Text: line, Progress: progress}, yield) {
				return
			}
			progress = ""
		}
	}
}

// compareLine continues from line.Progress. It returns false if the search must end.
func (m *Matcher) compareLine(ctx context.Context, line Line, yield func(Line) bool) bool {
	if len(line.Text) <= maxUninterruptedSize {
		return yield(Line{Number: line.Number, Text: line.Text, IsMatch: m.expression.Match(line.Text)})
	}
	scanner := newLineScanner(m.program, line.Text, line.Progress)
	for ctx.Err() == nil {
		if isMatch, isDecided := scanner.scanBytes(longLineStepSize); isDecided {
			return yield(Line{Number: line.Number, Text: line.Text, IsMatch: isMatch})
		}
		if line.Progress = scanner.getProgress(); !yield(line) {
			break
		}
	}
	return false
}
