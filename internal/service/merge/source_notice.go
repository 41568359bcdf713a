package merge

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// No precondition of a push covers the log of another repository. So an attempt stores a notice in the repository of each such source, and then
// reads its ref. A write that withdraws a source commits, and then lists the notices. At least one of them sees the other: the attempt refuses
// the source, or the write makes the target's log reject the attempt before it answers. See journal/bugs/merge-lands-withdrawn-source.md.

// fenceTimeout bounds the delay that a fault of another repository adds to a write which has been committed.
const fenceTimeout = 10 * time.Second

// hashRefName returns the first field of a notice's name. The others are the source's commit and a nonce, and its content is the target's name.
func hashRefName(refName string) string {
	hash := sha256.Sum256([]byte(refName))
	return fmt.Sprintf("%x", hash[:8])
}

func newNonce() string {
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // It never returns an error.
	return fmt.Sprintf("%x", nonce)
}

// readSourcesAfterNotices reads the sources of requests after it has stored their notices under the current name of each repository.
// It returns the keys of the notices, also after an error. The target's state must precede it.
func (t *target) readSourcesAfterNotices(
	ctx context.Context, history *refHistory, requests []*repostate.MergeRequest,
) (sources *sourceRefs, noticeKeys []string, _ error) {
	currentNames := map[sourceOrigin]reponame.Name{}
	for isRenamed := true; isRenamed; {
		storedKeys, err := t.storeNotices(ctx, requests, currentNames)
		if noticeKeys = append(noticeKeys, storedKeys...); err != nil {
			return nil, noticeKeys, err
		}
		if sources, err = readSourceRefs(ctx, history, requests); err != nil {
			return nil, noticeKeys, err
		}
		isRenamed = false
		for origin, repo := range sources.repositories {
			if repo.Name != cmp.Or(currentNames[origin], origin.name) {
				currentNames[origin], isRenamed = repo.Name, true
			}
		}
	}
	return sources, noticeKeys, nil
}

// storeNotices announces one attempt to merge requests, and returns the keys. currentNames maps the names of renamed repositories.
func (t *target) storeNotices(
	ctx context.Context, requests []*repostate.MergeRequest, currentNames map[sourceOrigin]reponame.Name,
) (noticeKeys []string, _ error) {
	nonce := newNonce()
	for _, request := range requests {
		for _, source := range request.Sources {
			if origin, refName := t.locateSource(source); origin.name != t.repo.Name {
				name := cmp.Or(currentNames[origin], origin.name)
				noticeKeys = append(noticeKeys, keys.GetDerivedKey(name, keys.MergeSourceNotice, fmt.Sprintf("%s-%s-%s", hashRefName(refName), source.Commit, nonce)))
			}
		}
	}
	slices.Sort(noticeKeys)
	noticeKeys = slices.Compact(noticeKeys)
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, key := range noticeKeys {
		group.Go(panicguard.Wrap(func() error { return t.store.Put(ctx, key, objstore.NewBody([]byte(t.repo.Name))) }))
	}
	return noticeKeys, group.Wait()
}

// deleteNotices keeps the notices of an attempt that ended with attemptErr if its upload may still be decided. Collection deletes what it leaves.
func (t *target) deleteNotices(ctx context.Context, noticeKeys []string, attemptErr error) {
	if len(noticeKeys) > 0 && !errors.Is(attemptErr, repolog.ErrOutcomeUnknown) {
		deleteKeys(ctx, t.store, noticeKeys...)
	}
}

// FenceWithdrawnSources follows a committed write to repo, whose result is state. It makes the logs of other repositories reject the running
// attempts to merge a commit that updates has removed from its ref. Without updates, the write has deleted the repository of state, or frozen it for a rename.
func (s *Service) FenceWithdrawnSources(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate) error {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	source := &sourceRepository{Repository: repo, state: state}
	withdrawnKeys, err := s.listWithdrawnNotices(ctx, repo.Name, source, updates)
	if state.RenamedFrom != "" { // An attempt that began during the rename has its notice there.
		formerKeys, formerErr := s.listWithdrawnNotices(ctx, state.RenamedFrom, source, updates)
		withdrawnKeys, err = append(withdrawnKeys, formerKeys...), errors.Join(err, formerErr)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, key := range withdrawnKeys {
		group.Go(panicguard.Wrap(func() error { return s.fenceAttempt(ctx, key) }))
	}
	return errors.Join(err, group.Wait())
}

// listWithdrawnNotices returns one notice under name of each attempt that has a withdrawn source.
func (s *Service) listWithdrawnNotices(
	ctx context.Context, name reponame.Name, repo *sourceRepository, updates []repostate.RefUpdate,
) (withdrawnKeys []string, _ error) {
	prefix, isListedByNonce := keys.GetDerivedKey(name, keys.MergeSourceNotice, ""), map[string]bool{}
	var updatesByHash map[string]*repostate.RefUpdate
	for info, err := range objstore.ListAll(ctx, s.store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return withdrawnKeys, err
		}
		if updatesByHash == nil {
			updatesByHash = map[string]*repostate.RefUpdate{}
			for index := range updates {
				updatesByHash[hashRefName(updates[index].Name)] = &updates[index]
			}
		}
		fields := strings.Split(strings.TrimPrefix(info.Key, prefix), "-")
		if len(fields) != 3 || isListedByNonce[fields[2]] {
			continue
		}
		isKept := len(updates) > 0
		if update := updatesByHash[fields[0]]; update != nil {
			id, _ := repo.state.Format.ParseID(fields[1])
			isKept, _ = repo.keepsCommit(ctx, update, id) // After an error, the next attempt compares the commits.
		}
		if !isKept {
			withdrawnKeys, isListedByNonce[fields[2]] = append(withdrawnKeys, info.Key), true
		}
	}
	return withdrawnKeys, nil
}

// fenceAttempt supersedes every batch of merges that was built before in the repository that the notice at key names.
func (s *Service) fenceAttempt(ctx context.Context, key string) error {
	content, err := s.store.Get(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	name, err := reponame.Parse(string(content))
	if err != nil {
		return err
	}
	repo := s.openRepository(name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	if state.Exists() { // A deletion or a new repository rejects this operation, but also the attempt.
		operation := repostate.Operation{ValidatedAt: state.Slot, SupersedeMerges: &repostate.SupersedeMerges{}}
		if _, err := repo.Committer.StartWrite(ctx, commit.NewRequest(&operation)).CommitOperation(ctx, operation); err != nil {
			return err
		}
	}
	return s.store.Delete(ctx, key)
}
