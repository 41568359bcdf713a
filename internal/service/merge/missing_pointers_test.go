package merge_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
