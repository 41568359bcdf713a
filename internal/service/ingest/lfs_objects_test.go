package ingest_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const lfsAttributes = "*.bin filter=lfs -text\r\n"

var modelOID = strings.Repeat("a", 64)

func formatPointer(oid string) string {
	return "version https://git-lfs.github.com/spec/v1\noid sha256:" + oid + "\nsize 5\n"
}

// newFileSnapshot returns a commit, its tree and the blobs of files.
func newFileSnapshot(files map[string]string, parents ...testObject) []testObject {
	var entries []object.TreeEntry
	var blobs []testObject
	for _, name := range slices.Sorted(maps.Keys(files)) {
		blob := newBlob(files[name])
		blobs, entries = append(blobs, blob), append(entries, object.TreeEntry{Name: []byte(name), Mode: object.ModeFile, ID: blob.id})
	}
	tree := newObject(object.TypeTree, object.EncodeTree(entries))
	return append([]testObject{newCommit(tree, parents...), tree}, blobs...)
}

func newLFSSnapshot(parents ...testObject) []testObject {
	return newFileSnapshot(map[string]string{".gitattributes": lfsAttributes, "model.bin": formatPointer(modelOID)}, parents...)
}

func (i *instance) registerLFSObject(oid string) {
	state, err := i.repo.SyncExisting(i.t.Context())
	require.NoError(i.t, err)
	added := repostate.LFSObject{OID: oid, Size: 5, LFSPrefix: keys.GetLFSPrefix(i.repo.Name, state.CreatedSlot)}
	i.submitOperation(repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{added}}})
}

// createCheckedRef pushes objects[0] as git's transports do, and returns the message of a rejection.
func (i *instance) createCheckedRef(refName string, objects []testObject, options ...string) string {
	request := newRequest(i.t, refName, object.ID{}, objects[0].id, objects...)
	request.RequiresLFSObjects, request.Options = true, options
	return i.push(request).Verdict.Message
}

func TestFirstPushRequiresItsLFSObjects(t *testing.T) {
	for name, test := range map[string]struct {
		refName, attributes, config string
		options                     []string
		isRejected                  bool
	}{
		"branch":                {isRejected: true},
		"tag":                   {refName: "refs/tags/v1", isRejected: true},
		"config without URL":    {config: "[lfs]\n# url = https://example.com\nfetchexclude = *\n", isRejected: true},
		"config with URL":       {config: "[lfs]\n\turl = https://example.com\n"},
		"review ref":            {refName: "refs/pull/1/head", isRejected: true},
		"no filter":             {attributes: "# *.bin filter=lfs\n* text=auto\n"},
		"filter of other paths": {attributes: "*.psd filter=lfs\n"},
		"push option":           {options: []string{ingest.AllowMissingLFSOption}},
	} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			files := map[string]string{".gitattributes": cmp.Or(test.attributes, lfsAttributes), ".lfsconfig": test.config, "model.bin": formatPointer(modelOID)}
			server := startInstance(t, store, ingest.Options{})
			message := server.createCheckedRef(cmp.Or(test.refName, mainBranch), newFileSnapshot(files), test.options...)
			if test.isRejected {
				require.Contains(t, message, modelOID, name)
			} else {
				require.Empty(t, message, name)
			}
		})
	}
}

func TestLFSObjectsAreCheckedOnFreshState(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, uploader, base := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{}), newSnapshot(formatPointer(modelOID)+"no pointer")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		objects := newLFSSnapshot(base[0])
		objects[3] = objects[3].withDeltaBase(base[2])

		uploader.registerLFSObject(strings.Repeat("b", 64))
		require.Contains(t, server.createCheckedRef(topicBranch, objects), modelOID)
		uploader.registerLFSObject(modelOID)
		require.Empty(t, server.createCheckedRef(topicBranch, objects))

		uploader.submitOperation(repostate.Operation{Delete: &repostate.Delete{}})
		time.Sleep(time.Second)
		require.Contains(t, server.createCheckedRef("refs/heads/new", newLFSSnapshot()), modelOID)
	})
}

func TestResentPointerIsNotCheckedAgain(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, base := startInstance(t, store, ingest.Options{}), newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		objects := append(newLFSSnapshot(base[0]), base...)
		require.Empty(t, server.createCheckedRef(topicBranch, objects, ingest.AllowMissingLFSOption))

		server.registerLFSObject(strings.Repeat("b", 64))
		require.Empty(t, server.createCheckedRef("refs/heads/resent", objects))
	})
}

func TestPointerRequiresItsObjectOnlyAtAFilteredPath(t *testing.T) {
	for nestedAttributes, isRejected := range map[string]bool{"": true, "*.bin -filter": false, "/other.bin -filter": true} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server, base := startInstance(t, store, ingest.Options{}), newFileSnapshot(map[string]string{".gitattributes": "data/*.bin filter=lfs"})
			server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
			server.registerLFSObject(strings.Repeat("b", 64))
			objects := newFileSnapshot(map[string]string{".gitattributes": nestedAttributes, "model.bin": formatPointer(modelOID)})
			root := newObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{
				{Name: []byte(".gitattributes"), Mode: object.ModeFile, ID: base[2].id},
				{Name: []byte("copy"), Mode: object.ModeTree, ID: objects[1].id},
				{Name: []byte("data"), Mode: object.ModeTree, ID: objects[1].id},
			}))
			objects[0] = newCommit(root, base[0])
			message := server.createCheckedRef(topicBranch, slices.Concat(newSnapshot("the tip lacks the pointer", objects[0]), objects, []testObject{root}))
			if isRejected {
				require.Contains(t, message, modelOID, nestedAttributes)
			} else {
				require.Empty(t, message)
			}
		})
	}
}

func TestPushOptionAdmitsMissingObjectsOnlyInItsOwnPush(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, base := startInstance(t, store, ingest.Options{}), newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		message := server.createCheckedRef(topicBranch, newLFSSnapshot(base[0]))
		require.Regexp(t, modelOID+".*-o allow-missing-lfs-objects.*missing_lfs_objects", message)
		require.Empty(t, server.createCheckedRef(topicBranch, newLFSSnapshot(base[0]), ingest.AllowMissingLFSOption))
		otherOID := strings.Repeat("b", 64)
		files := map[string]string{".gitattributes": lfsAttributes, "other.bin": formatPointer(otherOID)}
		require.Contains(t, server.createCheckedRef("refs/heads/other", newFileSnapshot(files, base[0])), otherOID)
	})
}

func TestEveryMissingLFSObjectIsReported(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, base := startInstance(t, store, ingest.Options{}), newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		server.registerLFSObject(modelOID)
		files := map[string]string{".gitattributes": lfsAttributes}
		for name, digit := range map[string]string{"stored.bin": "a", "first.bin": "b", "copy.bin": "b", "second.bin": "c", "fixture.txt": "d"} {
			files[name] = formatPointer(strings.Repeat(digit, 64))
		}
		objects := newFileSnapshot(files, base[0])
		var actual []string
		request := newRequest(t, topicBranch, object.ID{}, objects[0].id, objects...)
		request.OnMissingLFSObjects = func(oids []string) { actual = oids }
		require.True(t, server.push(request).Verdict.IsAccepted())
		require.Equal(t, []string{strings.Repeat("b", 64), strings.Repeat("c", 64)}, actual)
	})
}

func TestSettingForMissingLFSObjectsAppliesAtOnceOnEveryInstance(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, admin := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
		base := newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		setPolicy := func(policy repostate.MissingLFSPolicy) {
			admin.submitOperation(repostate.Operation{Configure: &repostate.Configure{MissingLFSObjects: &policy}})
		}
		setPolicy(repostate.AllowMissingLFS)
		require.Empty(t, server.createCheckedRef(topicBranch, newLFSSnapshot(base[0])))

		setPolicy(repostate.RejectMissingLFS)
		otherOID := strings.Repeat("b", 64)
		files := map[string]string{".gitattributes": lfsAttributes, "other.bin": formatPointer(otherOID)}
		require.Contains(t, server.createCheckedRef("refs/heads/other", newFileSnapshot(files, base[0])), otherOID)

		setPolicy(repostate.AllowMissingLFS)
		admin.submitOperation(repostate.Operation{Delete: &repostate.Delete{}})
		time.Sleep(time.Second)
		require.Contains(t, server.createCheckedRef(mainBranch, newFileSnapshot(files)), otherOID, "a new repository of that name")
	})
}

func TestServerURLOfATagDoesNotAdmitTheMissingObjectsOfABranch(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		tagged := newFileSnapshot(map[string]string{".lfsconfig": "[lfs]\nurl = https://lfs.example.com\n"})
		objects := append(newFileSnapshot(map[string]string{".gitattributes": lfsAttributes, "model.bin": formatPointer(modelOID)}, tagged[0]), tagged...)
		request := newRequest(t, mainBranch, object.ID{}, objects[0].id, objects...)
		request.RequiresLFSObjects, request.Updates = true, append(request.Updates, repostate.RefUpdate{Name: "refs/tags/v1", New: tagged[0].id})
		require.Contains(t, startInstance(t, store, ingest.Options{}).push(request).Verdict.Message, modelOID)
	})
}

func TestLaterAttributesRequireTheObjectOfAStoredPointer(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, files := startInstance(t, store, ingest.Options{}), map[string]string{"model.bin": formatPointer(modelOID)}
		first := newFileSnapshot(files)
		require.Empty(t, server.createCheckedRef(mainBranch, first))
		files[".gitattributes"] = lfsAttributes
		require.Contains(t, server.createCheckedRef(topicBranch, newFileSnapshot(files, first[0])), modelOID)
	})
}

func TestServerURLOfAnotherRefAdmitsItsOwnMissingObjects(t *testing.T) {
	const config = "[lfs]\nurl = https://lfs.example.com\n"
	for _, isBranchStored := range []bool{false, true} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server, base := startInstance(t, store, ingest.Options{}), newFileSnapshot(map[string]string{"readme": "text"})
			objects := newFileSnapshot(map[string]string{".lfsconfig": config, ".gitattributes": lfsAttributes, "model.bin": formatPointer(modelOID)}, base[0])
			if isBranchStored {
				server.updateRef(topicBranch, object.ID{}, base[0].id, base...)
			} else {
				objects = append(objects, base...)
			}
			request := newRequest(t, "refs/pull/1/head", object.ID{}, objects[0].id, objects...)
			request.RequiresLFSObjects, request.Updates = true, append(request.Updates, repostate.RefUpdate{Name: mainBranch, New: base[0].id})
			require.Empty(t, server.push(request).Verdict.Message)
		})
	}
}
