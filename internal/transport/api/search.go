package api

import (
	"cmp"
	"math"
	"strconv"

	"github.com/veltrane/packlog/internal/git/grep"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/browse"
)

func searchFiles(c *call) error {
	page, pageErr := c.parsePageRequest()
	matcher, patternErr := c.parsePattern()
	if err := cmp.Or(pageErr, patternErr); err != nil {
		return err
	}
	reader, commit, err := c.openTree(cmp.Or(page.To, c.query.Get("revision")))
	if err != nil {
		return err
	}
	found, err := reader.SearchFiles(c.ctx, browse.SearchQuery{
		Tree: commit.Tree, Path: c.query.Get("path"), Matcher: matcher, Limit: page.limit,
		Start: browse.SearchPosition{AfterPath: string(page.Key), LineCount: int(page.Offset), LineProgress: grep.LineProgress(page.From)},
	})
	if err != nil {
		return err
	}
	var link pageLink
	if found.Next != (browse.SearchPosition{}) {
		link = cursor{From: string(found.Next.LineProgress), To: commit.ID.String(), Key: []byte(found.Next.AfterPath), Offset: uint32(found.Next.LineCount)}.toLink()
	}
	return c.writePage(link, func(w *jsonWriter) error {
		w.addID("commit", commit.ID)
		addObjects(w, "matches", found.Matches, func(_ int, match browse.Match) {
			w.addPath(match.Path)
			w.addNumber("line", match.LineNumber)
			addString(w, "text", match.Text)
			w.addFlag("truncated", match.IsTruncated)
		})
		addObjects(w, "skipped", found.OversizedPaths, func(_ int, path string) { w.addPath(path) })
		return nil
	})
}

func (c *call) parsePattern() (*grep.Matcher, error) {
	isFixed, fixedErr := c.parseBoolParameter("fixed")
	ignoresCase, caseErr := c.parseBoolParameter("ignore_case")
	if !c.query.Has("pattern") {
		return nil, newBadRequest(`missing query parameter "pattern"`)
	}
	matcher, err := grep.Compile(c.query.Get("pattern"), grep.Options{IsFixed: isFixed, IgnoresCase: ignoresCase})
	if err != nil {
		return nil, newBadRequest("invalid pattern: %w", err)
	}
	return matcher, cmp.Or(fixedErr, caseErr)
}

func blameFile(c *call) error {
	firstLine, firstErr := c.parseLineNumber("first_line", 1)
	lastLine, lastErr := c.parseLineNumber("last_line", math.MaxInt32)
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return err
	}
	reader, commit, file, err := c.openEntry(object.TypeBlob)
	if err != nil {
		return err
	}
	ranges, err := reader.BlameFile(c.ctx, commit.ID, file, firstLine-1, lastLine)
	if err != nil {
		return err
	}
	identities, err := reader.ReadMailmap(c.ctx)
	if err != nil {
		return err
	}
	commits := browse.ListBlamedCommits(ranges)
	return c.writePage(pageLink{}, func(w *jsonWriter) error {
		w.addID("commit", commit.ID)
		addObjects(w, "ranges", ranges, func(_ int, lines browse.BlameRange) {
			w.addNumber("line", int(lines.Index)+1)
			w.addNumber("line_count", int(lines.LineCount))
			w.addID("commit", lines.Commit)
			w.addPath(lines.Path)
			w.addNumber("original_line", int(lines.OriginalIndex)+1)
		})
		w.openContainer("commits", '[')
		defer w.closeContainer(']')
		return reader.VisitCommits(c.ctx, commits, func(origin *browse.Commit) {
			origin.Author, origin.Committer = identities.MapSignature(origin.Author), identities.MapSignature(origin.Committer)
			w.addCommit(origin)
		})
	})
}

func (c *call) parseLineNumber(name string, defaultNumber int) (int, error) {
	text := cmp.Or(c.query.Get(name), strconv.Itoa(defaultNumber))
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 {
		return 0, newBadRequest("invalid %s %.40q: expected a line number from 1", name, text)
	}
	return number, nil
}
