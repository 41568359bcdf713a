package merge

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

// describeCommit returns the signatures and the message of the commit that merges source.
func describeCommit(request *repostate.MergeRequest, refName string, source repostate.MergeSource) commitbuilder.Request {
	verb := "Merge"
	if request.IsSquash {
		verb = "Squash"
	}
	signature := object.Signature{Name: request.Actor, Time: request.CreatedAt.ToTime().UTC()}
	message := cmp.Or(request.Message, fmt.Sprintf("%s %s into %s", verb, source.Label, strings.TrimPrefix(refName, "refs/heads/")))
	return commitbuilder.Request{Author: signature, Committer: signature, Message: message}
}

// resolveSources also copies the objects of each source in another repository into the target's.
func resolveSources(ctx context.Context, target *target, request Request) ([]repostate.MergeSource, error) {
	resolved := make([]repostate.MergeSource, len(request.Sources))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index, source := range request.Sources {
		group.Go(func() (err error) {
			resolved[index], err = resolveSource(ctx, target, source)
			return err
		})
	}
	return resolved, group.Wait()
}

func resolveSource(ctx context.Context, target *target, source Source) (resolved repostate.MergeSource, err error) {
	state, isLocal := target.state, source.Repository.Name == target.repo.Name
	if !isLocal {
		if state, err = source.Repository.SyncExisting(ctx); err != nil {
			return resolved, err
		}
	}
	objects := source.Repository.OpenObjects(state)
	id, err := browse.NewReader(source.Repository.Log, state, objects).ResolveCommitID(ctx, source.Revision)
	if err != nil {
		return resolved, err
	}
	if isLocal {
		return repostate.MergeSource{Label: source.Revision, Commit: id}, nil
	}
	label := fmt.Sprintf("%s:%s", source.Repository.Name, source.Revision)
	return repostate.MergeSource{Label: label, Commit: id}, target.copyObjects(ctx, objects, id)
}
