package ingest_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

type fileMap = map[string]string

// newNestedTree returns the tree of files, whose paths may have directories, and then the objects below it.
func newNestedTree(files fileMap) []testObject {
	var entries []object.TreeEntry
	var objects []testObject
	directories := map[string]fileMap{}
	for path, content := range files {
		if name, rest, isNested := strings.Cut(path, "/"); !isNested {
			objects = append(objects, newBlob(content))
			entries = append(entries, object.TreeEntry{Name: []byte(name), Mode: object.ModeFile, ID: newBlob(content).id})
		} else if directories[name] == nil {
			directories[name] = fileMap{rest: content}
		} else {
			directories[name][rest] = content
		}
	}
	for name, nested := range directories {
		subtree := newNestedTree(nested)
		objects, entries = append(objects, subtree...), append(entries, object.TreeEntry{Name: []byte(name), Mode: object.ModeTree, ID: subtree[0].id})
	}
	slices.SortFunc(entries, object.CompareTreeEntries)
	return append([]testObject{newObject(object.TypeTree, object.EncodeTree(entries))}, objects...)
}

// newNestedSnapshot returns a commit of files, and then its objects that are not among omitted.
func newNestedSnapshot(files fileMap, omitted []testObject, parents ...testObject) []testObject {
	tree, objectsByID := newNestedTree(files), map[object.ID]testObject{}
	for _, added := range tree {
		objectsByID[added.id] = added
	}
	for _, stored := range omitted {
		delete(objectsByID, stored.id)
	}
	return slices.AppendSeq([]testObject{newCommit(tree[0], parents...)}, maps.Values(objectsByID))
}

const serverConfig = "[lfs]\nurl = https://lfs.example.com\n"

func TestStoredPointerThatBecomesFilteredRequiresItsObject(t *testing.T) {
	pointer := formatPointer(modelOID)
	for name, test := range map[string]struct {
		before, after fileMap
		isRejected    bool
	}{
		"new attributes":                        {fileMap{"a/b/m.bin": pointer}, fileMap{".gitattributes": lfsAttributes, "a/b/m.bin": pointer}, true},
		"nested attributes":                     {fileMap{"a/b/m.bin": pointer}, fileMap{"a/.gitattributes": lfsAttributes, "a/b/m.bin": pointer}, true},
		"defined macro":                         {fileMap{"a/.gitattributes": "*.bin big", "a/m.bin": pointer}, fileMap{".gitattributes": "[attr]big filter=lfs", "a/.gitattributes": "*.bin big", "a/m.bin": pointer}, true},
		"deleted exception":                     {fileMap{".gitattributes": lfsAttributes, "a/.gitattributes": "* -filter", "a/m.bin": pointer}, fileMap{".gitattributes": lfsAttributes, "a/m.bin": pointer}, true},
		"renamed file":                          {fileMap{".gitattributes": lfsAttributes, "a/m.txt": pointer}, fileMap{".gitattributes": lfsAttributes, "a/m.bin": pointer}, true},
		"copied file":                           {fileMap{".gitattributes": lfsAttributes, "m.txt": pointer}, fileMap{".gitattributes": lfsAttributes, "m.txt": pointer, "m.bin": pointer}, true},
		"renamed directory":                     {fileMap{".gitattributes": "b/** filter=lfs", "a/c/m": pointer}, fileMap{".gitattributes": "b/** filter=lfs", "b/c/m": pointer}, true},
		"deleted server URL":                    {fileMap{".gitattributes": lfsAttributes, ".lfsconfig": serverConfig, "a/m.bin": pointer}, fileMap{".gitattributes": lfsAttributes, "a/m.bin": pointer}, true},
		"deleted server URL, nested attributes": {fileMap{".lfsconfig": serverConfig, "a/.gitattributes": lfsAttributes, "a/m.bin": pointer}, fileMap{"a/.gitattributes": lfsAttributes, "a/m.bin": pointer}, true},
		"emptied server URL, nested attributes": {fileMap{".lfsconfig": serverConfig, "a/.gitattributes": lfsAttributes, "a/m.bin": pointer}, fileMap{".lfsconfig": "[lfs]", "a/.gitattributes": lfsAttributes, "a/m.bin": pointer}, true},
		"other pattern":                         {fileMap{"m.txt": pointer}, fileMap{".gitattributes": lfsAttributes, "m.txt": pointer}, false},
		"no pointer":                            {fileMap{"m.bin": "text"}, fileMap{".gitattributes": lfsAttributes, "m.bin": "text"}, false},
		"server URL":                            {fileMap{"m.bin": pointer}, fileMap{".gitattributes": lfsAttributes, ".lfsconfig": serverConfig, "m.bin": pointer}, false},
		"filtered, kept":                        {fileMap{".gitattributes": lfsAttributes, "m.bin": pointer}, fileMap{".gitattributes": lfsAttributes + "* text", "m.bin": pointer}, false},
		"filtered, renamed":                     {fileMap{".gitattributes": lfsAttributes, "a/m.bin": pointer}, fileMap{".gitattributes": lfsAttributes, "b/n.bin": pointer}, false},
	} {
		for _, form := range []string{"whole", "thin", "resent"} {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server, base := startInstance(t, store, ingest.Options{}), newNestedSnapshot(test.before, nil)
				server.updateRef(topicBranch, zeroID, base[0].id, base...)
				objects := newNestedSnapshot(test.after, base, base[0])
				oldRoot, newRoot := newNestedTree(test.before)[0], newNestedTree(test.after)[0]
				switch form {
				case "thin":
					objects[slices.IndexFunc(objects, func(sent testObject) bool { return sent.id == newRoot.id })] = newRoot.withDeltaBase(oldRoot)
				case "resent":
					objects = append(objects, base...)
				}
				if message := server.createCheckedRef("refs/tags/v1", objects); !test.isRejected {
					assert.Empty(t, message, name)
				} else if assert.Contains(t, message, modelOID, "%s, %s", name, form) {
					startInstance(t, store, ingest.Options{}).registerLFSObject(modelOID)
					assert.Empty(t, server.createCheckedRef("refs/tags/v1", objects), name)
				}
			})
		}
	}
}

func TestStoredPointerHasTheExemptionsOfANewOne(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, base := startInstance(t, store, ingest.Options{}), newNestedSnapshot(fileMap{"m.bin": formatPointer(modelOID)}, nil)
		server.updateRef(mainBranch, zeroID, base[0].id, base...)
		newFiltered := func(text string) []testObject {
			return newNestedSnapshot(fileMap{".gitattributes": lfsAttributes, "m.bin": formatPointer(modelOID), "text": text}, base, base[0])
		}
		require.Empty(t, server.createCheckedRef("refs/heads/1", newFiltered("1"), ingest.AllowMissingLFSOption))
		require.Contains(t, server.createCheckedRef("refs/heads/2", newFiltered("2")), modelOID)
		server.submitOperation(repostate.Operation{Configure: &repostate.Configure{MissingLFSObjects: new(repostate.AllowMissingLFS)}})
		require.Empty(t, server.createCheckedRef("refs/heads/2", newFiltered("2")))
	})
}

func TestHistoryWithAMissingObjectCanBeMergedAndRewritten(t *testing.T) {
	files := fileMap{".gitattributes": lfsAttributes, "a/m.bin": formatPointer(modelOID)}
	root := newNestedSnapshot(fileMap{"readme": "text"}, nil)
	broken := newNestedSnapshot(files, nil, root[0])
	files["readme"] = "text"
	for name, test := range map[string]struct {
		brokenRef, pushedRef string
		parents              []testObject
	}{
		"merge":                     {parents: []testObject{root[0], broken[0]}},
		"amendment":                 {pushedRef: topicBranch, parents: root[:1]},
		"squashed history":          {pushedRef: topicBranch},
		"backport from the default": {brokenRef: mainBranch, parents: root[:1]},
	} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server, oldID := startInstance(t, store, ingest.Options{}), zeroID
			server.updateRef(mainBranch, zeroID, root[0].id, root...)
			if test.brokenRef == mainBranch {
				oldID = root[0].id
			}
			server.updateRef(cmp.Or(test.brokenRef, topicBranch), oldID, broken[0].id, broken...)
			if oldID = zeroID; test.pushedRef != "" {
				oldID = broken[0].id
			}
			objects := newNestedSnapshot(files, slices.Concat(root, broken), test.parents...)
			request := newRequest(t, cmp.Or(test.pushedRef, "refs/heads/new"), oldID, objects[0].id, objects...)
			request.RequiresLFSObjects = true
			assert.Empty(t, server.push(request).Verdict.Message, name)
		})
	}
}
