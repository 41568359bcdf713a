package ingest

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository"
)

const (
	// maxContentCacheSize bounds the inflated delta bases of a pathSearch.
	maxContentCacheSize = 16 << 20
	// memoryPerVisitedPath covers an element of pathSearch.isVisited, without its path.
	memoryPerVisitedPath = 96
)

// objectAtPath is the index of an entry, and a path at which a commit has its object.
type objectAtPath struct {
	entryIndex int
	path       string
}

// pathSearch walks the received trees, which are the only ones that can name a new blob.
type pathSearch struct {
	received     *spooledPack
	memory       *proposalMemory
	entryIndexes map[object.ID]int
	// newBlobs is keyed by entry index.
	newBlobs  map[int]*repository.NewObject
	isVisited map[objectAtPath]bool
	// lastTrees holds the tree that was last walked at each path. The next one needs only its other entries.
	lastTrees map[string][]byte
	// contentCache is keyed by offset, and has cachedSize bytes.
	contentCache map[int64][]byte
	cachedSize   int
}

// addBlobPaths sets the Paths of newObjects from every commit of received, also one that no ref reaches.
func addBlobPaths(ctx context.Context, received *spooledPack, newObjects []repository.NewObject, memory *proposalMemory) error {
	s := &pathSearch{
		received: received, memory: memory, entryIndexes: make(map[object.ID]int, len(received.Entries)), newBlobs: map[int]*repository.NewObject{},
		isVisited: map[objectAtPath]bool{}, lastTrees: map[string][]byte{}, contentCache: map[int64][]byte{},
	}
	for index := range newObjects {
		if added := &newObjects[index]; received.Entries[added.EntryIndex].Type == object.TypeBlob {
			s.newBlobs[added.EntryIndex] = added
		}
	}
	if len(s.newBlobs) == 0 {
		return nil
	}
	for index, entry := range received.Entries {
		if entry.Type == object.TypeTree || s.newBlobs[index] != nil {
			s.entryIndexes[entry.ID] = index
		}
	}
	for _, entry := range received.Entries {
		if entry.Type != object.TypeCommit {
			continue
		}
		content, err := s.readContent(entry)
		if err != nil {
			return err
		}
		commit, err := object.ParseCommit(received.format, content)
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = s.visitObject(ctx, commit.Tree, "", nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitObject takes the entry name of the directory prefix, which is empty or ends with "/". The root has neither.
func (s *pathSearch) visitObject(ctx context.Context, id object.ID, prefix string, name []byte) error {
	entryIndex, isReceived := s.entryIndexes[id]
	if !isReceived {
		return nil
	}
	visited := objectAtPath{entryIndex, prefix + string(name)}
	if s.isVisited[visited] {
		return nil
	}
	s.isVisited[visited] = true
	if err := cmp.Or(ctx.Err(), s.memory.chargeBytes(ctx, memoryPerVisitedPath+memoryPerPathByte*len(visited.path))); err != nil {
		return err
	}
	if blob := s.newBlobs[entryIndex]; blob != nil {
		blob.Paths = append(blob.Paths, visited.path)
		return nil
	}
	content, err := s.readContent(s.received.Entries[entryIndex])
	if prefix = visited.path; prefix != "" {
		prefix += "/"
	}
	previous := s.lastTrees[prefix]
	if err = cmp.Or(err, s.memory.chargeBytes(ctx, len(content)-len(previous))); err != nil {
		return err
	}
	s.lastTrees[prefix] = content
	return object.VisitChangedEntries(s.received.format, content, previous, func(entry object.TreeEntry, _ bool) error {
		if entry.Mode.GetType() == object.TypeCommit {
			return nil
		}
		return s.visitObject(ctx, entry.ID, prefix, entry.Name)
	})
}

// readContent applies the deltas of entry from its nearest cached base. Consecutive commits share most of their chains.
func (s *pathSearch) readContent(entry pack.Entry) (content []byte, _ error) {
	var chain []pack.Entry
	for {
		var isCached bool
		if content, isCached = s.contentCache[entry.Offset]; isCached {
			break
		}
		if chain = append(chain, entry); entry.BaseOffset == 0 {
			break
		}
		baseIndex, _ := pack.FindEntry(s.received.Entries, entry.BaseOffset)
		entry = s.received.Entries[baseIndex]
	}
	for _, link := range slices.Backward(chain) {
		payload, err := s.received.inflateEntry(&link)
		if err == nil && link.BaseOffset != 0 {
			payload, err = pack.ApplyDelta(nil, content, payload)
		}
		if err != nil {
			return nil, err
		}
		if s.cachedSize += len(payload); s.cachedSize > maxContentCacheSize {
			clear(s.contentCache)
			s.cachedSize = len(payload)
		}
		content, s.contentCache[link.Offset] = payload, payload
	}
	return content, nil
}
