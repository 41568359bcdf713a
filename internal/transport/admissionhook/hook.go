// Package admissionhook asks an operator's service whether a write may add its objects, and serves their content to that service. See journal/admission-hook.md.
package admissionhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

const (
	maxConnectionCount = 1024
	// maxRefusalSize bounds the message, which git repeats for each ref.
	maxRefusalSize = 4 << 10
	// deletionTimeout bounds the deletion of staged content. Collection deletes what remains.
	deletionTimeout = 5 * time.Second
)

// Config holds the operator's settings.
type Config struct {
	URL     string
	Signer  webhook.Signer
	Timeout time.Duration
	// FailsOpen accepts a write that the service does not decide.
	FailsOpen      bool
	SpoolDirectory string
}

// Validate returns an error that omits the URL, which may hold a credential.
func (c *Config) Validate() error {
	target, err := url.Parse(c.URL)
	if err != nil {
		return httpclient.ErrInvalidURL
	}
	_, err = httpclient.GetHost(target)
	return err
}

// Hook is safe for concurrent use.
type Hook struct {
	config    Config
	store     objstore.Store
	clock     *objstore.Clock
	logger    *slog.Logger
	client    *http.Client
	deletions sync.WaitGroup
}

// New returns the Hook of a valid config. The caller closes it.
func New(config Config, store objstore.Store, clock *objstore.Clock, logger *slog.Logger) *Hook {
	return &Hook{config: config, store: store, clock: clock, logger: logger, client: httpclient.New(config.Timeout, maxConnectionCount)}
}

// Close waits for the deletions of staged content.
func (h *Hook) Close() {
	h.deletions.Wait()
	h.client.CloseIdleConnections()
}

// AdmitWrite is a repository.AdmissionHook. A crash leaves at most staged content, whose key only the service has seen.
func (h *Hook) AdmitWrite(ctx context.Context, name reponame.Name, write *repository.ProposedWrite) (err error) {
	startedAt, staged := time.Now(), newStagedWrite(name, write)
	defer func() {
		// The caller waits unless the write is accepted, so that the token of a refused write reads nothing once the client has its answer.
		if deleteContent := func() { h.deleteContent(ctx, staged) }; err == nil {
			h.deletions.Go(deleteContent)
		} else {
			deleteContent()
		}
		trace.AddAttributes(ctx, trace.FormatMilliseconds("admission_ms", time.Since(startedAt)))
	}()
	if err := staged.storeContent(ctx, h.store, h.config.SpoolDirectory, write); err != nil {
		return err
	}
	now := h.clock.ReadTime()
	token, err := staged.signToken(h.config.Signer, now.Add(h.config.Timeout+objstore.MaxClockSkew))
	if err != nil {
		return err
	}
	err = h.postMessage(ctx, encodeMessage(name, write, token, now), now)
	if _, isRefusal := errors.AsType[repository.AdmissionRefusalError](err); isRefusal || err == nil {
		return err
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	h.logger.WarnContext(ctx, "the admission service did not decide a write", "repository", name, "actor", write.Actor, "accepted", h.config.FailsOpen, "error", err)
	if h.config.FailsOpen {
		return nil
	}
	return fmt.Errorf("%w: %s", repository.ErrAdmissionFailed, err.Error()) // A wrapped deadline would read as one of the store.
}

func (h *Hook) deleteContent(ctx context.Context, staged stagedWrite) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deletionTimeout)
	defer cancel()
	_ = h.store.Delete(ctx, staged.getStoreKey())
}

// postMessage makes one attempt. Its error omits the URL.
func (h *Hook) postMessage(ctx context.Context, body []byte, now time.Time) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.config.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	id := "adm_" + rand.Text()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "packlog")
	request.Header.Set("Idempotency-Key", id) // The transport then repeats a request whose idle connection the service has just closed.
	if err := h.config.Signer.SignRequest(request.Header, id, now, body); err != nil {
		return err
	}
	response, err := h.client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize)) // The status decides, also if the body is truncated.
	switch response.StatusCode / 100 {
	case 2:
		return nil
	case 4:
		return repository.AdmissionRefusalError(cmp.Or(sanitizeRefusal(string(text)), fmt.Sprintf("the admission service refused the write with status %d", response.StatusCode)))
	default:
		return fmt.Errorf("the service answered with status %d", response.StatusCode)
	}
}

// sanitizeRefusal removes the control characters other than line feeds and tabs, because a terminal shows the text.
func sanitizeRefusal(text string) string {
	return strings.TrimSpace(strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			return -1
		}
		return character
	}, text))
}
