package gitattributes

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"
	"sort"
	"strings"
	"unicode"
)

// wildcardKey is the key of the rules whose pattern is not literal.
const wildcardKey = 0

var keySeed = maphash.MakeSeed()

// rule locates a pattern, and the assignments that follow it, in Rules.text.
type rule struct{ key, start, patternEnd, end uint32 }

// computePatternKey returns the key of the only name or path that pattern matches, or else wildcardKey.
func computePatternKey(pattern string) uint32 {
	literal := strings.ReplaceAll(strings.TrimPrefix(pattern, "/"), "[[:space:]]", " ") // "git lfs track" writes a space so.
	if strings.ContainsAny(literal, `*?[\`) {
		return wildcardKey
	}
	return computePathKey(literal)
}

// computePathKey ignores letter case and the kind of whitespace. It never returns wildcardKey.
func computePathKey(path string) uint32 {
	return uint32(maphash.String(keySeed, strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) {
			return ' '
		}
		return unicode.ToLower(character)
	}, path))) | 1
}

func sortRules(rules []rule) {
	slices.SortFunc(rules, func(a, b rule) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(b.start, a.start)) })
}

// listCandidates yields the rules of one file that may match relativePath, last line first.
func (r *Rules) listCandidates(relativePath string) iter.Seq[rule] {
	keys := []uint32{wildcardKey, computePathKey(relativePath), computePathKey(relativePath[strings.LastIndexByte(relativePath, '/')+1:])}
	var groups [3][]rule
	for index, key := range slices.Compact(keys) {
		group := r.rules[sort.Search(len(r.rules), func(index int) bool { return r.rules[index].key >= key }):]
		groups[index] = group[:sort.Search(len(group), func(index int) bool { return group[index].key > key })]
	}
	return func(yield func(rule) bool) {
		for {
			latest := 0
			for index, group := range groups {
				if len(groups[latest]) == 0 || len(group) > 0 && group[0].start > groups[latest][0].start {
					latest = index
				}
			}
			if len(groups[latest]) == 0 || !yield(groups[latest][0]) {
				return
			}
			groups[latest] = groups[latest][1:]
		}
	}
}
