package repogen

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func buildVersion(contents ...string) Version {
	var changes []fileChange
	for index, content := range contents {
		changes = append(changes, fileChange{"directory/" + string(rune('a'+index)), []byte(content)})
	}
	return Version{Commit: &Commit{}, root: applyChanges(nil, changes, func(_, _ *node) {})}
}

func TestMergeMustHaveTheChangesOfBothSides(t *testing.T) {
	base, ours, theirs := buildVersion("base", "base"), buildVersion("ours", "base"), buildVersion("base", "theirs", "added")
	require.NoError(t, Merge{Version: buildVersion("ours", "theirs", "added"), Previous: ours}.CheckTree(base, theirs))
	for _, merged := range []Version{ours, theirs, buildVersion("ours", "theirs"), buildVersion("ours", "theirs", "added", "extra")} {
		require.Error(t, Merge{Version: merged, Previous: ours}.CheckTree(base, theirs))
	}
	assert.False(t, ours.MayConflict(base, theirs))
	assert.True(t, ours.MayConflict(base, buildVersion("theirs", "base")))
}
