package gitattributes

import (
	"context"
	"math"
	"strings"
)

// MatchGlobIgnoringCase reports whether name matches glob, which is one component of a pattern of .gitattributes or .gitignore.
func MatchGlobIgnoringCase(glob, name string) bool {
	unlimited := lookup{Evaluator: NewEvaluator(math.MaxInt64), ctx: context.Background(), ignoresCase: true}
	return unlimited.matchesName(glob, name)
}

// IsValidGlob reports whether every bracket expression and escape of glob is complete. In git, another glob matches nothing.
func IsValidGlob(glob string) bool {
	for glob != "" {
		var isValid bool
		switch {
		case isNegatedSet(glob):
			glob, _, isValid = matchSet(glob[2:], 0)
		case strings.HasPrefix(glob, "["):
			glob, _, isValid = matchSet(glob[1:], 0)
		default:
			_, glob, isValid = cutLiteral(glob)
		}
		if !isValid {
			return false
		}
	}
	return true
}
