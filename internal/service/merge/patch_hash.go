package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
)

const (
	// maxHashedEntryCount bounds the tree entries that the hash of one patch reads. A larger patch equals no other.
	maxHashedEntryCount = 1_000_000
	maxConcurrentHashes = 64
)

var patchSeed = maphash.MakeSeed()

var errExcludedPath = errors.New("the patch changes a path that no source changes")

// treePair holds the trees before and after a commit.
type treePair struct{ oldTree, newTree object.ID }

// patchQuery selects a hash of the patch between two trees. Without hasContent, it covers only the paths and modes.
type patchQuery struct {
	treePair
	hasContent bool
}

// hashSharedPatches returns the hash, never 0, of each patch that both ours and theirs have. As for "git patch-id", line numbers
// do not count, but whitespace does. An empty patch equals no other. It reads the files only of patches with the same paths.
func (b *batch) hashSharedPatches(ctx context.Context, ours, theirs []treePair) (map[treePair]uint64, error) {
	for _, hasContent := range []bool{false, true} {
		if err := b.hashPatches(ctx, theirs, hasContent, true); err != nil {
			return nil, err
		}
		if err := b.hashPatches(ctx, ours, hasContent, false); err != nil {
			return nil, err
		}
		theirs = b.selectMatches(theirs, ours, hasContent)
		ours = b.selectMatches(ours, theirs, hasContent)
	}
	hashes := map[treePair]uint64{}
	for _, pair := range slices.Concat(ours, theirs) {
		hashes[pair] = b.patchHashes[patchQuery{pair, true}]
	}
	return hashes, nil
}

// selectMatches keeps the elements of pairs whose hash is that of an element of others.
func (b *batch) selectMatches(pairs, others []treePair, hasContent bool) []treePair {
	isListed := map[uint64]bool{}
	for _, other := range others {
		isListed[b.patchHashes[patchQuery{other, hasContent}]] = true
	}
	delete(isListed, 0)
	return slices.DeleteFunc(pairs, func(pair treePair) bool { return !isListed[b.patchHashes[patchQuery{pair, hasContent}]] })
}

// hashPatches adds pairs to b.patchHashes. The hash of an empty or too large patch is 0. With isSource, it adds their
// paths to b.sourcePaths. Otherwise it omits each pair that changes another path, without reading below that path.
func (b *batch) hashPatches(ctx context.Context, pairs []treePair, hasContent, isSource bool) error {
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair treePair) bool {
		_, isKnown := b.patchHashes[patchQuery{pair, hasContent}]
		return isKnown || !isSource && b.sourcePaths.excludesPair(pair)
	})
	hashes, samplePaths, errs := make([]uint64, len(pairs)), make([]string, len(pairs)), make([]error, len(pairs))
	hashPair := func(index int) {
		hasher := patchHasher{stage: &meteredStage{Stage: b.stage.Stage, memory: b.stage.memory}, hasContent: hasContent}
		hasher.admitPath = func(pathHash uint64) bool { return b.sourcePaths.admitPath(pairs[index], pathHash, isSource) }
		hashes[index], errs[index] = hasher.hashPatch(ctx, pairs[index])
		samplePaths[index] = hasher.samplePath
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentHashes)
	for index := range pairs {
		group.Go(panicguard.Wrap(func() error {
			hashPair(index)
			return nil
		}))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, pair := range pairs {
		if errors.Is(errs[index], errMemoryNotFree) { // The concurrent reads may have taken it.
			hashPair(index)
		}
		if errs[index] == nil {
			b.patchHashes[patchQuery{pair, hasContent}], b.samplePaths[pair] = hashes[index], samplePaths[index]
		} else if !errors.Is(errs[index], errExcludedPath) {
			return errs[index]
		}
	}
	return nil
}

// patchHasher computes one hash. It only reads the objects of its stage.
type patchHasher struct {
	stage      *meteredStage
	hasContent bool
	// admitPath receives each changed file and directory. If it returns false, the hash fails with errExcludedPath.
	admitPath  func(pathHash uint64) bool
	entryCount int
	// samplePath is that of one changed file, and directories holds the names that lead to the current tree.
	samplePath  string
	directories []string
	// sum adds the hashes of the changed files, so their order does not count.
	sum uint64
}

func (h *patchHasher) hashPatch(ctx context.Context, pair treePair) (uint64, error) {
	stagedBytes := int64(h.stage.GetByteCount()) // The batch's own stage is charged for them.
	h.stage.chargedBytes = stagedBytes
	err := h.addTrees(ctx, 0, pair)
	h.stage.memory.refundMemory(h.stage.chargedBytes - stagedBytes)
	if errors.Is(err, errTooLarge) {
		return 0, nil
	}
	return h.sum, err
}

// addTrees adds the files that differ below the directory whose path has pathHash. The zero ID stands for the empty tree.
func (h *patchHasher) addTrees(ctx context.Context, pathHash uint64, pair treePair) error {
	outerBytes := h.stage.treeBytes
	defer func() { h.stage.treeBytes = outerBytes }()
	admission.Yield(ctx)
	type entryKey struct {
		pathHash uint64
		isTree   bool
	}
	var entriesBySide [2][]object.TreeEntry
	for side, id := range []object.ID{pair.oldTree, pair.newTree} {
		if id.IsZero() {
			continue
		}
		entries, err := h.stage.ReadTree(ctx, id)
		if h.entryCount += len(entries); h.entryCount > maxHashedEntryCount {
			err = errTooLarge
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		entriesBySide[side] = entries
	}
	sidesByKey := map[entryKey][2]object.TreeEntry{}
	for side, entries := range trimEqualEntries(entriesBySide[0], entriesBySide[1]) {
		for _, entry := range entries {
			key := entryKey{maphash.Comparable(patchSeed, [2]uint64{pathHash, maphash.Bytes(patchSeed, entry.Name)}), entry.Mode.GetType() == object.TypeTree}
			sides := sidesByKey[key]
			sides[side] = entry
			sidesByKey[key] = sides
		}
	}
	for key, sides := range sidesByKey {
		var err error
		switch name := cmp.Or(string(sides[0].Name), string(sides[1].Name)); {
		case sides[0].ID == sides[1].ID && sides[0].Mode == sides[1].Mode:
		case !h.admitPath(key.pathHash):
			err = errExcludedPath
		case key.isTree:
			h.directories = append(h.directories, name)
			err = h.addTrees(ctx, key.pathHash, treePair{sides[0].ID, sides[1].ID})
			h.directories = h.directories[:len(h.directories)-1]
		default:
			if h.samplePath == "" {
				h.samplePath = strings.Join(append(h.directories, name), "/")
			}
			err = h.addFile(ctx, key.pathHash, sides[0], sides[1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// trimEqualEntries removes the common prefix and suffix of two trees.
func trimEqualEntries(left, right []object.TreeEntry) [2][]object.TreeEntry {
	isEqual := func(a, b *object.TreeEntry) bool {
		return a.ID == b.ID && a.Mode == b.Mode && bytes.Equal(a.Name, b.Name)
	}
	for len(left) > 0 && len(right) > 0 && isEqual(&left[0], &right[0]) {
		left, right = left[1:], right[1:]
	}
	for len(left) > 0 && len(right) > 0 && isEqual(&left[len(left)-1], &right[len(right)-1]) {
		left, right = left[:len(left)-1], right[:len(right)-1]
	}
	return [2][]object.TreeEntry{left, right}
}

func (h *patchHasher) addFile(ctx context.Context, pathHash uint64, oldEntry, newEntry object.TreeEntry) (err error) {
	var change struct {
		pathHash, contentHash uint64
		oldMode, newMode      object.Mode
	}
	if change.pathHash = pathHash; oldEntry.Mode != newEntry.Mode {
		change.oldMode, change.newMode = oldEntry.Mode, newEntry.Mode
	}
	if h.hasContent && oldEntry.ID != newEntry.ID {
		change.contentHash, err = h.hashEdits(ctx, oldEntry, newEntry)
	}
	h.sum += maphash.Comparable(patchSeed, change)
	return err
}

// hashEdits covers the hunks between two texts, and the IDs of any other content.
func (h *patchHasher) hashEdits(ctx context.Context, oldEntry, newEntry object.TreeEntry) (uint64, error) {
	idHash := maphash.Comparable(patchSeed, [2]object.ID{oldEntry.ID, newEntry.ID})
	var texts [2][]byte
	for side, entry := range []object.TreeEntry{oldEntry, newEntry} {
		if oldEntry.ID.IsZero() || newEntry.ID.IsZero() || entry.Mode.GetType() != object.TypeBlob {
			return idHash, nil
		}
		content, isWithinLimit, err := h.stage.ReadBlob(ctx, entry.ID, linediff.MaxTextSize)
		if err != nil || !isWithinLimit || !linediff.IsText(content) {
			return idHash, err
		}
		texts[side] = content
	}
	var hash maphash.Hash
	hash.SetSeed(patchSeed)
	for line := range bytes.Lines(linediff.AppendUnified(nil, texts[0], texts[1])) {
		if line[0] != '@' {
			_, _ = hash.Write(line) // It never returns an error.
		}
	}
	return hash.Sum64(), nil
}
