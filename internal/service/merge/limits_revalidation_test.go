package merge_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (f *limitsFixture) countUploadedPacks() int {
	uploadKeys := maintenancetest.ListKeys(f.t, f.store, keys.UploadsRoot)
	return len(slices.DeleteFunc(uploadKeys, func(key string) bool { return !strings.HasSuffix(key, ".pack") }))
}

func TestPushThatIsValidatedAgainKeepsItsPack(t *testing.T) {
	for _, isCollected := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, root := newSlowLimitsFixture(t, "main")
			base := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("1"), f.pushCommit(unlimitedPolicy, "main", describeWorkflow("1"), root))
			feature, initialPackCount, uploadCount := f.createCommit(describeWorkflow("1"), base), f.countUploadedPacks(), 0

			assert.Empty(t, f.writeWithUploadHook(false, "task", feature, func() {
				switch uploadCount++; {
				case uploadCount == 1:
					require.Empty(t, f.pushRef(unlimitedPolicy, "main", root))
				case uploadCount == 2 && isCollected: // That deletes the pack which the second upload names.
					maintenancetest.StartInstance(t, f.store).RequireCollect(testRepository, maintenance.Policy{Exhaustive: true, Retention: maintenance.DefaultRetention})
				}
			}))

			if isCollected {
				assert.Greater(t, uploadCount, 2)
			} else {
				assert.Equal(t, 2, uploadCount)
				assert.Equal(t, initialPackCount+1, f.countUploadedPacks())
			}
		})
	}
}

func TestNewBranchDoesNotRestoreAChangeThatIsRolledBackDuringItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, root := newSlowLimitsFixture(t, "main")
		feature := f.createCommit(describeWorkflow("2"), f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root))
		rejection := f.writeDuringChange(false, "task", feature, func() { require.Empty(t, f.pushRef(unlimitedPolicy, "main", root)) })
		assert.Contains(t, rejection, denyLimitName)
	})
}

func TestWriteTakesNoChangeFromABranchThatLosesItsProtectionDuringTheUpload(t *testing.T) {
	for _, isMerge := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, root := newSlowLimitsFixture(t, "main")
			require.Empty(t, f.pushRef(unlimitedPolicy, "task", root))
			changed := f.pushCommit(unlimitedPolicy, "release", describeWorkflow("2"), root)
			rejection := f.writeDuringChange(isMerge, "task", changed, func() {
				f.configureRepository(&repostate.Configure{Unprotect: []string{"refs/heads/release"}})
			})
			assert.Contains(t, rejection, denyLimitName, "isMerge=%t", isMerge)
		})
	}
}

// The branch takes the second workflow from a commit that was never the value of main.
func TestPushThatTakesAChangeUploadsOnceWhileTheDefaultBranchAdvancesAndIsAmended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, root := newSlowLimitsFixture(t, "main")
		require.Empty(t, f.pushRef(unlimitedPolicy, "task", root))
		changed := f.createCommit(describeWorkflow("2"), root)
		f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), changed)
		advanceAndAmend := func() {
			parent := f.refs["main"]
			for index := range 2 {
				content := describeWorkflow("2")
				content["later"] = fmt.Sprint(parent.id, index)
				f.pushCommit(unlimitedPolicy, "main", content, parent)
			}
		}
		advanceAndAmend()
		uploadCount := 0

		assert.Empty(t, f.writeWithUploadHook(false, "task", changed, func() {
			if uploadCount++; uploadCount <= 5 {
				advanceAndAmend()
			}
		}))

		assert.Equal(t, 1, uploadCount)
	})
}
