package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// cloneKind is one way to clone.
type cloneKind struct {
	operation string
	depth     int
	filter    string
}

var (
	shallowClone  = cloneKind{operation: "clone, depth 1", depth: 1}
	bloblessClone = cloneKind{operation: "clone, blobless", filter: "blob:none"}
	fullClone     = cloneKind{operation: "clone, full"}
)

// samplesPerKind is the number of clones of each kind that a run keeps for verification by git.
const samplesPerKind = 2

// clone makes one clone and checks its refs, checksum and object count.
func (f *fixture) clone(ctx context.Context, client *gitclient.Client, kind cloneKind) error {
	return f.cloneAndSample(ctx, client, kind, false)
}

// cloneAndSample is clone that, if isSample is set, also keeps the pack for verify.
func (f *fixture) cloneAndSample(ctx context.Context, client *gitclient.Client, kind cloneKind, isSample bool) error {
	_, err := f.runClone(ctx, client, kind, isSample)
	return err
}

// runClone is cloneAndSample that also returns the answer.
func (f *fixture) runClone(ctx context.Context, client *gitclient.Client, kind cloneKind, isSample bool) (result gitclient.CloneResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	err = f.runFetch(packSample{kind: kind}, isSample, func(output io.Writer) (gitclient.CloneResult, error) {
		startedAt := time.Now()
		if result, err = client.Clone(ctx, f.name, gitclient.FetchOptions{Depth: kind.depth, Filter: kind.filter, Output: output}); err != nil {
			return result, err
		}
		return result, f.checkClone(result, kind, startedAt)
	})
	return result, err
}

func (f *fixture) checkClone(result gitclient.CloneResult, kind cloneKind, startedAt time.Time) error {
	counts, err := f.checkRefs(result.Refs, startedAt)
	if err != nil {
		return err
	}
	if kind.depth > 0 {
		head := result.Refs[0].ID // HEAD is the first ref.
		if err := checkShallowCommits(result.FetchResult, head); err != nil {
			return err
		}
		counts = f.getHeadVersion(head).SnapshotCounts
	}
	if kind.filter != "" {
		return checkObjectCount(result.ObjectCount, counts.Blobless)
	}
	return checkObjectCount(result.ObjectCount, counts.Full)
}

// checkShallowCommits checks a depth-1 fetch of head. A root commit has no parents to omit, but git reports it as shallow too.
func checkShallowCommits(result gitclient.FetchResult, head object.ID) error {
	if !slices.Equal(result.Shallow, []object.ID{head}) {
		return fmt.Errorf("shallow commits are %s, expected %s", result.Shallow, head)
	}
	return nil
}

func checkObjectCount(actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("pack has %d objects, expected %d", actual, expected)
	}
	return nil
}

// listRefs lists all refs through client and checks them.
func (f *fixture) listRefs(ctx context.Context, client *gitclient.Client) ([]gitclient.Ref, error) {
	startedAt := time.Now()
	refs, err := client.ListRefs(ctx, f.name)
	if err == nil {
		_, err = f.checkRefs(refs, startedAt)
	}
	return refs, err
}

// checkRefs fails unless refs is a complete, sorted and fresh listing for a read that
// started at startedAt. It returns the number of objects that refs reach.
func (f *fixture) checkRefs(refs []gitclient.Ref, startedAt time.Time) (repogen.ObjectCounts, error) {
	counts, importedCount := f.repository.Counts, 0
	var head object.ID
	if f.mainUpdater != nil && len(refs) > 0 {
		commit, err := f.mainUpdater.agent.checkValue(refs[0].ID, startedAt)
		if err != nil {
			return counts, err
		}
		head, counts = commit.ID, counts.Add(commit.Counts)
	}
	agentValues := make(map[string]object.ID, len(f.agents))
	for _, ref := range refs {
		var expected object.ID
		if importedCount < len(f.importedRefs) && f.importedRefs[importedCount].Name == ref.Name {
			expected = f.importedRefs[importedCount].ID
			if !head.IsZero() && f.isHeadRef(ref.Name) {
				expected = head
			}
		}
		switch isImported := !expected.IsZero(); {
		case isImported && ref.ID == expected:
			importedCount++
		case f.agents[ref.Name] != nil:
			agentValues[ref.Name] = ref.ID
		case isImported || !f.hasForeignRefs:
			return counts, fmt.Errorf("%s is at %q, expected %q", ref.Name, ref.ID, expected)
		}
	}
	if importedCount != len(f.importedRefs) {
		return counts, fmt.Errorf("listing has %d imported refs, expected %d", importedCount, len(f.importedRefs))
	}
	for branch, agent := range f.agents {
		commit, err := agent.checkValue(agentValues[branch], startedAt)
		if err != nil {
			return counts, err
		}
		if commit != nil {
			counts = counts.Add(commit.Counts)
		}
	}
	return counts, nil
}
