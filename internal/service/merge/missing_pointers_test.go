package merge_test

import (
	"maps"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const lfsAttributes = "*.bin filter=lfs\n"

func TestMergePutsNoPointerWithoutItsObjectUnderTheFilter(t *testing.T) {
	pointer, attributes := files{"model.bin": formatPointer("model")}, files{".gitattributes": lfsAttributes}
	for _, method := range allMergeMethods[:3] {
		for _, sides := range [][2]files{{pointer, attributes}, {attributes, pointer}} {
			f, root := newLimitsFixture(t, "main", files{"base": "base"})
			tip := f.pushCommit(unlimitedPolicy, "main", sides[0], root)
			source := f.pushCommit(unlimitedPolicy, "topic", sides[1], root)
			other := f.pushCommit(unlimitedPolicy, "other", files{"other": "other"}, tip)
			assert.Regexp(t, `^conflict: \[model.bin\].*Git LFS`, f.mergeCommits(unlimitedPolicy, method, "main", source, other), method)
			require.Equal(t, other.content, f.refs["main"].content, method)

			f.configureRepository(&repostate.Configure{MissingLFSObjects: new(repostate.AllowMissingLFS)})
			assert.Empty(t, f.mergeCommits(unlimitedPolicy, method, "main", source), method)
		}
	}
}

func TestMergeKeepsAFilteredPointerOfEitherSide(t *testing.T) {
	t.Parallel()
	pointer := formatPointer("model")
	for name, test := range map[string]struct{ base, ours, theirs files }{
		"added by the source":    {files{".gitattributes": lfsAttributes}, files{"ours": "ours"}, files{"model.bin": pointer}},
		"filtered by the source": {files{"model.bin": pointer}, files{"ours": "ours"}, files{".gitattributes": lfsAttributes}},
		"renamed by the source":  {files{".gitattributes": lfsAttributes, "model.bin": pointer}, files{"ours": "ours"}, files{"model.bin": "", "new.bin": pointer}},
		"on another server":      {files{".lfsconfig": "[lfs]\nurl = https://lfs.example.com\n"}, files{"model.bin": pointer}, files{".gitattributes": lfsAttributes}},
	} {
		for _, method := range allMergeMethods[:3] {
			f, root := newLimitsFixture(t, "main", test.base)
			f.pushCommit(unlimitedPolicy, "main", test.ours, root)
			assert.Empty(t, f.mergeCommits(unlimitedPolicy, method, "main", f.pushCommit(unlimitedPolicy, "topic", test.theirs, root)), name, method)
		}
	}
}

func TestMergeWithoutAServerURLRequiresTheObjectsOfTheOtherSide(t *testing.T) {
	base := files{".lfsconfig": "100644:[lfs]\nurl = https://lfs.example.com\n", "a/.gitattributes": lfsAttributes}
	history, withPointer := &historyWriter{}, maps.Clone(base)
	withPointer["a/model.bin"] = "100644:" + formatPointer("model")
	history.addCommit("base", base)
	history.addCommit("main", withPointer, "base")
	history.addCommit("0", files{"a/.gitattributes": lfsAttributes}, "base")
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		assert.Equal(t, []string{"a/model.bin"}, requireResults(t, instance, newRequest(instance, repostate.ByMergeCommit, "0"))[0].Paths)
	})
}
