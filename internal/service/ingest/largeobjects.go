package ingest

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AllowMissingLFSOption is the push option that admits Git LFS pointers whose objects the repository lacks.
const AllowMissingLFSOption = "allow-missing-lfs-objects"

// UploadLFSObjectsAdvice tells a client how to supply missing Git LFS objects.
const UploadLFSObjectsAdvice = "run 'git lfs fetch --all OLD_URL' and 'git lfs push --all REMOTE'"

// lfsURLSyntax matches lfs.url, lfs.pushurl and remote.NAME.lfsurl.
var lfsURLSyntax = regexp.MustCompile(`(?im)^[^#;=\n]*url[ \t]*=`)

// checkLargeObjects rejects a push that adds a Git LFS pointer whose object the repository lacks. git-lfs uploads
// nothing that the client's remote-tracking refs reach, even if those describe another repository.
func (t *transaction) checkLargeObjects(ctx context.Context) error {
	if !t.request.RequiresLargeObjects && t.request.OnMissingLargeObjects == nil {
		return nil
	}
	missingOIDs, err := t.listMissingLargeObjects(ctx)
	if err != nil {
		return err
	}
	if t.request.OnMissingLargeObjects != nil {
		t.request.OnMissingLargeObjects(missingOIDs)
	}
	if len(missingOIDs) == 0 || !t.request.RequiresLargeObjects || slices.Contains(t.request.Options, AllowMissingLFSOption) {
		return nil
	}
	return newRejection("", "missing Git LFS objects, such as %s; %s, and push again; if they are stored elsewhere or lost, "+
		"push with '-o %s', or set the repository's missing_lfs_objects to 'allow'",
		missingOIDs[0], UploadLFSObjectsAdvice, AllowMissingLFSOption)
}

// listMissingLargeObjects returns the sorted OIDs of the new pointers that a checkout would fail to resolve at this repository.
func (t *transaction) listMissingLargeObjects(ctx context.Context) ([]string, error) {
	if len(t.graph.gitattributes) == 0 { // Every tree above a new blob is a received one.
		return nil, nil
	}
	oidByPointer := map[object.ID]string{}
	err := t.received.visitSmallBlobs(ctx, lfspointer.MaxSize, func(id object.ID, content []byte) {
		oid := lfspointer.ParseOID(content)
		if _, exists := t.basis.state.LargeObjects.Get(oid); oid != "" && !exists {
			oidByPointer[id] = oid
		}
	})
	if err != nil {
		return nil, err
	}
	pointers, err := t.selectNewObjects(ctx, slices.SortedFunc(maps.Keys(oidByPointer), object.ID.Compare))
	if len(pointers) == 0 {
		return nil, err
	}
	if isAllowed, err := t.allowsMissingLargeObjects(ctx); isAllowed || err != nil {
		return nil, err
	}
	if hasURL, err := t.hasLFSServerURL(ctx); hasURL || err != nil {
		return nil, err
	}
	pointers, err = t.selectFilteredPointers(ctx, pointers)
	var oids []string
	for _, pointer := range pointers {
		oids = append(oids, oidByPointer[pointer])
	}
	slices.Sort(oids)
	return slices.Compact(oids), err
}

// allowsMissingLargeObjects confirms that setting on fresh state, since the log does not check it again.
func (t *transaction) allowsMissingLargeObjects(ctx context.Context) (bool, error) {
	if t.basis.state.MissingLFSObjects != repostate.AllowMissingLFS { // runCheck repeats a rejection on a fresh basis.
		return false, nil
	}
	state, err := t.repo.Log.ReadState(ctx, repolog.Fresh)
	return err == nil && state.Exists() && state.MissingLFSObjects == repostate.AllowMissingLFS, err
}

// hasLFSServerURL reports whether the .lfsconfig file of a pushed ref sets a URL. It requires describeUpdates.
func (t *transaction) hasLFSServerURL(ctx context.Context) (bool, error) {
	reader := t.newObjectReader()
	for _, update := range t.request.Updates {
		tip := cmp.Or(update.Peeled, update.New)
		if _, isReceivedCommit := t.graph.parents[tip]; !isReceivedCommit {
			continue
		}
		treeID, err := reader.readRootTreeID(ctx, tip)
		if err != nil {
			return false, err
		}
		_, tree, err := reader.readObject(ctx, treeID)
		if err != nil {
			return false, err
		}
		if entry := object.FindTreeEntry(t.request.Format, tree, ".lfsconfig"); isBlobEntry(entry) {
			if content, err := reader.readConfigBlob(ctx, entry.ID); err != nil || lfsURLSyntax.Match(content) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

func isBlobEntry(entry object.TreeEntry) bool {
	return !entry.ID.IsZero() && entry.Mode.GetType() == object.TypeBlob
}

// visitSmallBlobs visits each blob that has at most maxSize bytes, as do all of its delta bases. It inflates each entry once.
func (p *spooledPack) visitSmallBlobs(ctx context.Context, maxSize int64, visit func(id object.ID, content []byte)) error {
	entriesByBase := map[int64][]*pack.Entry{}
	for index := range p.getEntries() {
		if entry := &p.Entries[index]; entry.Type == object.TypeBlob && entry.Size <= maxSize {
			entriesByBase[entry.BaseOffset] = append(entriesByBase[entry.BaseOffset], entry)
		}
	}
	var visitEntries func(baseOffset int64, base []byte) error
	visitEntries = func(baseOffset int64, base []byte) error {
		for _, entry := range entriesByBase[baseOffset] {
			content, err := p.inflateEntry(entry)
			if err == nil && baseOffset != 0 {
				content, err = pack.ApplyDelta(nil, base, content)
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			visit(entry.ID, content)
			if err := visitEntries(entry.Offset, content); err != nil {
				return err
			}
		}
		return nil
	}
	return visitEntries(0, nil)
}
