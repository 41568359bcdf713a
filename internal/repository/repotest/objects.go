package repotest

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Objects builds a repository from raw objects, which no validation sees.
type Objects struct {
	builder packtest.Builder
	// Contents holds every object that was added.
	Contents map[object.ID][]byte
}

// AddObject returns the object's SHA-1 ID.
func (o *Objects) AddObject(objectType object.Type, content []byte) object.ID {
	if o.Contents == nil {
		o.Contents = map[object.ID][]byte{}
	}
	id := object.SHA1.HashObject(objectType, content)
	if _, isAdded := o.Contents[id]; !isAdded {
		o.Contents[id] = content
		o.builder.AddObject(objectType, content)
	}
	return id
}

// AddTree adds a tree with entries in the given order, duplicates included.
func (o *Objects) AddTree(entries ...object.TreeEntry) object.ID {
	var content []byte
	for index := range entries {
		content = append(content, object.EncodeTree(entries[index:index+1])...)
	}
	return o.AddObject(object.TypeTree, content)
}

// AddCommit adds a commit whose committer time is StartTime + timeOffset.
func (o *Objects) AddCommit(timeOffset int, tree object.ID, parents ...object.ID) object.ID {
	signature := fmt.Appendf(nil, "C <c@example.com> %d +0000", StartTime+timeOffset)
	commit := object.Commit{Tree: tree, Parents: parents, Author: signature, Committer: signature, Message: fmt.Appendln(nil, len(o.Contents))}
	return o.AddObject(object.TypeCommit, object.EncodeCommit(commit))
}

// OpenView stores the objects as one pack. With tips it repacks that into an optimized one.
func (o *Objects) OpenView(t testing.TB, tips ...object.ID) *odb.View {
	t.Helper()
	store := objstore.NewMemory()
	cache, err := odb.NewCache(store, odb.CacheOptions{})
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	openPack := func(key string, stored *repostate.Pack, body *io.SectionReader) *odb.View {
		stored.Key = key
		require.NoError(t, store.Put(t.Context(), key, body))
		return cache.OpenView(&repostate.State{Metadata: repostate.Metadata{Packs: []*repostate.Pack{stored}}}, nil)
	}
	indexed, err := pack.Index(t.Context(), bytes.NewReader(o.builder.BuildPack()), pack.IndexOptions{})
	require.NoError(t, err)
	defer indexed.Spool.Close()
	stored, err := trailer.Write(t.Context(), indexed.Spool, trailer.Input{Pack: indexed.Spool.NewReader(), Entries: indexed.Entries})
	require.NoError(t, err)
	view := openPack("upload", stored, indexed.Spool.NewReader())
	if len(tips) == 0 {
		return view
	}
	output, err := repack.OptimizePacks(t.Context(), view, []*repostate.Pack{stored}, repack.Options{Tips: tips})
	require.NoError(t, err)
	defer output.Close()
	return openPack("optimized", output.Pack, output.NewReader())
}
