// Package grep finds the lines of a text that match a regular expression.
package grep

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"iter"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// maxPatternSize bounds both the bytes and the instructions of a pattern, and so its time per byte.
	maxPatternSize = 1000
	// maxUninterruptedSize is the size of a line from which matching can be canceled.
	maxUninterruptedSize = 64 << 10
)

// Options holds git's --fixed-strings and --ignore-case.
type Options struct{ IsFixed, IgnoresCase bool }

// Matcher searches for one pattern. It is not safe for concurrent use.
type Matcher struct {
	expression *regexp.Regexp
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
	if program, err := syntax.Compile(parsed.Simplify()); err != nil || len(program.Inst) > 2*maxPatternSize {
		return nil, fmt.Errorf("its repetitions exceed the limit of %d elements", 2*maxPatternSize)
	}
	expression, err := regexp.Compile(pattern)
	return &Matcher{expression, newLiteralFilter(parsed)}, err
}

// FindLines yields the number, from 1, and the text of each matching line. It ends early if ctx is canceled.
func (m *Matcher) FindLines(ctx context.Context, content []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		m.filter.setText(content)
		for start, number := 0, 1; start < len(content) && ctx.Err() == nil; number++ {
			candidate := m.filter.findCandidate(start)
			if candidate == len(content) {
				return
			}
			skipped := content[start : start+bytes.LastIndexByte(content[start:candidate], '\n')+1]
			number, start = number+bytes.Count(skipped, []byte("\n")), start+len(skipped)
			line, _, _ := bytes.Cut(content[start:], []byte("\n"))
			if start += len(line) + 1; m.matchesLine(ctx, line) && !yield(number, line) {
				return
			}
		}
	}
}

func (m *Matcher) matchesLine(ctx context.Context, line []byte) bool {
	if len(line) > maxUninterruptedSize {
		return m.expression.MatchReader(bufio.NewReader(cancelableReader{ctx, bytes.NewReader(line)}))
	}
	return m.expression.Match(line)
}

type cancelableReader struct {
	ctx    context.Context // The reader lives as long as one call.
	source *bytes.Reader
}

func (r cancelableReader) Read(buffer []byte) (int, error) {
	if admission.Yield(r.ctx); r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	return r.source.Read(buffer)
}
