package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AllowMissingLFSOption is the push option that admits Git LFS pointers whose objects the repository lacks.
const AllowMissingLFSOption = "allow-missing-lfs-objects"

// UploadLFSObjectsAdvice tells a client how to supply missing Git LFS objects.
const UploadLFSObjectsAdvice = "run 'git lfs fetch --all OLD_URL' and 'git lfs push --all REMOTE'"

// lfsObjectCheck compares the Git LFS pointers of a push with the objects of the repository.
type lfsObjectCheck struct{ *pendingPush }

// checkLFSObjects rejects a push that puts a pointer under filter=lfs whose object the repository lacks. git-lfs
// uploads nothing that the client's remote-tracking refs reach, even if those describe another repository.
func (c lfsObjectCheck) checkLFSObjects(ctx context.Context) error {
	if slot := c.request.LFSCheckedSlot; slot > 0 && c.basis.state.LFSFloor > slot {
		return newRejection("", "%v", repository.ErrLFSKeyFenced)
	}
	if c.request.stopsAtMissingLFSObjects {
		if err := c.reportUnfetchedLFSObjects(ctx); err != nil {
			return err
		}
	}
	if c.request.ImportedPointers != nil {
		return c.checkImport(ctx)
	}
	if !c.request.RequiresLFSObjects && c.request.OnMissingLFSObjects == nil {
		return nil
	}
	missingOIDs, err := c.listMissingLFSObjects(ctx)
	if err != nil {
		return err
	}
	if c.request.OnMissingLFSObjects != nil {
		c.request.OnMissingLFSObjects(missingOIDs)
	}
	if len(missingOIDs) == 0 || !c.request.RequiresLFSObjects || slices.Contains(c.request.Options, AllowMissingLFSOption) {
		return nil
	}
	if oid := missingOIDs[0]; c.basis.state.IsLFSObjectPurged(oid) {
		return newRejection("", "missing Git LFS objects, such as %s, which a purge has removed; run 'git lfs push --all REMOTE' and push again, "+
			"or omit them with '-o %s'", oid, AllowMissingLFSOption)
	}
	return newRejection("", "missing Git LFS objects, such as %s; %s with any ref that is no branch or tag, and push again; if they are stored elsewhere or lost, "+
		"push with '-o %s', or set the repository's missing_lfs_objects to 'allow'",
		missingOIDs[0], UploadLFSObjectsAdvice, AllowMissingLFSOption)
}

// missingPointer is a Git LFS pointer whose object the repository lacks.
type missingPointer struct {
	oid  string
	size int64
	// isFiltered means that some commit has it at a path with filter=lfs.
	isFiltered bool
	// path is one such path in a result of filterComparison.
	path string
}

func parseMissingPointer(state *repostate.State, content []byte) (pointer missingPointer, isMissing bool) {
	if pointer.oid = lfspointer.ParseOID(content); pointer.oid == "" {
		return pointer, false
	}
	pointer.size = lfspointer.ParseSize(content)
	return pointer, !pointer.isStored(state)
}

// MissingPointers holds such pointers by the ID of their blob.
type MissingPointers map[object.ID]missingPointer

func (p missingPointer) isStored(state *repostate.State) bool {
	stored, exists := state.LFSObjects.Get(p.oid)
	return exists && stored.Size == p.size
}

// isAddedAfter reports whether a slot after basisSlot added the object. It returns false if basisSlot is 0.
func (p missingPointer) isAddedAfter(state *repostate.State, basisSlot uint64) bool {
	if basisSlot == 0 {
		return false
	}
	stored, exists := state.LFSObjects.Get(p.oid)
	return exists && stored.Slot > basisSlot
}

func (p MissingPointers) listFilteredOIDs() []string {
	return p.listOIDs(func(pointer missingPointer) bool { return pointer.isFiltered })
}

// listOIDs returns the sorted objects of the pointers for which isSelected is true.
func (p MissingPointers) listOIDs(isSelected func(missingPointer) bool) (oids []string) {
	for _, pointer := range p {
		if isSelected(pointer) {
			oids = append(oids, pointer.oid)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// listMissingLFSObjects returns the sorted OIDs of the pointers that a checkout would fail to resolve at this repository because of the push.
// A purged object counts at any path and under any policy: git-lfs may have uploaded it for this push, which would otherwise lose it.
func (c lfsObjectCheck) listMissingLFSObjects(ctx context.Context) ([]string, error) {
	// Every tree above a new blob or a changed path is a received one.
	mayUseFilter := len(c.graph.gitattributes) > 0 || c.graph.trees.mayHaveLFSConfig.Load()
	if !mayUseFilter && !c.basis.state.HasPurgedLFSObjects() {
		return nil, nil
	}
	pointers, err := c.findMissingPointers(ctx, c.basis.selectNewObjects)
	if err != nil {
		return nil, err
	}
	purgedOIDs := pointers.listOIDs(func(pointer missingPointer) bool { return c.basis.state.IsLFSObjectPurged(pointer.oid) })
	if len(purgedOIDs) > 0 || !mayUseFilter {
		return purgedOIDs, nil
	}
	comparison, moved, err := c.findMovedPointers(ctx)
	if err != nil || len(pointers)+len(moved) == 0 {
		return nil, err
	}
	if isAllowed, err := c.allowsMissingLFSObjects(ctx); isAllowed || err != nil {
		return nil, err
	}
	_, commits, err := c.listLocalTipsAndCommits(ctx)
	if len(commits) == 0 {
		return nil, err
	}
	if err := c.markFilteredPointers(ctx, pointers, commits, false); err != nil {
		return nil, err
	}
	if maps.DeleteFunc(moved, func(id object.ID, _ missingPointer) bool { return pointers[id].isFiltered }); len(moved) > 0 {
		if commits, err = c.listEarlierCommits(ctx); err == nil {
			err = comparison.removeInheritedPointers(ctx, moved, commits)
		}
		maps.Copy(pointers, moved)
	}
	return pointers.listFilteredOIDs(), err
}

// findMissingPointers returns the new pointers without an object, at any path.
func (c lfsObjectCheck) findMissingPointers(ctx context.Context, selectNewObjects func(context.Context, []object.ID) ([]object.ID, error)) (MissingPointers, error) {
	received, pointers := MissingPointers{}, MissingPointers{}
	err := c.received.visitSmallBlobs(ctx, lfspointer.MaxSize, func(id object.ID, content []byte) {
		// A purge keeps a condemned object only for the pointers that are stored already.
		if pointer, isMissing := parseMissingPointer(c.basis.state, content); isMissing || c.basis.state.IsLFSObjectCondemned(pointer.oid) {
			received[id] = pointer
		}
	})
	if err != nil {
		return nil, err
	}
	ids, err := selectNewObjects(ctx, slices.SortedFunc(maps.Keys(received), object.ID.Compare))
	for _, id := range ids {
		pointers[id] = received[id]
	}
	return pointers, err
}

// allowsMissingLFSObjects confirms that setting on fresh state, since the log does not check it again.
func (c lfsObjectCheck) allowsMissingLFSObjects(ctx context.Context) (bool, error) {
	if c.basis.state.MissingLFSObjects != repostate.AllowMissingLFS { // runCheck repeats a rejection on a fresh basis.
		return false, nil
	}
	state, err := c.repo.Log.ReadState(ctx, repolog.Fresh)
	return err == nil && state.Exists() && state.MissingLFSObjects == repostate.AllowMissingLFS, err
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
