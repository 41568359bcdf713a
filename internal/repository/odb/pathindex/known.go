package pathindex

import (
	"context"
	"encoding/binary"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// KnownChanges holds the changed paths of commits, as stored indexes list them. They depend only
// on the commit, so Build copies them instead of comparing trees. The zero value is empty.
type KnownChanges struct {
	keys []pathKey
	// changes holds for each path twice its index in keys, plus 1 if it equals the second parent's.
	changes map[object.ID][]uint32
}

// AddPack adds the index of listed, if it has one. entries holds those of that pack, in offset order.
func (k *KnownChanges) AddPack(ctx context.Context, blocks *blockcache.Reader, listed *repostate.Pack, entries []pack.Entry) error {
	if !storedpack.HasPathIndex(listed.Summary) {
		return nil
	}
	stored, err := packreader.OpenStoredPack(blocks, listed)
	if err != nil {
		return err
	}
	section := make([]byte, stored.Graph.PathIndexBytes)
	if _, err := io.ReadFull(blockcache.NewSectionReader(ctx, stored.GetPathIndexSpan()), section); err != nil {
		return err
	}
	if !k.addSection(section, entries) {
		return stored.NewDamageError("malformed changed-path index")
	}
	return nil
}

func (k *KnownChanges) addSection(section []byte, entries []pack.Entry) (isValid bool) {
	if len(section) < 2*offsetSize {
		return false
	}
	runsStart, runsEnd := offsetSize*(int64(binary.BigEndian.Uint32(section))+2), int64(binary.BigEndian.Uint32(section[offsetSize:]))
	if runsStart > runsEnd || runsEnd > int64(len(section)) {
		return false
	}
	changes := map[uint32][]uint32{}
	for buckets := section[runsEnd:]; len(buckets) > 0; {
		key, encoded, rest, isPath := cutPath(buckets)
		postings, hasPostings := decodePostings(encoded)
		if !isPath || !hasPostings {
			return false
		}
		for _, value := range postings {
			changes[value/2] = append(changes[value/2], 2*uint32(len(k.keys))+value%2)
		}
		k.keys, buckets = append(k.keys, key), rest
	}
	if k.changes == nil {
		k.changes = make(map[object.ID][]uint32, len(changes))
	}
	runs, isValid := decodeRuns(section[runsStart:runsEnd])
	for _, run := range runs {
		if int(run.end) > len(entries) {
			return false
		}
		for position := run.first; position < run.end; position++ {
			k.changes[entries[position].ID] = changes[position]
		}
	}
	return isValid
}

func (k *KnownChanges) listChanges(commit object.ID) (paths []changedPath, isKnown bool) {
	changes, isKnown := k.changes[commit]
	for _, change := range changes {
		paths = append(paths, changedPath{key: k.keys[change/2], equalsSecondParent: change%2 == 1})
	}
	return paths, isKnown
}
