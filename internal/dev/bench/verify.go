package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// maxVerifiedObjects bounds the agents' objects that verify fetches after a run.
const maxVerifiedObjects = 50_000

// maxRefetchedObjects is the size of a local repository above which verify fetches only the objects that it lacks.
const maxRefetchedObjects = 500_000

// packSample is a received pack that is verified after the run, so that it takes no CPU from it.
type packSample struct {
	kind cloneKind
	// A sample with haves is thin.
	wants, haves []object.ID
	result       gitclient.FetchResult
	// pack is an unlinked file. Large buffers would stall the other clones: see journal/load-generator.md.
	pack *os.File
	// alternateDirectory, unless empty, holds the objects that haves reach.
	alternateDirectory string
	// dependents are thin samples whose haves are reachable from wants.
	dependents []packSample
}

// runFetch calls fetch. If isSample is set, it completes sample with the pack that fetch writes to its argument, and keeps it.
func (f *fixture) runFetch(sample packSample, isSample bool, fetch func(io.Writer) (gitclient.CloneResult, error)) error {
	if !isSample {
		_, err := fetch(nil)
		return err
	}
	file, err := os.CreateTemp("", "packlog-sample-")
	if err != nil {
		return err
	}
	if err := os.Remove(file.Name()); err != nil {
		return errors.Join(err, file.Close())
	}
	result, err := fetch(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	f.sampleMutex.Lock()
	defer f.sampleMutex.Unlock()
	sample.wants, sample.result, sample.pack = result.Wants, result.FetchResult, file
	if sample.kind == pushFetch {
		f.pushSamples = append(f.pushSamples, sample)
	} else {
		f.samples = append(f.samples, sample)
	}
	return nil
}

// verify checks a finished run and adds what is wrong to it: every acknowledged push
// must be listed, and stock git must accept the sampled packs and the agents' branches.
func (f *fixture) verify(ctx context.Context, run *report.Run) {
	verifyFixtures(ctx, run, f)
}

// verifyFixtures is verify for several repositories, in parallel.
func verifyFixtures(ctx context.Context, run *report.Run, fixtures ...*fixture) {
	const workerCount = 8
	results := &recorder{run: run}
	results.recordFailure(runWorkers(ctx, workerCount, len(fixtures), func(index int) error {
		if err := fixtures[index].sampleAgentBranches(ctx); err != nil {
			results.recordFailure(fmt.Errorf("after the run: %w", err))
		}
		fixtures[index].verifySamples(ctx, results)
		return nil
	}))
}

func (f *fixture) verifySamples(ctx context.Context, results *recorder) {
	errs := make([]error, len(f.samples))
	runConcurrently(len(errs), func(index int) { errs[index] = f.samples[index].verify(ctx) })
	for index, sample := range f.samples {
		if err := errors.Join(errs[index], sample.pack.Close()); err != nil {
			results.recordFailure(fmt.Errorf("verify %s: %w", sample.kind.operation, err))
		}
	}
	for _, sample := range f.pushSamples {
		results.recordFailure(sample.pack.Close())
	}
	f.samples, f.pushSamples = nil, nil
}

// sampleAgentBranches checks the refs, and fetches agents' branches with up to maxVerifiedObjects objects.
func (f *fixture) sampleAgentBranches(ctx context.Context) error {
	refs, err := f.listRefs(ctx, f.client)
	if err != nil {
		return err
	}
	wants, objectCount := f.listSampledPushes(), 0
	for _, ref := range refs {
		if agent := f.agents[ref.Name]; agent != nil && objectCount < maxVerifiedObjects {
			wants = append(wants, ref.ID)
			objectCount += agent.next.Counts.Full
		}
	}
	return f.sampleFetch(ctx, wants)
}

func (f *fixture) listSampledPushes() (commits []object.ID) {
	for _, sample := range f.pushSamples {
		commits = append(commits, sample.wants...)
	}
	return commits
}

// sampleFetch fetches wants with their history, and keeps the pack for verify.
func (f *fixture) sampleFetch(ctx context.Context, wants []object.ID) error {
	if len(wants) == 0 {
		return nil
	}
	sample := packSample{kind: cloneKind{operation: "fetch"}, dependents: f.pushSamples}
	if source := f.repository.Source; source.ObjectDirectory != "" && f.repository.Counts.Full > maxRefetchedObjects && !slices.Contains(wants, source.Head) {
		sample.haves, sample.alternateDirectory = []object.ID{source.Head}, source.ObjectDirectory
	}
	return f.runFetch(sample, true, func(output io.Writer) (gitclient.CloneResult, error) {
		result, err := f.client.Fetch(ctx, f.name, gitclient.FetchRequest{Wants: wants, Haves: sample.haves, FetchOptions: gitclient.FetchOptions{Output: output}})
		return gitclient.CloneResult{Wants: wants, FetchResult: result}, err
	})
}

// verify has stock git hash every object, and checks that the pack holds exactly the objects that were requested.
func (s packSample) verify(ctx context.Context) error {
	return stockgit.RunInTemporaryRepository(ctx, func(git stockgit.Directory) error { return s.verifyInRepository(ctx, git) })
}

func (s packSample) verifyInRepository(ctx context.Context, git stockgit.Directory) error {
	if err := os.WriteFile(filepath.Join(string(git), "shallow"), formatIDs(s.result.Shallow), 0o600); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(string(git), "objects", "info", "alternates"), []byte(s.alternateDirectory), 0o600); err != nil {
		return err
	}
	if err := git.AddPackFrom(ctx, io.NewSectionReader(s.pack, 0, s.result.PackSize)); err != nil {
		return err
	}
	for _, dependent := range s.dependents {
		if err := dependent.verifyThinPack(ctx, git); err != nil {
			return fmt.Errorf("%s: %w", dependent.kind.operation, err)
		}
	}
	var arguments []string
	if s.kind.filter != "" {
		arguments = []string{"--filter=" + s.kind.filter, "--missing=allow-any"}
	}
	reachableCount, err := git.CountObjects(ctx, s.formatRevisions(), arguments...)
	if err != nil || s.kind.depth == 0 {
		return cmp.Or(err, checkObjectCount(s.result.ObjectCount, reachableCount))
	}
	// include-tag may add tags to a depth-1 clone.
	types, err := git.Run(ctx, "cat-file", "--batch-all-objects", "--unordered", "--batch-check=%(objecttype)")
	return cmp.Or(err, checkObjectCount(s.result.ObjectCount, reachableCount+strings.Count(types, "tag")))
}

// verifyThinPack checks that the pack holds every object that wants reach and haves do not. git must have all of them.
func (s packSample) verifyThinPack(ctx context.Context, git stockgit.Directory) error {
	expectedIDs, err := git.RunWithInput(ctx, s.formatRevisions(), "rev-list", "--objects", "--no-object-names", "--stdin")
	if err != nil {
		return err
	}
	listing, err := git.ListPack(ctx, io.NewSectionReader(s.pack, 0, s.result.PackSize))
	if err != nil {
		return err
	}
	for id := range strings.FieldsSeq(string(expectedIDs)) {
		if !strings.Contains(listing, id) {
			return fmt.Errorf("pack lacks object %s", id)
		}
	}
	return nil
}

func (s packSample) formatRevisions() []byte {
	lines := formatIDs(s.wants)
	for _, id := range s.haves {
		lines = fmt.Appendf(lines, "^%s\n", id)
	}
	return lines
}

func formatIDs(ids []object.ID) []byte {
	var lines []byte
	for _, id := range ids {
		lines = fmt.Appendln(lines, id)
	}
	return lines
}
