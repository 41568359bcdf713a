package repogen

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const maxClockSkew = 24 * 60 * 60 // seconds

// topic is a branch that has not been merged yet.
type topic struct {
	root *node
	tip  object.ID
	// files holds the last content of each path that the branch has changed.
	files          map[string][]byte
	remainingCount int
	clockSkew      int64
	// deferredVersions holds the previous and the new node of each object that is added to the pack at the merge.
	deferredVersions [][2]*node
}

// advanceTopic starts a topic branch, adds a commit to one, or merges one.
func (g *generator) advanceTopic() {
	index := g.source.IntN(g.shape.TopicCount)
	if index >= len(g.topics) {
		index = len(g.topics)
		g.topics = append(g.topics, &topic{
			root: g.root, tip: g.tip, files: map[string][]byte{},
			remainingCount: 1 + g.source.IntN(maxBranchCommits), clockSkew: g.source.Int64N(2*maxClockSkew) - maxClockSkew,
		})
	}
	current := g.topics[index]
	if current.remainingCount == 0 {
		g.mergeTopic(current)
		g.topics = slices.Delete(g.topics, index, index+1)
		return
	}
	changes := g.editFiles(current.root)
	for _, change := range changes {
		current.files[change.path] = change.content
	}
	record := g.pack.addBranchVersion
	if g.shape.IsMonorepo { // Deferral keeps the newest version of each path whole.
		record = func(previous, added *node) {
			current.deferredVersions = append(current.deferredVersions, [2]*node{previous, added})
		}
	}
	current.root = applyChanges(current.root, changes, record)
	current.tip = g.addSkewedCommit(current.clockSkew, current.root, current.tip)
	current.remainingCount--
}

// mergeTopic resolves every conflict in favor of merged.
func (g *generator) mergeTopic(merged *topic) {
	var changes []fileChange
	for filePath, content := range merged.files {
		changes = append(changes, fileChange{filePath, content})
	}
	record := g.pack.addMergedVersion
	if g.shape.IsMonorepo {
		record = g.pack.addNewestVersion
	}
	g.root = applyChanges(g.root, changes, record)
	for _, version := range merged.deferredVersions {
		if g.pack.entriesByID[version[1].id] == nil {
			g.pack.addBranchVersion(version[0], version[1])
		}
	}
	g.tip = g.addCommit(g.root, g.tip, merged.tip)
}
