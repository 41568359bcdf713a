package backup_test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// loadReleasedBucket returns the bucket of a fixture that a release wrote.
func loadReleasedBucket(t *testing.T, fileName string) objstore.Store {
	files, err := zip.OpenReader("../../dev/e2e/testdata/" + fileName)
	require.NoError(t, err)
	defer files.Close()
	store := objstore.NewMemory()
	for _, file := range files.File {
		if key, isObject := strings.CutPrefix(file.Name, "bucket/"); isObject && !file.FileInfo().IsDir() {
			data, err := fs.ReadFile(files, file.Name)
			require.NoError(t, err)
			require.NoError(t, store.Create(t.Context(), key, data))
		}
	}
	return store
}

func TestRestoreOfAnEarlierFormatWritesNoLaterFormat(t *testing.T) {
	t.Parallel()
	for fileName, version := range map[string]byte{"bucket-format-2b.zip": 2, "bucket-format-3.zip": 3, "bucket-format-3b.zip": 3} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f = newFixture(t, loadReleasedBucket(t, fileName), f.backup)
			f.createSnapshot()
			target, result := f.restoreDamagedSnapshot(0)
			require.Empty(t, result.Problems)
			requireSameLogs(t, f.source, target)
			assert.Equal(t, version, findHighestVersion(t, target), fileName)
			assert.Empty(t, maintenancetest.ListKeys(t, target, keys.HeadsRoot))
			assert.JSONEq(t, readNewestRevocations(t, f.source), readNewestRevocations(t, target))
		})
	}
}

// The scheduled backups of the earlier release continue until the upgrade, and read the checkpoints in the backup.
func TestCheckpointsOfABackupAndOfItsRestoreHaveTheVersionOfTheirLog(t *testing.T) {
	t.Parallel()
	const name, branchCount = "acme/many-refs", 17_000
	for _, version := range []byte{3, repostate.FormatVersion} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			push, rootID := &repostate.Push{}, maintenancetest.NewCommit("root").ID
			for index := range branchCount {
				push.Updates = append(push.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/", index), New: rootID})
			}
			configure := &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/heads/agent/*", ExpireAfterSeconds: 60}}}
			record := &repostate.SlotRecord{Slot: 1, Stamp: repostate.Stamp{WriterID: 1}, EarlierVersion: version, Decisions: repostate.DecisionList{
				{Operation: &repostate.Operation{Push: push}}, {Operation: &repostate.Operation{Configure: configure}},
			}}
			source := objstore.NewMemory()
			require.NoError(t, source.Create(t.Context(), keys.GetSlotKey(name, 1), record.Encode()))
			f = newFixture(t, source, f.backup)
			f.createSnapshot()
			assert.Equal(t, version, findHighestVersion(t, f.backup))

			target, result := f.restoreDamagedSnapshot(0)
			require.Empty(t, result.Problems)
			assert.Equal(t, version, findHighestVersion(t, target))
			checkpoint, err := repostate.DecodeFullCheckpoint(readObject(t, target, keys.GetLatestKey(name)))
			require.NoError(t, err)
			assert.Equal(t, version == 3, checkpoint.Refs.BlockExpiries == nil)
			assert.Equal(t, branchCount, maintenancetest.StartInstance(t, target).Sync(name).Refs.Len())
		})
	}
}

// findHighestVersion returns the highest format version among the slots and checkpoints that are objects of store.
func findHighestVersion(t *testing.T, store objstore.Store) (version byte) {
	const magicSize = 4
	for _, key := range maintenancetest.ListKeys(t, store, "") {
		if data := readObject(t, store, key); bytes.HasPrefix(data, []byte("PLSL")) || bytes.HasPrefix(data, []byte("PLCP")) {
			version = max(version, data[magicSize])
		}
	}
	return version
}

// readNewestRevocations returns the JSON of the newest revision, without its number.
func readNewestRevocations(t *testing.T, store objstore.Store) string {
	reader, err := gzip.NewReader(bytes.NewReader(readObject(t, store, maintenancetest.ListKeys(t, store, keys.RevocationsRoot)[0])))
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.NewDecoder(reader).Decode(&fields))
	delete(fields, "revision")
	text, err := json.Marshal(fields)
	require.NoError(t, err)
	return string(text)
}
