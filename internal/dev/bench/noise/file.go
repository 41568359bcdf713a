package noise

import (
	"crypto/rand"
	"crypto/sha1"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	mathrand "math/rand/v2"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

const (
	fileName = "data"
	// editSize is the length of what an edit appends, which is also the name of its branch.
	editSize = 16
)

// fileHistory is a repository whose default branch has one file, to which each other branch appends.
type fileHistory struct {
	content          []byte
	blobID, commitID object.ID
	// editHash has hashed all of an edited blob but the edit. editDelta likewise lacks only the edit.
	editHash  hash.Cloner
	editDelta []byte
}

func newFileHistory(content []byte) *fileHistory {
	editHash := sha1.New()
	_, _ = fmt.Fprintf(editHash, "blob %d\x00", len(content)+editSize)
	editHash.Write(content)
	_, _, copies, _ := pack.ParseDeltaSizes(packtest.CreateDelta(content, content))
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(content))), uint64(len(content)+editSize))
	h := &fileHistory{content: content, blobID: object.SHA1.HashObject(object.TypeBlob, content), editHash: editHash.(hash.Cloner)}
	h.editDelta = append(append(delta, copies...), editSize)
	h.commitID = addCommit(&packtest.Builder{}, h.blobID, "")
	return h
}

// buildImport returns the push of the default branch and of editCount other branches.
func (h *fileHistory) buildImport(editCount int) gitclient.PushRequest {
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, h.content)
	updates := []gitclient.RefUpdate{{Name: "refs/heads/main", New: addCommit(&builder, h.blobID, "")}}
	for index := range editCount {
		updates = append(updates, h.addEdit(&builder, fmt.Sprintf("%0*d", editSize, index)))
	}
	return gitclient.PushRequest{Updates: updates, Pack: builder.BuildPack()}
}

// buildEdit returns a thin push of a new branch.
func (h *fileHistory) buildEdit() gitclient.PushRequest {
	var builder packtest.Builder
	update := h.addEdit(&builder, rand.Text()[:editSize])
	return gitclient.PushRequest{Updates: []gitclient.RefUpdate{update}, Pack: builder.BuildPack()}
}

func (h *fileHistory) addEdit(builder *packtest.Builder, edit string) gitclient.RefUpdate {
	builder.AddRefDelta(h.blobID, []byte(string(h.editDelta)+edit))
	blobHash, _ := h.editHash.Clone() // SHA-1 can be cloned.
	blobHash.Write([]byte(edit))
	blobID, _ := object.SHA1.ParseID(hex.EncodeToString(blobHash.Sum(nil)))
	return gitclient.RefUpdate{Name: "refs/heads/" + edit, New: addCommit(builder, blobID, "parent "+h.commitID.String()+"\n")}
}

func addCommit(builder *packtest.Builder, blobID object.ID, parentLine string) object.ID {
	const signature = "agent <agent@example.com> 1700000000 +0000"
	tree := append([]byte("100644 "+fileName+"\x00"), blobID.Bytes()...)
	commit := fmt.Appendf(nil, "tree %s\n%sauthor %s\ncommitter %[3]s\n\nEdit\n", object.SHA1.HashObject(object.TypeTree, tree), parentLine, signature)
	builder.AddObject(object.TypeTree, tree)
	builder.AddObject(object.TypeCommit, commit)
	return object.SHA1.HashObject(object.TypeCommit, commit)
}

// generateBinary returns incompressible content.
func generateBinary(seed uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	content := make([]byte, size)
	_, _ = mathrand.NewChaCha8(key).Read(content)
	return content
}

// generateTable returns text that compresses about 30 to 1.
func generateTable(seed uint64, size int) []byte {
	content := make([]byte, 0, size+1024)
	for row := seed; len(content) < size; row++ {
		content = fmt.Appendf(content, "%d,sensor,reading,of,a,generated,table,with,constant,columns,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0\n", row)
	}
	return content[:size]
}
