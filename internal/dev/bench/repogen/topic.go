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
	current.root = applyChanges(current.root, changes, g.pack.addBranchVersion)
	current.tip = g.addSkewedCommit(current.clockSkew, current.root, current.tip)
	current.remainingCount--
}

// mergeTopic resolves every conflict in favor of merged.
func (g *generator) mergeTopic(merged *topic) {
	var changes []fileChange
	for filePath, content := range merged.files {
		changes = append(changes, fileChange{filePath, content})
	}
	g.root = applyChanges(g.root, changes, g.pack.addMergedVersion)
	g.tip = g.addCommit(g.root, g.tip, merged.tip)
}
