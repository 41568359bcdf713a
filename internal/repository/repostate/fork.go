package repostate

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// NewFork returns the operation that creates a fork with the refs that match patterns, or with all if
// there is no pattern. v must be the state of sourceName right after an AddPin.
func (v RefView) NewFork(sourceName reponame.Name, patterns []string) *Create {
	create := v.newCopyWithRefs(sourceName, slices.Collect(v.SelectCopiedRefs(patterns)))
	create.Settings = Settings{
		Format: v.Format, FormatIsUndecided: v.FormatIsUndecided, MissingLFSObjects: v.MissingLFSObjects,
		Head: v.Head, HeadIsExplicit: v.HeadIsExplicit, ForkedFrom: sourceName, OriginSlot: v.Slot,
	}
	if create.RefPatterns = patterns; create.SelectsRef(v.Head) {
		create.InheritedCache = v.newInheritedCache()
	} else {
		create.Settings.HeadIsExplicit = false
		if index := slices.IndexFunc(create.Refs, func(ref Ref) bool { return strings.HasPrefix(ref.Name, branchPrefix) }); index >= 0 {
			create.Settings.Head = create.Refs[index].Name
		}
	}
	return create
}

// SelectsRef reports whether c has copied the ref name if its source had that.
func (c *Create) SelectsRef(name string) bool {
	return len(c.RefPatterns) == 0 || matchesAnyPattern(c.RefPatterns, name)
}
