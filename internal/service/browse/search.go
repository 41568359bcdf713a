package browse

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/grep"
	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// A page of a search ends with the file in which it reaches maxSearchedBytes, or soon after maxSearchTime, also inside a long line.
	maxSearchedBytes = 512 << 20
	maxSearchTime    = 10 * time.Second
	// bytesPerTimeCheck is the size of the lines that are matched between two checks of the time, and so the least progress of a page.
	bytesPerTimeCheck = 64 << 10
	// searchListSize is the number of files that a search lists at once.
	searchListSize = 4096
	// maxMatchTextSize is the length to which the line of a Match is cut.
	maxMatchTextSize = 1000
)

var errPageIsFull = errors.New("the page is full")

// SearchPosition is the point after the file AfterPath, and after the first LineCount lines of the next file that is searched.
type SearchPosition struct {
	AfterPath string
	LineCount int
	// LineProgress is set if the point is inside the following line.
	LineProgress grep.LineProgress
}

// SearchQuery selects one page of the lines that "git grep -I" finds in Tree. Path is that of a Comparison.
type SearchQuery struct {
	Tree    object.ID
	Path    string
	Matcher *grep.Matcher
	Start   SearchPosition
	Limit   int
}

// Match is a matching line.
type Match struct {
	Path, Text  string
	LineNumber  int
	IsTruncated bool
}

// SearchPage may be short or empty although Next, the start of the next page, is not zero.
type SearchPage struct {
	Matches []Match
	// OversizedPaths names the files that exceed linediff.MaxTextSize, and were not searched.
	OversizedPaths []string
	Next           SearchPosition
}

// search is one call of SearchFiles.
type search struct {
	*Reader
	query          SearchQuery
	pattern        pathPattern
	page           SearchPage
	remainingBytes int
	deadline       time.Time
}

// SearchFiles returns one page of matches, sorted by path and line.
func (r *Reader) SearchFiles(ctx context.Context, query SearchQuery) (SearchPage, error) {
	s := search{Reader: r, query: query, page: SearchPage{Next: query.Start}, remainingBytes: maxSearchedBytes, deadline: time.Now().Add(maxSearchTime)}
	s.pattern = newPathPattern(query.Path)
	for after := query.Start.AfterPath; ; {
		changes, err := r.ListChanges(ctx, Comparison{NewTree: query.Tree, Path: s.pattern.root}, after, searchListSize)
		if err == nil {
			err = s.searchList(ctx, changes)
		}
		if errors.Is(err, errPageIsFull) {
			return s.page, nil
		} else if err != nil || len(changes) < searchListSize {
			s.page.Next = SearchPosition{}
			return s.page, err
		}
		if after = changes[len(changes)-1].Path; s.finishFile(after) != nil { // The list may hold no searched file.
			return s.page, nil
		}
	}
}

func (s *search) searchList(ctx context.Context, changes []Change) error {
	var files []Entry
	for _, change := range changes {
		if change.NewMode.IsRegularFile() && s.pattern.matchPath(change.Path) {
			files = append(files, Entry{Path: change.Path, Mode: change.NewMode, ID: change.NewID})
		}
	}
	sizes, err := s.GetBlobSizes(ctx, files)
	var count int
	listMemory := 2 * estimateListMemory(changes) // files and sizes take about as much.
	for ; err == nil && len(files) > 0; files, sizes = files[count:], sizes[count:] {
		if count = countBatch(sizes); sizes[0] > linediff.MaxTextSize {
			s.page.OversizedPaths = append(s.page.OversizedPaths, files[0].Path)
			err = s.finishFile(files[0].Path)
		} else if err = s.reserveIfLarge(2*slices.Max(sizes[:count]) + listMemory); err == nil {
			err = s.objects.VisitInOrder(ctx, listBlobIDs(files[:count]), object.TypeBlob, func(index int, content []byte) error {
				return s.searchFile(ctx, files[index].Path, content)
			})
		}
	}
	return err
}

func (s *search) searchFile(ctx context.Context, path string, content []byte) error {
	admission.Yield(ctx)
	if s.remainingBytes -= len(content); linediff.IsBinary(content) {
		return s.finishFile(path)
	}
	uncheckedBytes := 0
	for line := range s.query.Matcher.FindLines(ctx, content, s.page.Next.LineCount, s.page.Next.LineProgress) {
		if line.IsMatch {
			if len(s.page.Matches) == s.query.Limit {
				return errPageIsFull
			}
			text := line.Text[:min(len(line.Text), maxMatchTextSize)]
			s.page.Matches = append(s.page.Matches, Match{Path: path, Text: string(text), LineNumber: line.Number, IsTruncated: len(text) < len(line.Text)})
		}
		if s.page.Next.LineCount, s.page.Next.LineProgress = line.Number, line.Progress; line.Progress != "" {
			s.page.Next.LineCount--
		}
		if uncheckedBytes += len(line.Text) + 1; uncheckedBytes >= bytesPerTimeCheck {
			uncheckedBytes = 0
			if admission.Yield(ctx); time.Now().After(s.deadline) {
				return cmp.Or(ctx.Err(), errPageIsFull) // A canceled match has no result.
			}
		}
	}
	return cmp.Or(ctx.Err(), s.finishFile(path))
}

func (s *search) finishFile(path string) error {
	s.page.Next = SearchPosition{AfterPath: path}
	if s.remainingBytes <= 0 || len(s.page.OversizedPaths) == s.query.Limit || time.Now().After(s.deadline) {
		return errPageIsFull
	}
	return nil
}
