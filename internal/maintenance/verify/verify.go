// Package verify checks a repository from the bucket alone: its log,
// checkpoints, packs, Git LFS objects and pins. It may run while the
// repository is in use, and changes nothing in it.
package verify

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxProblemCount bounds a report: one lost pack can leave a million references dangling.
	maxProblemCount = 100
	// maxContentAttempts bounds the restarts after maintenance removed a pack during the check.
	maxContentAttempts = 10
)

// Options configures Check. Store, Logs and Objects are required.
type Options struct {
	Store objstore.Store
	Logs  *repolog.Client
	// Objects must not have cached the repository, or its content would hide damage in the bucket.
	Objects        *odb.Cache
	SpoolDirectory string
	// Quick checks only that each pack is stored, and reads none.
	Quick bool
	// DetectsCorruption reports a key as damaged if the store fails its reads while it serves others. Set it in Objects too.
	DetectsCorruption bool
	// OnProgress, if set, receives a one-line description of each step before it starts.
	OnProgress func(message string)
}

// Report is the result of a check. The repository is intact if Problems is empty.
type Report struct {
	Repository reponame.Name `json:"repository"`
	Status     string        `json:"status"`
	// Slot is the last slot that was replayed.
	Slot                 uint64 `json:"slot"`
	CheckpointCount      int    `json:"checkpoints"`
	PackCount            int    `json:"packs"`
	RefCount             int    `json:"refs"`
	ObjectCount          int    `json:"objects"`
	ReachableObjectCount int    `json:"reachable_objects"`
	LFSObjectCount       int    `json:"lfs_objects"`
	// Problems holds the first 100 problems.
	Problems []Problem `json:"problems"`
	// UncheckedLinks holds the links that would stop the collection of each source that lacks a pin.
	UncheckedLinks []keys.Link `json:"-"`
}

// Problem is one piece of damage.
type Problem struct {
	// Kind is slot, checkpoint, pack, closure, ref, lfs, pin or record.
	Kind string `json:"kind"`
	// Subject is the damaged key, object ID or ref.
	Subject string `json:"subject"`
	Message string `json:"message"`
}

type checker struct {
	Options
	name   reponame.Name
	log    *repolog.Log
	state  *repostate.State
	report Report
	// deletedStates holds, by the ID of a deletion's pin, the state just before that deletion.
	deletedStates map[uint64]*repostate.State
	// problemsMutex guards report.Problems in the parallel steps.
	problemsMutex sync.Mutex
}

func newChecker(name reponame.Name, options Options) *checker {
	options.Store = objstore.ConfirmListings(options.Store)
	return &checker{
		Options: options, name: name, log: options.Logs.Open(name), state: &repostate.State{}, deletedStates: map[uint64]*repostate.State{},
		report: Report{Repository: name, Problems: []Problem{}},
	}
}

// Check reads the whole repository. An error means that the check could not
// finish, for example because the store failed, and says nothing about damage.
func Check(ctx context.Context, name reponame.Name, options Options) (Report, error) {
	c := newChecker(name, options)
	isReplayed, err := c.checkLog(ctx)
	// The stages of the content check stop at a new problem, which a full report would hide.
	if err == nil && isReplayed && len(c.report.Problems) < maxProblemCount {
		err = c.checkCurrentContent(ctx)
	}
	if err == nil && isReplayed && !c.Quick {
		err = cmp.Or(c.checkCohortCopies(ctx), c.checkClonePacks(ctx))
	}
	if err == nil && isReplayed {
		err = c.checkPurgeRecords(ctx)
	}
	c.report.Status, c.report.Slot = c.state.Status.String(), c.state.Slot
	c.report.RefCount, c.report.LFSObjectCount = c.state.Refs.Len(), c.state.LFSObjects.Len()
	return c.report, err
}

// checkCurrentContent starts again if all problems concern what maintenance
// has released meanwhile: collection may have deleted what was missing.
func (c *checker) checkCurrentContent(ctx context.Context) error {
	for range maxContentAttempts {
		if err := c.expandCohorts(ctx); err != nil {
			return err
		}
		logProblemCount := len(c.report.Problems)
		err := c.checkContent(ctx)
		if err == nil && len(c.report.Problems) == logProblemCount {
			return nil
		}
		checked := c.listDependencies()
		if isReplayed, replayErr := c.replayNewSlots(ctx, nil); replayErr != nil || !isReplayed {
			return replayErr
		}
		if err := c.expandCohorts(ctx); err != nil {
			return err
		}
		isReleased := c.findReleasedDependencies(checked)
		if len(isReleased) == 0 {
			return err
		}
		c.report.Problems = slices.DeleteFunc(c.report.Problems, func(problem Problem) bool { return isReleased[problem.Subject] })
		if len(c.report.Problems) > logProblemCount {
			return nil
		}
	}
	return fmt.Errorf("maintenance deleted packs of %s during each of %d attempts to check them", c.name, maxContentAttempts)
}

func (c *checker) expandCohorts(ctx context.Context) error {
	expanded, err := c.Objects.ExpandCohorts(ctx, c.state)
	c.state = cmp.Or(expanded, c.state)
	return err
}

func (c *checker) checkContent(ctx context.Context) error {
	if err := c.checkSources(ctx); err != nil {
		return err
	}
	if err := c.checkLFSObjects(ctx); err != nil {
		return err
	}
	if err := c.checkDeletedLFSObjects(ctx); err != nil {
		return err
	}
	if c.Quick {
		return c.checkPacksAreListed(ctx)
	}
	return cmp.Or(c.checkRefFiles(ctx), c.checkObjects(ctx))
}

// findReleasedDependencies removes from earlier, a result of listDependencies, what the current state needs, and returns it.
// If something remains, the set also has the repository's name, which is the subject of the checks that read all packs.
func (c *checker) findReleasedDependencies(earlier map[string]bool) map[string]bool {
	for dependency := range c.listDependencies() {
		delete(earlier, dependency)
	}
	if len(earlier) > 0 {
		earlier[string(c.name)] = true
	}
	return earlier
}

// listDependencies returns the keys of the packs and Git LFS objects, and the names of the sources, that the state needs.
func (c *checker) listDependencies() map[string]bool {
	dependencies := repostate.NewKeySet(append(c.state.ListLiveAndPinnedPacks(), c.state.DescribeRefFiles()...))
	for _, source := range c.state.Sources {
		if c.state.NeedsSource(source) {
			dependencies[string(source.Name)] = true
		}
	}
	for _, state := range append(slices.Collect(maps.Values(c.deletedStates)), c.state) {
		for lfsObject := range state.LFSObjects.All() {
			dependencies[lfsObject.GetStoreKey()] = true
		}
	}
	return dependencies
}

func (c *checker) addProblem(kind, subject, format string, arguments ...any) {
	c.problemsMutex.Lock()
	defer c.problemsMutex.Unlock()
	if len(c.report.Problems) < maxProblemCount {
		c.report.Problems = append(c.report.Problems, Problem{Kind: kind, Subject: subject, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) reportProgress(format string, arguments ...any) {
	if c.OnProgress != nil {
		c.OnProgress(fmt.Sprintf(format, arguments...))
	}
}
