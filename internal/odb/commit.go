package odb

import (
	"cmp"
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

// ReadCommits is ReadCommit for a batch, in the round trips of one commit. Each
// result starts with the commit. Up to ancestorCount of its first-parent ancestors
// follow, as far as the same commit graph has them: those need no lookup.
func (s *Snapshot) ReadCommits(ctx context.Context, ids []object.ID, ancestorCount int) ([][]Commit, error) {
	return retryWithResult(ctx, s, func(v *view) ([][]Commit, error) {
		locations, err := v.requireAll(ctx, ids)
		if err != nil {
			return nil, err
		}
		chains, order := make([][]Commit, len(ids)), rankLocations(locations)
		return chains, v.reader.RunBatch(ctx, len(ids), func(access *blockcache.Access, item int) (err error) {
			chains[order[item].getIndex()], err = v.readCommitChain(access, nil, order[item].getRank(), ancestorCount)
			return err
		})
	})
}

// readCommitChain appends a commit and up to ancestorCount first-parent ancestors to the empty chain. It
// tries all of them before it returns ErrDeferred, so that their rows load in one round.
func (v *view) readCommitChain(access *blockcache.Access, chain []Commit, at location, ancestorCount int) (_ []Commit, resultErr error) {
	stored, position, err := v.openLocation(at)
	if err != nil {
		return nil, err
	}
	var record storedpack.Commit
	for {
		isFound, err := stored.ReadCommit(access, position, &record)
		if err == nil && !isFound && len(chain) == 0 {
			commit, err := v.parseCommit(access, at)
			return append(chain, commit), err
		}
		if !isFound {
			return chain, cmp.Or(err, resultErr)
		}
		commit, err := resolveCommit(access, stored, &record)
		chain, resultErr = append(chain, commit), cmp.Or(resultErr, err)
		if len(chain) > ancestorCount || len(record.Parents) == 0 || record.Parents[0] >= stored.ObjectCount {
			return chain, resultErr
		}
		position = record.Parents[0]
	}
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
	chain, err := v.readCommitChain(access, make([]Commit, 0, 1), at, 0)
	if err != nil {
		return Commit{}, err
	}
	return chain[0], nil
}

func resolveCommit(access *blockcache.Access, stored *storedpack.Pack, record *storedpack.Commit) (commit Commit, resultErr error) {
	commit = Commit{Time: record.Time, Generation: record.Generation}
	commit.Tree, resultErr = stored.ReadReference(access, record.Tree)
	for _, reference := range record.Parents {
		parent, err := stored.ReadReference(access, reference)
		commit.Parents, resultErr = append(commit.Parents, parent), cmp.Or(resultErr, err)
	}
	return commit, resultErr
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
