package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// maxVerifiedObjects bounds the agents' objects that verify fetches after a run.
const maxVerifiedObjects = 50_000

// packSample is a received pack that is verified after the run, so that it takes no CPU from it.
type packSample struct {
	kind   cloneKind
	wants  []object.ID
	result gitclient.FetchResult
	// pack is an unlinked file. Large buffers would stall the other clones: see journal/load-generator.md.
	pack *os.File
}

// addSample keeps the pack that fetch writes to its argument.
func (f *fixture) addSample(kind cloneKind, fetch func(io.Writer) (gitclient.CloneResult, error)) error {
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
	f.samples = append(f.samples, packSample{kind: kind, wants: result.Wants, result: result.FetchResult, pack: file})
	return nil
}

// verify checks a finished run and adds what is wrong to it: every acknowledged push
// must be listed, and stock git must accept the sampled packs and the agents' branches.
func (f *fixture) verify(ctx context.Context, run *report.Run) {
	if err := f.sampleAgentBranches(ctx); err != nil {
		run.AddFailure(fmt.Errorf("after the run: %w", err))
	}
	errs := make([]error, len(f.samples))
	runConcurrently(len(errs), func(index int) { errs[index] = f.samples[index].verify(ctx) })
	for index, sample := range f.samples {
		if err := errors.Join(errs[index], sample.pack.Close()); err != nil {
			run.AddFailure(fmt.Errorf("verify %s: %w", sample.kind.operation, err))
		}
	}
	f.samples = nil
}

// sampleAgentBranches checks the refs, and fetches agents' branches with up to maxVerifiedObjects objects.
func (f *fixture) sampleAgentBranches(ctx context.Context) error {
	refs, err := f.listRefs(ctx, f.client)
	if err != nil {
		return err
	}
	var wants []object.ID
	objectCount := 0
	for _, ref := range refs {
		if agent := f.agents[ref.Name]; agent != nil && objectCount < maxVerifiedObjects {
			wants = append(wants, ref.ID)
			objectCount += agent.next.Counts.Full
		}
	}
	return f.sampleFetch(ctx, wants)
}

// sampleFetch fetches wants with their whole history, and keeps the pack for verify.
func (f *fixture) sampleFetch(ctx context.Context, wants []object.ID) error {
	if len(wants) == 0 {
		return nil
	}
	return f.addSample(cloneKind{operation: "fetch"}, func(output io.Writer) (gitclient.CloneResult, error) {
		result, err := f.client.Fetch(ctx, f.name, gitclient.FetchRequest{Wants: wants, FetchOptions: gitclient.FetchOptions{Output: output}})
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
	if err := git.AddPackFrom(ctx, io.NewSectionReader(s.pack, 0, s.result.PackSize)); err != nil {
		return err
	}
	var arguments []string
	if s.kind.filter != "" {
		arguments = []string{"--filter=" + s.kind.filter, "--missing=allow-any"}
	}
	reachableCount, err := git.CountObjects(ctx, formatIDs(s.wants), arguments...)
	if err != nil || s.kind == shallowClone { // include-tag may add objects to a depth-1 clone.
		return err
	}
	return checkObjectCount(s.result.ObjectCount, reachableCount)
}

func formatIDs(ids []object.ID) []byte {
	var lines []byte
	for _, id := range ids {
		lines = fmt.Appendln(lines, id)
	}
	return lines
}
