package merge

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// describeCommit returns the signatures and the message of the commit that merges source.
func describeCommit(request *repostate.MergeRequest, refName string, source repostate.MergeSource) (object.Commit, error) {
	verb := "Merge"
	if request.Method == repostate.BySquash {
		verb = "Squash"
	}
	signature := commitbuilder.NewActorSignature(request.Actor, request.CreatedAt.ToTime().UTC())
	message := cmp.Or(source.Message, request.Message, fmt.Sprintf("%s %s into %s", verb, source.Label, strings.TrimPrefix(refName, "refs/heads/")))
	commit, err := commitbuilder.NewCommitHeaders(commitbuilder.Request{Author: signature, Committer: signature, Message: message})
	if source.Author != "" {
		commit.Author = []byte(source.Author)
	}
	return commit, err
}

// readSquashAuthor returns the author of source with the time of committer, or committer if that author is not valid in a new commit.
func readSquashAuthor(ctx context.Context, objects *odb.View, source object.ID, committer []byte) ([]byte, error) {
	encoded := committer
	err := objects.VisitObjects(ctx, []object.ID{source}, object.TypeCommit, func(_ int, content []byte) error {
		commit, err := object.ParseCommit(objects.GetFormat(), content)
		browse.ConvertCommitToUTF8(&commit)
		name, email, _ := object.ParseSignature(commit.Author)
		_, _, committedAt := object.ParseSignature(committer)
		author := object.Signature{Name: string(name), Email: string(email), Time: committedAt}
		if signature, err := object.EncodeSignature(author); err == nil && author.Email != "" && utf8.Valid(signature) {
			encoded = signature
		}
		return err
	})
	return encoded, err
}

// resolveSources also copies the history of the sources in other repositories into the target's, once per repository. write is that of request.
func resolveSources(ctx context.Context, target *target, write *commit.Write, request Request) ([]repostate.MergeSource, error) {
	resolved := make([]repostate.MergeSource, len(request.Sources))
	sourcesByName := map[reponame.Name][]*repostate.MergeSource{}
	for index, source := range request.Sources {
		resolved[index].Label, resolved[index].Message, resolved[index].Author = source.Revision, source.Message, source.Author
		sourcesByName[source.Repository.Name] = append(sourcesByName[source.Repository.Name], &resolved[index])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index, source := range request.Sources {
		if members := sourcesByName[source.Repository.Name]; members[0] == &resolved[index] {
			group.Go(panicguard.Wrap(func() error {
				if source.Repository.Name != target.repo.Name {
					return resolveForkRevisions(ctx, target, request, source.Repository, members)
				}
				local := &sourceRepository{Repository: target.repo, state: target.state, pinsSources: request.Method == repostate.ByRevert}
				return target.classifyMissingObject(ctx, target.repo, target.state, members, resolveRevisions(ctx, target, write, local, members))
			}))
		}
	}
	return resolved, group.Wait()
}

// resolveRevisions completes sources, whose labels are revisions of repo. write is that of the request in repo.
func resolveRevisions(ctx context.Context, target *target, write *commit.Write, repo *sourceRepository, sources []*repostate.MergeSource) error {
	if err := resolveCommits(ctx, repo.Repository, repo.state, sources); err != nil {
		return err
	}
	verdict, err := repo.checkRewrites(ctx, write, sources)
	for index := 0; repo.pinsSources && index < len(sources); index++ {
		sources[index].Ref = ""
	}
	return cmp.Or(err, repoadmin.CheckVerdict(target.repo.Name, verdict))
}

func resolveForkRevisions(ctx context.Context, target *target, request Request, repo *repository.Repository, sources []*repostate.MergeSource) error {
	request.Precondition.ObservedSlot = nil // Each name numbers its own slots.
	precondition := repo.Committer.BindPrecondition(ctx, request.Precondition)
	state, err := repo.SyncExisting(ctx)
	if err != nil {
		return err
	}
	write := repo.Committer.StartWrite(ctx, commit.Request{ID: request.ID, Precondition: precondition.WithFreshState(state), CheckAccess: request.CheckAccess})
	fork := &sourceRepository{Repository: repo, state: state, pinsSources: request.Method == repostate.ByRevert}
	if err = resolveRevisions(ctx, target, write, fork, sources); err == nil {
		err = copySources(ctx, target, repo, state, sources)
	}
	return target.classifyMissingObject(ctx, repo, state, sources, err)
}

func copySources(ctx context.Context, target *target, repo *repository.Repository, state *repostate.State, sources []*repostate.MergeSource) error {
	tips := make([]object.ID, len(sources))
	for index, source := range sources {
		tips[index], source.Label = source.Commit, fmt.Sprintf("%s:%s", repo.Name, source.Label)
		source.ForkCreatedSlot = state.CreatedSlot
		if source.Ref != "" {
			source.Ref = fmt.Sprintf("%s:%s", repo.Name, source.Ref)
		}
	}
	return target.copyHistory(ctx, repo, state, tips)
}

func resolveCommits(ctx context.Context, repo *repository.Repository, state *repostate.State, sources []*repostate.MergeSource) error {
	objects := repo.OpenObjects(state)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, source := range sources {
		group.Go(panicguard.Wrap(func() (err error) {
			var memory admission.Reservation
			defer memory.Release()
			reader := browse.NewReader(repo.Log, state, objects)
			reader.ReserveMemory = func(byteCount int64) error {
				return memory.Reserve(admission.WithPriority(ctx, admission.Low), byteCount, admission.None)
			}
			if source.Commit, err = reader.ResolveCommitID(ctx, source.Label); err == nil {
				source.Ref, err = findSourceRef(ctx, repo, state, source.Label)
			}
			return err
		}))
	}
	return group.Wait()
}

// trimRevision returns the name in revision without its suffixes, which is "" for the default branch.
func trimRevision(revision string) (name string) {
	if name = revision[:strings.IndexAny(revision+"~", "~^")]; name == "HEAD" || name == "@" {
		return ""
	}
	return name
}

// listCandidateRefs returns the refs from which revision may start in state, in the order of their precedence.
func listCandidateRefs(state *repostate.State, revision string) []string {
	name := trimRevision(revision)
	if name == "" {
		return []string{state.Head}
	} else if _, err := state.Format.ParseID(name); err == nil {
		return nil
	}
	return browse.ListRefNames(name)
}

// findSourceRef returns the full name of the ref from which revision starts, or "".
func findSourceRef(ctx context.Context, repo *repository.Repository, state *repostate.State, revision string) (string, error) {
	for _, name := range listCandidateRefs(state, revision) {
		if ref, err := repo.Log.Refs.GetRef(ctx, state, name); err != nil || !ref.ID.IsZero() {
			return name, err
		}
	}
	return "", nil
}
