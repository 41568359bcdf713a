package backup_test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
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
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const versionOffset = 4
		f = newFixture(t, loadReleasedBucket(t, "bucket-format-2b.zip"), f.backup)
		f.createSnapshot()
		target, result := f.restoreDamagedSnapshot(0)
		require.Empty(t, result.Problems)
		requireSameLogs(t, f.source, target)
		for _, key := range maintenancetest.ListKeys(t, target, keys.LogRoot) {
			assert.LessOrEqual(t, readObject(t, target, key)[versionOffset], byte(2), key)
		}
		assert.Empty(t, maintenancetest.ListKeys(t, target, keys.HeadsRoot))
		assert.JSONEq(t, readNewestRevocations(t, f.source), readNewestRevocations(t, target))
	})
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
