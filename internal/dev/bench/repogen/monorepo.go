package repogen

import (
	"fmt"
	"path"
	"slices"
)

// The shares of the steps of a history with Shape.IsMonorepo. The other steps edit text files on the default branch.
const (
	topicStepShare  = 0.4
	renameStepShare = 0.02
	binaryStepShare = 0.002
)

func (g *generator) advanceMonorepo() {
	switch sample := g.source.Float64(); {
	case sample < topicStepShare:
		g.advanceTopic()
	case sample < topicStepShare+renameStepShare:
		g.commitToDefaultBranch(g.renameFiles())
	case sample < topicStepShare+renameStepShare+binaryStepShare && len(g.binaryPaths) > 0:
		filePath := g.binaryPaths[g.source.IntN(len(g.binaryPaths))]
		g.commitToDefaultBranch([]fileChange{{filePath, g.source.generateBinary(len(g.root.findFile(filePath).content))}})
	default:
		g.commitToDefaultBranch(g.editFiles(g.root))
	}
}

func (g *generator) commitToDefaultBranch(changes []fileChange) {
	g.root = applyChanges(g.root, changes, g.pack.addNewestVersion)
	g.tip = g.addCommit(g.root, g.tip)
}

// renameFiles returns changes that move adjacent files to another directory, and edit half of them.
func (g *generator) renameFiles() []fileChange {
	directory := path.Dir(g.textPaths[g.source.IntN(len(g.textPaths))])
	start := g.source.IntN(len(g.textPaths))
	end := min(start+1+g.source.IntN(g.shape.MaxFilesPerCommit), len(g.textPaths))
	var changes []fileChange
	for offset, oldPath := range slices.Clone(g.textPaths[start:end]) {
		content := g.root.findFile(oldPath).content
		if g.source.IntN(2) == 0 {
			content = g.source.editText(content, 1+len(content)/10)
		}
		newPath := path.Join(directory, fmt.Sprintf("%s_%08x.go", g.source.pickWord(), g.source.Uint32()))
		g.textPaths[start+offset] = newPath
		changes = append(changes, fileChange{path: oldPath}, fileChange{newPath, content})
	}
	return changes
}
