package api

import (
	"cmp"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/browse"
)

func (w *jsonWriter) addChangeMembers(format object.Format, change browse.Change) {
	status := "modified"
	switch {
	case change.OldMode == 0:
		status = "added"
	case change.NewMode == 0:
		status = "deleted"
	case change.OldPath != "":
		status = "renamed"
		w.addNamedPath("old_path", change.OldPath)
	}
	w.addPath(change.Path)
	addString(w, "status", status)
	w.addVersion("old", format, change.OldMode, change.OldID)
	w.addVersion("new", format, change.NewMode, change.NewID)
}

func (w *jsonWriter) addLineCounts(counts browse.LineCounts) {
	if w.addFlag("binary", !counts.IsText); counts.IsText {
		w.addNumber("added_lines", counts.AddedCount)
		w.addNumber("deleted_lines", counts.DeletedCount)
	}
}

// addVersion adds nothing for mode 0.
func (w *jsonWriter) addVersion(name string, format object.Format, mode object.Mode, id object.ID) {
	if mode != 0 {
		w.openContainer(name, '{')
		w.addObjectMembers(format, mode, id)
		w.closeContainer('}')
	}
}

// comparison is the two commits that the parameters "from", "to" and "merge_base" select.
type comparison struct {
	*browse.Reader
	browse.Comparison
	// from is zero if to is a root commit, which is compared with the empty tree.
	from, to *browse.Commit
}

// openComparison prefers the commits that an earlier page resolved.
func (c *call) openComparison(resolved cursor) (compared comparison, err error) {
	usesMergeBase, mergeBaseErr := c.parseBoolParameter("merge_base")
	detectsRenames, renamesErr := c.parseBoolParameter("renames")
	if err := cmp.Or(mergeBaseErr, renamesErr); err != nil {
		return compared, err
	}
	if compared.Reader, compared.to, err = c.openPage(resolved, c.query.Get("to")); err != nil {
		return compared, err
	}
	compared.Comparison = browse.Comparison{NewTree: compared.to.Tree, Path: c.query.Get("path"), DetectsRenames: detectsRenames}
	revision := cmp.Or(resolved.From, c.query.Get("from"))
	if revision == "" && !usesMergeBase {
		if len(compared.to.Parents) == 0 {
			compared.from = &browse.Commit{}
			return compared, nil
		}
		revision = compared.to.Parents[0].String()
	}
	compared.from, err = compared.ResolveCommit(c.ctx, revision)
	if err == nil && usesMergeBase && resolved.From == "" {
		compared.from, err = compared.FindMergeBase(c.ctx, compared.from.ID, compared.to.ID)
	}
	if err == nil {
		compared.OldTree = compared.from.Tree
		compared.PreferRecentTrees()
	}
	return compared, err
}

func listChanges(c *call) error {
	page, pageErr := c.parsePageRequest()
	countsLines, flagErr := c.parseBoolParameter("line_counts")
	if err := cmp.Or(pageErr, flagErr); err != nil {
		return err
	}
	compared, err := c.openComparison(page.cursor)
	if err != nil {
		return err
	}
	changes, err := compared.ListChanges(c.ctx, compared.Comparison, string(page.Key), page.limit+1)
	if err != nil {
		return err
	}
	page.From, page.To = compared.from.ID.String(), compared.to.ID.String()
	changes, link := trimPage(changes, page, func(change browse.Change) string { return change.Path })
	var lineCounts []browse.LineCounts
	if countsLines {
		if lineCounts, err = compared.CountChangedLines(c.ctx, changes); err != nil {
			return err
		}
	}
	return c.writePage(link, func(w *jsonWriter) error {
		if page.From != "" { // A root commit is compared with the empty tree.
			addString(w, "from", page.From)
		}
		addString(w, "to", page.To)
		addObjects(w, "changes", changes, func(index int, change browse.Change) {
			if w.addChangeMembers(compared.GetFormat(), change); countsLines {
				w.addLineCounts(lineCounts[index])
			}
		})
		return nil
	})
}

func getDiff(c *call) error {
	compared, err := c.openComparison(cursor{})
	if err != nil {
		return err
	}
	c.response.Header().Set(commitHeader, compared.to.ID.String())
	// The ETag is weak because another version may choose other hunks.
	if c.respondIfUnmodified("W/" + computeETag(fmt.Append(nil, compared.Comparison))) {
		return nil
	}
	return c.sendDownload("text/x-diff", fmt.Sprintf("%.12s.diff", compared.to.ID), func(output io.Writer) error {
		return compared.WritePatch(c.ctx, output, compared.Comparison)
	})
}
