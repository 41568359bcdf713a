package merge_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newSlowLimitsFixture returns a repository whose implicit default branch, head, has the first workflow.
func newSlowLimitsFixture(t *testing.T, head string) (*limitsFixture, *modelCommit) {
	return newLimitsFixtureOn(t, storetest.NewRecorder(objstore.NewMemory(), 50*time.Millisecond), head, describeWorkflow("1"))
}

// writeWithUploadHook moves branch to tip with denyingPolicy, on a new instance that calls hook before each upload. It returns the rejection, or "".
func (f *limitsFixture) writeWithUploadHook(isMerge bool, branch string, tip *modelCommit, hook func()) string {
	isUpload := func(request objstore.Request) bool {
		return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, "uploads/")
	}
	writer := *f
	writer.instance = startInstanceWithHook(f.t, f.store, isUpload, hook).Node
	writer.repo = writer.instance.Repositories.Open(testRepository)
	defer maintenancetest.RequireIntact(f.t, f.store, testRepository)
	if isMerge {
		return writer.mergeCommits(denyingPolicy, repostate.ByFastForward, branch, tip)
	}
	return writer.pushRef(denyingPolicy, branch, tip)
}

// writeDuringChange is writeWithUploadHook with change before the first upload.
func (f *limitsFixture) writeDuringChange(isMerge bool, branch string, tip *modelCommit, change func()) string {
	var isChanged atomic.Bool
	rejection := f.writeWithUploadHook(isMerge, branch, tip, func() {
		if !isChanged.Swap(true) {
			change()
		}
	})
	require.True(f.t, isChanged.Load())
	return rejection
}

// The protected branch release may take the second workflow only while main is the default branch, and has it.
func TestWriteObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsUpload(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(f *limitsFixture, root *modelCommit)
		isDenied bool
	}{
		"new default branch": {func(f *limitsFixture, _ *modelCommit) {
			f.configureRepository(&repostate.Configure{Head: "refs/heads/release"})
		}, true},
		"rewind": {func(f *limitsFixture, root *modelCommit) {
			require.Empty(f.t, f.pushRef(unlimitedPolicy, "main", root))
		}, true},
		"other setting": {func(f *limitsFixture, _ *modelCommit) {
			f.configureRepository(&repostate.Configure{Protect: []string{"refs/heads/other"}})
		}, false},
		"fast-forward": {func(f *limitsFixture, _ *modelCommit) {
			f.pushCommit(unlimitedPolicy, "main", files{"later": "later"}, f.refs["main"])
		}, false},
	} {
		for _, isMerge := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isMerge=%t", name, isMerge), func(t *testing.T) {
				var rejection string
				synctest.Test(t, func(t *testing.T) {
					f, root := newSlowLimitsFixture(t, "main")
					require.Empty(t, f.pushRef(unlimitedPolicy, "release", root))
					changed := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
					rejection = f.writeDuringChange(isMerge, "release", changed, func() { test.change(f, root) })
				})
				if test.isDenied {
					assert.Contains(t, rejection, denyLimitName)
				} else {
					assert.Empty(t, rejection)
				}
			})
		}
	}
}

func TestPushObeysDeniedPathsOfABranchThatBecomesTheImplicitDefaultDuringItsUpload(t *testing.T) {
	var rejection string
	synctest.Test(t, func(t *testing.T) {
		f, root := newSlowLimitsFixture(t, "trunk")
		require.Empty(t, f.pushRef(unlimitedPolicy, "main", root))
		changed := f.pushCommit(unlimitedPolicy, "release", describeWorkflow("2"), root)
		rejection = f.writeDuringChange(false, "main", changed, func() {
			require.Empty(t, f.pushRef(unlimitedPolicy, "trunk", nil))
			require.Equal(t, "refs/heads/main", f.repo.Log.NewCursor().State.Head)
		})
	})
	assert.Contains(t, rejection, denyLimitName)
}

// A write that a change of main or of the settings makes upload again never commits while such changes continue.
func TestWriteWithDeniedPathsUploadsOnceDuringUnrelatedChanges(t *testing.T) {
	const maxChangeCount = 5
	amendMain := func(f *limitsFixture, root *modelCommit, content string) {
		f.pushCommit(unlimitedPolicy, "main", files{"amended": content}, root)
	}
	for name, test := range map[string]struct {
		change  func(f *limitsFixture, root *modelCommit, content string)
		isMerge bool
	}{
		"push during a change of settings": {func(f *limitsFixture, _ *modelCommit, content string) {
			f.configureRepository(&repostate.Configure{Protect: []string{"refs/heads/other-" + content}})
		}, false},
		"push during a forced update":  {amendMain, false},
		"merge during a forced update": {amendMain, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, root := newSlowLimitsFixture(t, "main")
				amendMain(f, root, "0")
				if test.isMerge {
					require.Empty(t, f.pushRef(unlimitedPolicy, "task", root))
				}
				feature := f.pushCommit(unlimitedPolicy, "feature", files{"feature": "feature"}, root)
				var uploadCount atomic.Int64
				assert.Empty(t, f.writeWithUploadHook(test.isMerge, "task", feature, func() {
					if count := uploadCount.Add(1); count <= maxChangeCount {
						test.change(f, root, fmt.Sprint(count))
					}
				}))
				assert.EqualValues(t, 1, uploadCount.Load())
			})
		})
	}
}

func TestPushObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsWaitForALease(t *testing.T) {
	for head, isDenied := range map[string]bool{"refs/heads/release": true, "refs/heads/main": false} {
		synctest.Test(t, func(t *testing.T) {
			f, root := newSlowLimitsFixture(t, "main")
			require.Empty(t, f.pushRef(unlimitedPolicy, "release", root))
			changed := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
			other := maintenancetest.StartInstance(t, f.store)
			submitOperation := func(operation repostate.Operation) {
				operation.ValidatedAt = other.Sync(testRepository).Slot
				other.Submit(testRepository, operation)
			}
			submitOperation(repostate.Operation{ReserveRef: &repostate.ReserveRef{Ref: "refs/heads/release", LifetimeSeconds: 10}})
			var configuring sync.WaitGroup
			configuring.Go(func() {
				time.Sleep(3 * time.Second)
				submitOperation(repostate.Operation{Configure: &repostate.Configure{Head: head}})
			})
			startedAt := time.Now()
			rejection := f.pushRef(denyingPolicy, "release", changed)
			assert.InDelta(t, 10, time.Since(startedAt).Seconds(), 2)
			configuring.Wait()
			assert.Equal(t, isDenied, strings.Contains(rejection, denyLimitName), "%s: %s", head, rejection)
			assert.Equal(t, isDenied, rejection != "", "%s: %s", head, rejection)
		})
	}
}
