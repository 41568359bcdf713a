package ingest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// AllowMissingLFSOption is the push option that admits Git LFS pointers whose objects the repository lacks.
const AllowMissingLFSOption = "allow-missing-lfs-objects"

const missingObjectsWarningFormat = "the repository lacks Git LFS objects of this push, such as %s\n" +
	"unless they are on another server, checkouts fail until you run 'git lfs fetch --all OLD_URL' and 'git lfs push --all REMOTE'"

// lfsURLSyntax matches lfs.url, lfs.pushurl and remote.NAME.lfsurl.
var lfsURLSyntax = regexp.MustCompile(`(?im)^[^#;=\n]*url[ \t]*=`)

// checkLargeObjects rejects a push that adds a Git LFS pointer whose object should be in the repository, and
// is not. git-lfs uploads nothing that the client's remote-tracking refs reach, even if those describe another repository.
// If the object may be elsewhere, it only sets the warning.
func (t *transaction) checkLargeObjects(ctx context.Context) error {
	t.setWarning("")
	if !t.request.RequiresLargeObjects || t.basis.state.LargeObjects.Len() == 0 && len(t.graph.gitattributes) == 0 {
		return nil
	}
	isAllowed := slices.Contains(t.request.Options, AllowMissingLFSOption)
	if isAllowed { // The client may have set lfs.url since its last request.
		if err := t.repo.Log.UnmarkLFSClient(ctx, t.request.Actor); err != nil {
			return err
		}
	}
	missingOIDs := map[object.ID]string{}
	err := t.received.visitSmallBlobs(ctx, lfspointer.MaxSize, func(id object.ID, content []byte) {
		oid := lfspointer.ParseOID(content)
		if _, exists := t.basis.state.LargeObjects.Get(oid); oid != "" && !exists {
			missingOIDs[id] = oid
		}
	})
	if err != nil {
		return err
	}
	added, err := t.selectNewObjects(ctx, slices.SortedFunc(maps.Keys(missingOIDs), object.ID.Compare))
	if len(added) == 0 {
		return err
	}
	push, isRequired := t.describeLFSPush(added[0]), false
	if !isAllowed {
		if isRequired, err = t.expectsLargeObjects(ctx, push); err != nil {
			return err
		}
	}
	pointer, err := t.findIncompletePointer(ctx, added)
	if !isRequired {
		if !pointer.IsZero() {
			t.setWarning(fmt.Sprintf(missingObjectsWarningFormat, missingOIDs[pointer]))
		}
		return nil // A failed search only omits the warning.
	}
	if pointer.IsZero() {
		return err
	}
	if t.repo.Log.NewCursor().State.LargeObjects.Len() == 0 {
		if err := t.repo.Log.MarkLFSRejection(ctx, push); err != nil {
			return err
		}
	}
	return newRejection("", "missing Git LFS objects, such as %s; run 'git lfs fetch --all OLD_URL' and 'git lfs push --all REMOTE', and push again, "+
		"or push with '-o %s' if they are stored elsewhere or lost", missingOIDs[pointer], AllowMissingLFSOption)
}

func (t *transaction) setWarning(message string) {
	if t.request.Warning != nil {
		*t.request.Warning = message
	}
}

func (t *transaction) describeLFSPush(pointerID object.ID) repolog.LFSPush {
	push := repolog.LFSPush{Subject: t.request.Actor, PointerID: pointerID}
	for _, update := range t.request.Updates {
		if !update.New.IsZero() {
			push.RefName, push.OldID = update.Name, update.Old
			break
		}
	}
	return push
}

// findIncompletePointer returns one of pointers that a checkout would resolve at this repository, or zero.
func (t *transaction) findIncompletePointer(ctx context.Context, pointers []object.ID) (object.ID, error) {
	if hasURL, err := t.hasLFSServerURL(ctx); hasURL || err != nil {
		return object.ID{}, err
	}
	return t.findFilteredPointer(ctx, pointers)
}

// expectsLargeObjects reports whether the repository has a Git LFS object, replaces a deleted one that had any, or is the server
// of the actor's git-lfs. Otherwise the objects may be on a server that only the client's configuration names.
func (t *transaction) expectsLargeObjects(ctx context.Context, push repolog.LFSPush) (bool, error) {
	if t.basis.state.LargeObjects.Len() > 0 {
		return true, nil
	}
	// The basis may be too old to accept the push. runCheck repeats a rejection on a fresh basis.
	state, err := t.repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil || state.LargeObjects.Len() > 0 {
		return err == nil, err
	}
	for _, retained := range state.Retained {
		if state.Refs.Len() == 0 && strings.HasPrefix(retained.Pack.Key, keys.LFSRoot) {
			return true, nil
		}
	}
	return t.repo.Log.IsLFSClient(ctx, state, push)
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
