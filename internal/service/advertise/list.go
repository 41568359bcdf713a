package advertise

import (
	"slices"
	"sort"
	"strings"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUncachedRefCount is the most refs under one prefix that are encoded for each request.
const maxUncachedRefCount = 16

// ListQuery holds the arguments of ls-refs.
type ListQuery struct {
	// Prefixes selects the refs whose name starts with one of them. Empty selects all.
	Prefixes              []string
	Symrefs, Peel, Unborn bool
	AcceptsGzip           bool
}

// ListRefs returns the response to ls-refs.
func (c *Cache) ListRefs(state *repostate.State, query ListQuery) *Response {
	builder := &responseBuilder{style: styleUnpeeled}
	if query.Peel {
		builder.style = stylePeeledAttribute
	}
	prefixes := getDisjointPrefixes(query.Prefixes)
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix("HEAD", prefix) }) { //nolint:gocritic // The order is intended.
		builder.addListedHead(state, query)
	}
	for _, prefix := range prefixes {
		builder.addRefsWithPrefix(state.Refs, prefix)
	}
	return builder.build(c, query.AcceptsGzip)
}

// getDisjointPrefixes sorts prefixes and drops those that extend another one.
func getDisjointPrefixes(prefixes []string) []string {
	if len(prefixes) == 0 {
		return []string{""}
	}
	var disjoint []string
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

func (b *responseBuilder) addListedHead(state *repostate.State, query ListQuery) {
	var suffix string
	if query.Symrefs {
		suffix = " symref-target:" + state.Head
	}
	if head, found := state.Refs.Get(state.Head); found {
		head.Name = "HEAD"
		b.text = appendRef(b.text, &head, b.style, suffix)
	} else if query.Unborn && query.Symrefs && state.Head != "" {
		b.text = pktline.AppendLine(b.text, "unborn HEAD", suffix)
	}
}

func (b *responseBuilder) addRefsWithPrefix(refs repostate.Map[repostate.Ref], prefix string) {
	textLength, refCount := len(b.text), 0
	for ref := range refs.WithPrefix(prefix) {
		if refCount++; refCount > maxUncachedRefCount {
			b.text = b.text[:textLength]
			b.addChunksWithPrefix(refs.Chunks(), prefix)
			return
		}
		b.text = appendRef(b.text, &ref, b.style, "")
	}
}

// addChunksWithPrefix scans only the first and the last chunk that match prefix.
func (b *responseBuilder) addChunksWithPrefix(chunks []*refChunk, prefix string) {
	isAfterPrefix := func(name string) bool { return name > prefix && !strings.HasPrefix(name, prefix) }
	first := sort.Search(len(chunks)-1, func(index int) bool { return getFirstRef(chunks[index+1]).Name > prefix })
	last := sort.Search(len(chunks)-1, func(index int) bool { return isAfterPrefix(getFirstRef(chunks[index+1]).Name) })
	for index := first; index <= last; index++ {
		chunk := chunks[index]
		firstIndex, endIndex := 0, chunk.Len()
		if index == first || index == last {
			for ref := range chunk.All() {
				if ref.Name < prefix {
					firstIndex++
				} else if isAfterPrefix(ref.Name) {
					endIndex--
				}
			}
		}
		b.addRefs(chunk, firstIndex, endIndex)
	}
}
