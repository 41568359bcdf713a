package noise

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
)

// prepareStalledPushes returns 48 clients of one repository, and 16 of another, that stall after the header of their pack.
func prepareStalledPushes(_ context.Context, t *Tenant) (Traffic, error) {
	imported := newFileHistory(generateTable(t.Seed, 2048)).buildImport(0)
	return Traffic{t.applyScale(64), 0, func(ctx context.Context, index int) error {
		branch := "refs/heads/" + rand.Text()
		start := pktline.AppendLine(nil, object.SHA1.FormatID(object.ID{}), " ", imported.Updates[0].New.String(), " ", branch, "\x00report-status")
		start = append(append(start, pktline.FlushPacket...), imported.Pack[:pack.HeaderSize]...)
		body := io.MultiReader(bytes.NewReader(start), stalledReader(t.SlowDuration), bytes.NewReader(imported.Pack[pack.HeaderSize:]))
		var report strings.Builder
		path := "/" + t.getRepositoryName(index%4/3) + ".git/git-receive-pack"
		err := t.sendRequest(ctx, http.MethodPost, path, "application/x-git-receive-pack-request", body, &report)
		if err == nil && !strings.Contains(report.String(), "ok "+branch) {
			return fmt.Errorf("the report is %q, expected ok", report.String())
		}
		return err
	}}, nil
}

// stalledReader is empty, and ends after its duration.
type stalledReader time.Duration

func (r stalledReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(r))
	return 0, io.EOF
}

// prepareLargeFilePushes returns 48 pushes of about 300 bytes that append to a 50 MB file.
func prepareLargeFilePushes(ctx context.Context, t *Tenant) (Traffic, error) {
	history := newFileHistory(generateBinary(t.Seed, t.applyScale(50e6)))
	return Traffic{t.applyScale(48), 2 * time.Second, func(ctx context.Context, _ int) error {
		return t.Client.Push(ctx, t.getRepositoryName(0), history.buildEdit()).Err
	}}, t.importRepository(ctx, 0, history.buildImport(0))
}
