package simulation

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

// packContent is the objects in a pack, and those together with all that they reach.
type packContent struct {
	objects, closure objectSet
	// objectsByOffset has the object of each entry, or of the entry that a pointer locates.
	objectsByOffset map[int64]*gitObject
	// attachmentKeys has the stored pack into which each pointer leads.
	attachmentKeys []string
}

type packEntry struct {
	pack.EntryHeader
	offset  int64
	payload []byte
}

// parsePack reads the git pack at the start of data, without the server's indexer
// or trailer. Its deltas may be based on its own objects and on thinBases. followPointer is nil unless the pack may have pointers.
func (t *objectTable) parsePack(data []byte, thinBases objectSet, followPointer func(packEntry) (string, *gitObject)) (content packContent, err error) {
	entries, err := scanEntries(data)
	if err != nil {
		return content, err
	}
	resolvedByOffset := map[int64]*gitObject{}
	content.objectsByOffset = resolvedByOffset
	for len(entries) > 0 {
		var unresolved []packEntry
		for _, entry := range entries {
			base := resolvedByOffset[entry.offset-entry.BaseDistance]
			if known := t.findObject(entry.BaseID); known != nil && (thinBases.contains(known) || content.objects.contains(known)) {
				base = known
			}
			if entry.IsDelta() && base == nil {
				unresolved = append(unresolved, entry)
				continue
			}
			resolved, err := t.resolveEntry(entry, base)
			if errors.Is(err, errUnknownReference) {
				unresolved = append(unresolved, entry)
				continue
			}
			if err != nil && followPointer != nil {
				if key, blob := followPointer(entry); blob != nil {
					resolved, content.attachmentKeys, err = blob, append(content.attachmentKeys, key), nil
				}
			}
			if err != nil {
				return content, fmt.Errorf("entry at offset %d: %w", entry.offset, err)
			}
			resolvedByOffset[entry.offset] = resolved
			content.objects, content.closure = content.objects.add(resolved), content.closure.unite(resolved.closure)
		}
		if len(unresolved) == len(entries) {
			return content, fmt.Errorf("%d entries lack their delta base or a referenced object, or form a cycle", len(unresolved))
		}
		entries = unresolved
	}
	return content, nil
}

func scanEntries(data []byte) ([]packEntry, error) {
	objectCount, err := pack.ParseHeader(data)
	if err != nil {
		return nil, err
	}
	entries, offset := make([]packEntry, objectCount), pack.HeaderSize
	for index := range entries {
		header, headerLength, err := pack.ParseEntryHeader(object.SHA1, data[offset:])
		if err != nil {
			return nil, err
		}
		payload, streamLength, err := pack.Inflate(nil, data[offset+headerLength:], header.Size)
		if err != nil {
			return nil, err
		}
		entries[index] = packEntry{header, int64(offset), payload}
		offset += headerLength + streamLength
	}
	if checksum := sha1.Sum(data[:offset]); !bytes.HasPrefix(data[offset:], checksum[:]) {
		return nil, errors.New("pack checksum mismatch")
	}
	return entries, nil
}

func (t *objectTable) resolveEntry(entry packEntry, base *gitObject) (resolved *gitObject, err error) {
	objectType, content := entry.Type, entry.payload
	if entry.IsDelta() {
		objectType = base.objectType
		if content, err = pack.ApplyDelta(nil, base.content, entry.payload); err != nil {
			return nil, err
		}
	}
	if resolved = t.findObject(object.SHA1.HashObject(objectType, content)); resolved != nil {
		return resolved, nil
	}
	if t.acceptsServerObjects {
		return t.addServerObject(objectType, content)
	}
	return nil, errUnknownObject
}

var (
	errUnknownObject    = errors.New("no client has built this object")
	errUnknownReference = errors.New("the object refers to an unknown one")
)

// addServerObject accepts no blob, because any two changes of one file conflict.
func (t *objectTable) addServerObject(objectType object.Type, content []byte) (*gitObject, error) {
	var referencedIDs []object.ID
	var err error
	switch objectType {
	case object.TypeCommit:
		var commit object.Commit
		commit, err = object.ParseCommit(object.SHA1, content)
		referencedIDs = append([]object.ID{commit.Tree}, commit.Parents...)
	case object.TypeTree:
		var entries []object.TreeEntry
		entries, err = object.ParseTree(object.SHA1, content)
		for _, entry := range entries {
			referencedIDs = append(referencedIDs, entry.ID)
		}
	case object.TypeTag:
		var tag object.Tag
		tag, err = object.ParseTag(object.SHA1, content)
		referencedIDs = []object.ID{tag.Target}
	default:
		err = errUnknownObject
	}
	if err != nil {
		return nil, err
	}
	references := make([]*gitObject, len(referencedIDs))
	for index, id := range referencedIDs {
		if references[index] = t.findObject(id); references[index] == nil {
			return nil, errUnknownReference
		}
	}
	return t.addObject(objectType, content, references...), nil
}

// buildPack encodes objects in a random order, most as deltas against a random
// earlier entry or thin base. The same two objects so get deltas in both directions.
func buildPack(random *rand.Rand, objects, thinBases []*gitObject) (data []byte, usedBases objectSet) {
	objects, bases := shuffleObjects(random, objects), shuffleObjects(random, thinBases)
	var builder packtest.Builder
	offsets := map[*gitObject]int64{}
	for _, added := range objects {
		baseIndex := slices.IndexFunc(bases, func(base *gitObject) bool { return base.objectType == added.objectType })
		if baseIndex < 0 || random.IntN(4) == 0 {
			offsets[added] = builder.AddObject(added.objectType, added.content)
		} else if base := bases[baseIndex]; offsets[base] > 0 {
			offsets[added] = builder.AddOffsetDelta(offsets[base], packtest.CreateDelta(base.content, added.content))
		} else {
			offsets[added] = builder.AddRefDelta(base.id, packtest.CreateDelta(base.content, added.content))
			usedBases = usedBases.unite(base.closure)
		}
		bases = slices.Insert(bases, 0, added)
	}
	return builder.BuildPack(), usedBases
}

// shuffleObjects sorts first, because the order of an objectTable depends on the scheduler.
func shuffleObjects(random *rand.Rand, objects []*gitObject) []*gitObject {
	shuffled := slices.SortedFunc(slices.Values(objects), func(left, right *gitObject) int { return left.id.Compare(right.id) })
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}
