package noise

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// prepareAPICommits returns 32 commits with a body of 60 MB, to two repositories.
func prepareAPICommits(ctx context.Context, t *Tenant) (Traffic, error) {
	imported := newFileHistory(generateTable(t.Seed, 2048)).buildImport(0)
	// A string would be copied for each request, in the process that also times the pushes.
	content := base64.StdEncoding.AppendEncode(nil, generateBinary(t.Seed, t.applyScale(45e6)))
	return Traffic{t.applyScale(32), time.Second, func(ctx context.Context, index int) error {
		start := fmt.Sprintf(`{"ref":%q,"old":"","message":"Edit","changes":[{"path":%q,"content_base64":"`, rand.Text(), fileName)
		body := io.MultiReader(strings.NewReader(start), bytes.NewReader(content), strings.NewReader(`"}]}`))
		return t.callAPI(ctx, http.MethodPost, index%2, "/commits", body, io.Discard)
	}}, errors.Join(t.importRepository(ctx, 0, imported), t.importRepository(ctx, 1, imported))
}

// prepareSlowAPIReads returns 20 downloads of a 50 MB file at 100 KB/s from a repository, and 20 from its fork.
func prepareSlowAPIReads(ctx context.Context, t *Tenant) (Traffic, error) {
	content := generateBinary(t.Seed, t.applyScale(50e6))
	expected := crc32.ChecksumIEEE(content)
	if err := t.importRepository(ctx, 0, newFileHistory(content).buildImport(0)); err != nil {
		return Traffic{}, err
	}
	err := t.callAPI(ctx, http.MethodPost, 0, "/fork", strings.NewReader(fmt.Sprintf(`{"name":%q}`, t.getRepositoryName(1))), io.Discard)
	if status, found := errors.AsType[*gitclient.StatusError](err); found && status.StatusCode == http.StatusConflict {
		err = nil // An earlier run has created the fork.
	}
	return Traffic{t.applyScale(40), 0, func(ctx context.Context, index int) error {
		checksum := crc32.NewIEEE()
		output := io.MultiWriter(checksum, &slowWriter{bytesPerSecond: 100e3, remaining: t.SlowDuration})
		err := t.callAPI(ctx, http.MethodGet, index%2, "/raw?path="+fileName, nil, output)
		if err == nil && checksum.Sum32() != expected {
			return fmt.Errorf("the file has CRC %08x, expected %08x", checksum.Sum32(), expected)
		}
		return err
	}}, err
}

// ReadRootTree sends one small API read of the tenant's first repository.
func (t *Tenant) ReadRootTree(ctx context.Context) error {
	return t.callAPI(ctx, http.MethodGet, 0, "/tree", nil, io.Discard)
}
