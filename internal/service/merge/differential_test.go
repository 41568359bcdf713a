package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// treeMutator makes random changes with few distinct paths and lines, so that those of two sides often interact.
type treeMutator struct {
	*rand.Rand
	content files
}

func (m treeMutator) drawChoice(choices ...string) string { return choices[m.IntN(len(choices))] }

func (m treeMutator) drawDirectory() string {
	return m.drawChoice("", "d/", "d/", "d/e/", "d.x/", "f/", "f/e/", "g/", "g/h/")
}

func (m treeMutator) drawPath() string {
	return m.drawDirectory() + m.drawChoice("a", "a", "b", "b", "c.x", "y.x", "z", "d", "e")
}

func (m treeMutator) drawLines(count int) (lines []string) {
	for range count {
		lines = append(lines, fmt.Sprintln("line", m.IntN(1+m.IntN(60))))
	}
	return lines
}

// setFile removes the files that are ancestors or descendants of filePath.
func (m treeMutator) setFile(filePath, content string) {
	maps.DeleteFunc(m.content, func(other, _ string) bool {
		return strings.HasPrefix(other, filePath+"/") || strings.HasPrefix(filePath, other+"/")
	})
	m.content[filePath] = content
}

func (m treeMutator) addFile() {
	text := strings.Join(m.drawLines(5+m.IntN(15)), "")
	if m.IntN(4) == 0 {
		text = m.drawChoice("", "120000:"+text, "\x00\n"+text, text+"end", strings.ReplaceAll(text, "\n", "\r\n")+"end")
	}
	m.setFile(m.drawPath(), text)
}

func (m treeMutator) addAttributes() {
	attribute := m.drawChoice("merge=union", "merge=union", "-merge", "binary", "merge=binary", "merge=text", "macro", "-diff")
	m.setFile(m.drawChoice("", "", "d/")+".gitattributes", "[attr]macro merge=union\n"+m.drawChoice("* ", "*.x ", "e/* ")+attribute)
}

// cutMode splits an element of files into its prefix, if any, and its text.
func cutMode(content string) (prefix, text string) {
	length := strings.IndexByte(content, ':') + 1
	return content[:length], content[length:]
}

func (m treeMutator) editContent(content string) string {
	prefix, text := cutMode(content)
	lines := slices.Collect(strings.Lines(text))
	start := m.IntN(len(lines) + 1)
	return prefix + strings.Join(slices.Replace(lines, start, min(start+m.IntN(3), len(lines)), m.drawLines(m.IntN(4))...), "")
}

func (m treeMutator) moveDirectory(oldPrefix, newPrefix string) {
	original := maps.Clone(m.content)
	maps.DeleteFunc(m.content, func(filePath, _ string) bool { return strings.HasPrefix(filePath, oldPrefix) })
	for _, filePath := range slices.Sorted(maps.Keys(original)) {
		if suffix, isMoved := strings.CutPrefix(filePath, oldPrefix); isMoved {
			m.setFile(newPrefix+suffix, m.drawChoice(original[filePath], m.editContent(original[filePath])))
		}
	}
}

func (m treeMutator) applyChange() {
	if len(m.content) == 0 {
		m.addFile()
	}
	filePath := m.drawChoice(slices.Sorted(maps.Keys(m.content))...)
	content := m.content[filePath]
	directory, name := path.Split(filePath)
	switch action := m.drawChoice("edit", "edit", "edit", "edit", "rename", "rename", "move", "move", "copy", "add", "delete", "mode"); action {
	case "edit":
		m.content[filePath] = m.editContent(content)
	case "rename", "copy":
		if action == "rename" {
			delete(m.content, filePath)
		}
		m.setFile(m.drawChoice(m.drawPath(), m.drawDirectory()+name), m.drawChoice(content, m.editContent(content)))
	case "move":
		m.moveDirectory(m.drawChoice(directory, directory[:strings.IndexByte(directory, '/')+1]), m.drawDirectory())
	case "add":
		m.addFile()
	case "delete":
		delete(m.content, filePath)
	case "mode":
		if _, text := cutMode(content); name != ".gitattributes" {
			m.content[filePath] = m.drawChoice("", "100755:", "100755:", "120000:") + text
		}
	}
}

func mutateTree(random *rand.Rand, base files, changeCount int) files {
	mutator := treeMutator{random, maps.Clone(base)}
	for range changeCount {
		mutator.applyChange()
	}
	return mutator.content
}

// addRandomHistory adds two sides with common changes and their own. Every third history has two merge bases.
func (w *historyWriter) addRandomHistory(seed int) {
	random, prefix := rand.New(rand.NewPCG(uint64(seed), 1)), strconv.Itoa(seed)
	base := treeMutator{random, files{}}
	for range 1 + random.IntN(10) {
		base.addFile()
	}
	for range max(random.IntN(5)-2, 0) {
		base.addAttributes()
	}
	common := mutateTree(random, base.content, max(random.IntN(5)-2, 0))
	sides := [2]files{mutateTree(random, common, 1+random.IntN(4)), mutateTree(random, common, 1+random.IntN(4))}
	if seed%3 != 0 {
		w.addMerge(prefix, base.content, sides[0], sides[1])
		return
	}
	w.addMerge(prefix+"/inner", base.content, sides[0], sides[1])
	for _, side := range []string{"/ours", "/theirs"} {
		content := mutateTree(random, sides[random.IntN(5)/4], random.IntN(3))
		w.addCommit(prefix+side, content, prefix+"/inner/ours", prefix+"/inner/theirs")
	}
}

func TestRandomRenamesAndAttributesAgreeWithGit(t *testing.T) {
	requireReferenceGit(t)
	firstSeed, mergeCount := 0, 600
	if os.Getenv("TEST_LONG") != "" {
		firstSeed, _ = strconv.Atoi(os.Getenv("TEST_MERGE_FIRST_SEED"))
		mergeCount = 10_000
	}
	var history historyWriter
	for index := range mergeCount {
		history.addRandomHistory(firstSeed + index)
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	t.Run("seed", func(t *testing.T) {
		for index := range mergeCount {
			seed := strconv.Itoa(firstSeed + index)
			t.Run(seed, func(t *testing.T) {
				t.Parallel()
				comparison.compareBranches(t, seed)
			})
		}
	})
	comparison.checkExtraConflicts(t, 0.001)
	assert.InDelta(t, 0.5, float64(comparison.gitCleanCount.Load())/float64(mergeCount), 0.25, "share of clean merges")
}
