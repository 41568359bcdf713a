package odb

import (
	"context"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

const idBytes = int(unsafe.Sizeof(object.ID{}))

// Commit is what a history walk needs of a commit.
type Commit struct {
	Tree object.ID
	// Parents is shared: callers must not modify it.
	Parents []object.ID
	// Time is the committer's time in Unix seconds.
	Time int64
	// Generation is 1 for a root commit and otherwise exceeds that of every
	// parent. It is 0 if it is unknown, which can happen to the ancestor of a
	// commit whose generation is known.
	Generation uint32
}

// ReadCommit returns a commit from the commit graph or, failing that, from its
// object. It returns ErrNotFound if id is absent, and another error if it is no commit.
func (s *Snapshot) ReadCommit(ctx context.Context, id object.ID) (commit Commit, err error) {
	err = s.runOne(ctx, func(v *view, access *blockcache.Access) error {
		commit, err = v.readCommitByID(access, id)
		return err
	})
	return commit, err
}

// ReadCommits is ReadCommit for a batch, in the round trips of one commit.
func (s *Snapshot) ReadCommits(ctx context.Context, ids []object.ID) ([]Commit, error) {
	return retryWithResult(ctx, s, func(v *view) ([]Commit, error) {
		commits := make([]Commit, len(ids))
		return commits, v.reader.RunBatch(ctx, len(ids), func(access *blockcache.Access, index int) (err error) {
			commits[index], err = v.readCommitByID(access, ids[index])
			return err
		})
	})
}

func (v *view) readCommitByID(access *blockcache.Access, id object.ID) (Commit, error) {
	var row storedpack.Row
	at, err := v.requireLocation(access, id, &row)
	if err != nil {
		return Commit{}, err
	}
	return v.readCommit(access, at)
}

func (v *view) readCommit(access *blockcache.Access, at location) (Commit, error) {
	stored, position, err := v.openLocation(at)
	if err != nil {
		return Commit{}, err
	}
	var record storedpack.Commit
	isFound, err := stored.ReadCommit(access, position, &record)
	switch {
	case err != nil:
		return Commit{}, err
	case isFound:
		return resolveCommit(access, stored, &record)
	}
	return v.parseCommit(access, at)
}

func resolveCommit(access *blockcache.Access, stored *storedpack.Pack, record *storedpack.Commit) (commit Commit, err error) {
	commit = Commit{Time: record.Time, Generation: record.Generation}
	if commit.Tree, err = stored.ReadReference(access, record.Tree); err != nil {
		return Commit{}, err
	}
	for _, reference := range record.Parents {
		parent, err := stored.ReadReference(access, reference)
		if err != nil {
			return Commit{}, err
		}
		commit.Parents = append(commit.Parents, parent)
	}
	return commit, nil
}

func (v *view) parseCommit(access *blockcache.Access, at location) (Commit, error) {
	key := v.newDerivedKey(at, derivedCommit)
	if commit, isFound := getDerived[Commit](v, key); isFound {
		return commit, nil
	}
	content, err := v.readTypedContent(access, at, object.TypeCommit)
	if err != nil {
		return Commit{}, err
	}
	parsed, err := object.ParseCommit(v.packs.format, content)
	if err != nil {
		return Commit{}, err
	}
	commit := Commit{Tree: parsed.Tree, Parents: parsed.Parents, Time: parsed.GetCommitTime()}
	v.setDerived(key, commit, (len(commit.Parents)+3)*idBytes)
	return commit, nil
}
