package maintenance_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// lfsFile is the content of a Git LFS object.
type lfsFile string

const secretFile, assetFile lfsFile = "password=4f1c9a", "asset"

func (f lfsFile) getOID() string { return fmt.Sprintf("%x", sha256.Sum256([]byte(f))) }

func (f lfsFile) getPointer() string { return lfspointer.ListSpellings(f.getOID(), int64(len(f)))[0] }

// newCommit returns a root commit that has the pointer under filter=lfs.
func (f lfsFile) newCommit() maintenancetest.Commit {
	var builder packtest.Builder
	addObject := func(objectType object.Type, encoded []byte) object.ID {
		builder.AddObject(objectType, encoded)
		return object.SHA1.HashObject(objectType, encoded)
	}
	pointerID := addObject(object.TypeBlob, []byte(f.getPointer()))
	treeID := addObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{
		{Name: []byte(".gitattributes"), Mode: object.ModeFile, ID: addObject(object.TypeBlob, []byte("*.bin filter=lfs\n"))},
		{Name: []byte("file.bin"), Mode: object.ModeFile, ID: pointerID},
	}))
	signature := []byte("Test <test@example.com> 1700000000 +0000")
	commitID := addObject(object.TypeCommit, object.EncodeCommit(object.Commit{Tree: treeID, Author: signature, Committer: signature, Message: []byte("message\n")}))
	return maintenancetest.Commit{ID: commitID, BlobID: pointerID, Pack: builder.BuildPack()}
}

func sendLFSRequest(ctx context.Context, instance *maintenancetest.Instance, name reponame.Name, method, endpoint, body string) (string, error) {
	response := httptest.NewRecorder()
	err := lfs.NewHandler(lfs.Options{Store: instance.Node.Store, MaxObjectSize: 100}).Serve(response, lfs.Request{
		Request: httptest.NewRequestWithContext(ctx, method, "/", strings.NewReader(body)), Endpoint: lfs.PathPrefix + "/objects/" + endpoint,
		Repository: instance.Open(name), OpenRepository: instance.Open, Grant: &auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}},
	})
	return response.Body.String(), err
}

// tryPush creates branch as git-lfs and git do: it uploads the object unless the batch response omits it, and pushes the pointer.
func (f lfsFile) tryPush(ctx context.Context, instance *maintenancetest.Instance, name reponame.Name, branch string) (repostate.Verdict, error) {
	batch := fmt.Sprintf(`{"operation": "upload", "objects": [{"oid": %q, "size": %d}]}`, f.getOID(), len(f))
	response, err := sendLFSRequest(ctx, instance, name, http.MethodPost, "batch", batch)
	if strings.Contains(response, "href") {
		_, err = sendLFSRequest(ctx, instance, name, http.MethodPut, f.getOID(), string(f))
	}
	if err != nil {
		return repostate.Verdict{}, err
	}
	return f.pushPointer(ctx, instance, name, branch)
}

func (f lfsFile) pushPointer(ctx context.Context, instance *maintenancetest.Instance, name reponame.Name, branch string) (repostate.Verdict, error) {
	commit := f.newCommit()
	result, err := instance.Node.Ingester.Push(ctx, instance.Open(name), ingest.Request{
		Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, New: commit.ID}}, Pack: bytes.NewReader(commit.Pack), RequiresLFSObjects: true,
	})
	return result.Verdict, err
}

func (c *cluster) pushLFSFile(name reponame.Name, branch string, file lfsFile) {
	verdict, err := file.tryPush(c.t.Context(), c.startInstance(), name, branch)
	require.NoError(c.t, err)
	require.Equal(c.t, repostate.Verdict{}, verdict)
}

// discardSecretFile leaves secretFile in project without a ref, beside assetFile.
func (c *cluster) discardSecretFile() {
	c.pushLFSFile(project, "asset", assetFile)
	c.pushLFSFile(project, "leak", secretFile)
	c.Push(project, "leak", secretFile.newCommit(), noCommit)
}

func (c *cluster) servesLFSFile(name reponame.Name, file lfsFile) bool {
	content, err := sendLFSRequest(c.t.Context(), c.startInstance(), name, http.MethodGet, file.getOID(), "")
	return err == nil && content == string(file)
}

func (c *cluster) listKeysOfLFSFile(file lfsFile) []string {
	return slices.DeleteFunc(c.listKeys(keys.LFSRoot), func(key string) bool { return !strings.HasSuffix(key, file.getOID()) })
}
