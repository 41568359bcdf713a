package advertise

import (
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUncachedRefCount is the most refs of one run that are encoded for each request.
const maxUncachedRefCount = 16

// Listing is a response before its encoding: alternating text and cacheable runs.
// Making one has no effect, and costs time per run, so it may be repeated while refs load.
type Listing struct {
	style       lineStyle
	acceptsGzip bool
	// capabilities follows the name on the next ref's line, unless it is empty.
	capabilities string
	sections     []section
	// text holds the packets after the last section.
	text []byte
	// maxRefCount is an upper bound of the refs in sections.
	maxRefCount int
	// formerHeads holds the arguments of AddFormerHeads, whose lines follow text.
	formerHeads [][]byte
	idSize      int
}

type section struct {
	precedingText []byte
	refs          repostate.RefRun
}

// AddFormerHeads adds ".have" lines to a push advertisement. Each of idLists concatenates commit IDs, and is immutable.
func (l *Listing) AddFormerHeads(idLists ...[]byte) {
	for _, ids := range idLists {
		if len(ids) > 0 {
			l.formerHeads = append(l.formerHeads, ids)
		}
	}
}

func (l *Listing) addRef(ref repostate.Ref) {
	l.text, l.capabilities = appendRef(l.text, &ref, l.style, l.capabilities), ""
}

func (l *Listing) addRange(refs repostate.RefView, names repostate.NameRange) {
	if l.capabilities != "" {
		for _, first := range refs.ListFirst(names, 1) {
			l.addRef(first)
			names = names.StartAfter(first.Name)
		}
	}
	for run := range refs.IterateRuns(names) {
		l.addRun(run)
	}
}

func (l *Listing) addRun(run repostate.RefRun) {
	if maxRefCount := run.GetMaxLen(); maxRefCount > maxUncachedRefCount {
		l.sections, l.text = append(l.sections, section{l.text, run}), nil
		l.maxRefCount += maxRefCount
		return
	}
	for ref := range run.All() {
		l.addRef(ref)
	}
}
