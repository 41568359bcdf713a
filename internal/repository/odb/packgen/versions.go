package packgen

import (
	"math"
	"path"
	"regexp"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The values come from the measurements in journal/fetch-deltas.md.
const (
	// maxVersionCount limits the versions of one path or name among which a base is chosen.
	maxVersionCount = 32
	// A file at a new path is compared by name if it has minNameMatchBytes, with a file whose size differs by at most 1/nameMatchSizeRatio.
	minNameMatchBytes  = 256
	nameMatchSizeRatio = 3
)

// serialPattern matches the parts of a file name that hold a counter, a date or an ID.
var serialPattern = regexp.MustCompile(`[[:xdigit:]]*[[:digit:]][[:xdigit:]]*`)

// plannedVersion is an object that precedes the current one in the output.
type plannedVersion struct {
	id   object.ID
	size int64
}

// versionTable maps a path or a name to its last planned objects.
type versionTable map[string][]plannedVersion

// addVersion returns the earlier member of group that is nearest to added in size, or the zero ID if none is within maxDifference.
func (t versionTable) addVersion(group string, added plannedVersion, maxDifference int64) (nearest object.ID) {
	versions := t[group]
	for _, version := range versions {
		if difference := max(version.size-added.size, added.size-version.size); difference <= maxDifference {
			nearest, maxDifference = version.id, difference
		}
	}
	t[group] = append(versions[max(0, len(versions)+1-maxVersionCount):], added)
	return nearest
}

// findSimilarVersion records the current object, and sets similarVersion and isNameMatch for it.
func (p *packPlanner) findSimilarVersion(at packlist.Location, row *storedpack.Row) {
	p.similarVersion, p.isNameMatch = object.ID{}, false
	objectPath, isFound := p.hints.Paths[row.GetID()]
	if !isFound {
		return
	}
	version := plannedVersion{p.addKnownObject(at, row), row.Size}
	p.similarVersion = p.versionsByPath.addVersion(objectPath, version, math.MaxInt64)
	if !p.hints.MatchesNames || row.Type != object.TypeBlob || row.Size < minNameMatchBytes {
		return
	}
	match := p.versionsByName.addVersion(serialPattern.ReplaceAllString(path.Base(objectPath), ""), version, row.Size/nameMatchSizeRatio)
	isNewPath := p.similarVersion.IsZero() && p.hints.ClientVersions[version.id].IsZero()
	if isNewPath && !match.IsZero() && isCompressible(row) && !p.wereRepackedTogether(at, p.knownObjects[match].at) {
		p.similarVersion, p.isNameMatch = match, true
	}
}

// wereRepackedTogether reports whether a delta search has already compared the objects at two locations.
func (p *packPlanner) wereRepackedTogether(first, second packlist.Location) bool {
	firstOrdinal, _ := p.source.Packs.SplitLocation(first)
	secondOrdinal, _ := p.source.Packs.SplitLocation(second)
	return firstOrdinal == secondOrdinal && odb.IsOptimized(p.source.Packs.GetPack(firstOrdinal))
}

func isCompressible(row *storedpack.Row) bool { return row.Length <= row.Size/8*7 }
