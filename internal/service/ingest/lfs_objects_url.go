package ingest

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// LFSConfigName is the file of the root directory that can name another Git LFS server.
const LFSConfigName = ".lfsconfig"

// lfsURLSyntax matches lfs.url, lfs.pushurl and remote.NAME.lfsurl, unless the value is empty.
var lfsURLSyntax = regexp.MustCompile(`(?im)^[^#;=\n]*url[ \t]*=[ \t"]*[^\s"#;]`)

// listLocalTipsAndCommits omits the history whose Git LFS objects are on another server. A URL in a branch covers the
// whole push, as one in any ref does if it has no branch. Otherwise a URL covers only what no other ref reaches.
// It returns the remaining branches, or else all remaining tips, and their received commits. It requires describeUpdates.
func (c lfsObjectCheck) listLocalTipsAndCommits(ctx context.Context) (tips, commits []object.ID, _ error) {
	branchTips, otherTips, err := c.listTipCommits(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(branchTips) == 0 {
		branchTips, otherTips = otherTips, nil
	}
	reader := c.newObjectReader()
	for _, tip := range branchTips {
		if hasURL, err := reader.hasLFSServerURL(ctx, tip); hasURL || err != nil {
			return nil, nil, err
		}
	}
	pending, isListed := slices.Clone(branchTips), map[object.ID]bool{}
	for _, tip := range otherTips {
		if _, isReceived := c.graph.parents[tip]; !isReceived {
			continue
		} else if hasURL, err := reader.hasLFSServerURL(ctx, tip); err != nil {
			return nil, nil, err
		} else if !hasURL {
			pending = append(pending, tip)
		}
	}
	for index := 0; index < len(pending); index++ {
		if parents, isReceived := c.graph.parents[pending[index]]; isReceived && !isListed[pending[index]] {
			isListed[pending[index]], pending = true, append(pending, parents...)
		}
	}
	return branchTips, slices.SortedFunc(maps.Keys(isListed), object.ID.Compare), nil
}

// listTipCommits returns the commits that the updates name.
func (c lfsObjectCheck) listTipCommits(ctx context.Context) (branchTips, otherTips []object.ID, _ error) {
	for _, update := range c.request.Updates {
		if tip := cmp.Or(update.Peeled, update.New); strings.HasPrefix(update.Name, "refs/heads/") {
			branchTips = append(branchTips, tip)
		} else {
			otherTips = append(otherTips, tip)
		}
	}
	isCommit := map[object.ID]bool{}
	storedTips := slices.DeleteFunc(slices.Concat(branchTips, otherTips), func(tip object.ID) bool {
		_, isCommit[tip] = c.graph.parents[tip]
		return isCommit[tip] || tip.IsZero()
	})
	infos, err := c.basis.objects.Lookup(ctx, storedTips)
	for index, info := range infos {
		isCommit[storedTips[index]] = info.Type == object.TypeCommit
	}
	isOther := func(tip object.ID) bool { return !isCommit[tip] }
	return object.SortIDs(slices.DeleteFunc(branchTips, isOther)), object.SortIDs(slices.DeleteFunc(otherTips, isOther)), err
}

// hasLFSServerURL reports whether the .lfsconfig file of commit sets a URL.
func (r *objectReader) hasLFSServerURL(ctx context.Context, commit object.ID) (bool, error) {
	_, hasURL, err := readRootAndServerURL(ctx, r.request.Format, r.readObject, r.readConfigBlob, commit)
	return hasURL, err
}

// readRootAndServerURL returns the tree of the commit id, and whether its .lfsconfig file sets a URL.
func readRootAndServerURL(ctx context.Context, format object.Format, readObject readObjectFunc, readBlob readBlobFunc, id object.ID) (root object.ID, hasURL bool, _ error) {
	_, content, err := readObject(ctx, id)
	if err != nil {
		return root, false, err
	}
	commit, err := object.ParseCommit(format, content)
	if err != nil {
		return root, false, err
	}
	_, tree, err := readObject(ctx, commit.Tree)
	entry := object.FindTreeEntry(format, tree, LFSConfigName)
	if err != nil || !isBlobEntry(entry) {
		return commit.Tree, false, err
	}
	content, err = readBlob(ctx, entry.ID)
	return commit.Tree, err == nil && lfsURLSyntax.Match(content), err
}
