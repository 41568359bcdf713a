package admissionhook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

const (
	testRepository reponame.Name = "acme/app"
	testTimeout                  = 10 * time.Second
)

// serviceFunc is an admission service without a network.
type serviceFunc func(received message) (status int)

func (f serviceFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	var received message
	if err := json.NewDecoder(request.Body).Decode(&received); err != nil {
		return nil, err
	}
	response := httptest.NewRecorder()
	response.WriteHeader(f(received))
	return response.Result(), nil
}

func newSigner(t testing.TB, secrets ...string) webhook.Signer {
	signer, err := webhook.NewSigner(strings.Join(secrets, "\n"))
	require.NoError(t, err)
	return signer
}

func newHook(t *testing.T, store objstore.Store, service serviceFunc) *Hook {
	hook := New(Config{URL: "http://service.invalid", Signer: newSigner(t, webhook.NewSecret()), Timeout: testTimeout}, store, new(objstore.Clock), slog.New(slog.DiscardHandler))
	hook.client.Transport = service
	t.Cleanup(hook.Close)
	return hook
}

func readContent(ctx context.Context, hook *Hook, name reponame.Name, token, id string) ([]byte, error) {
	content, err := hook.OpenContent(ctx, name, token, id)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

// generateWrite returns a pack of whole blobs and delta chains, of which about three quarters are new.
func generateWrite(t *testing.T, random *rand.Rand, format object.Format) (*repository.ProposedWrite, map[object.ID][]byte) {
	const objectCount = 40
	var encoded bytes.Buffer
	writer, err := pack.NewWriter(&encoded, format, objectCount)
	require.NoError(t, err)
	contents, previous := map[object.ID][]byte{}, []byte(nil)
	for index := range objectCount {
		content := make([]byte, random.IntN(1<<random.IntN(19)))
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
		if content = fmt.Appendln(content, index); index > 0 && random.IntN(3) > 0 {
			content = slices.Concat(previous[:min(len(previous), chunkSize)], content)
			delta := pack.CreateDelta(nil, previous, content, 2*len(content)+100)
			require.NoError(t, writer.CompressEntry(pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: format.HashObject(object.TypeBlob, previous), Size: int64(len(delta))}, delta))
		} else {
			require.NoError(t, writer.WriteObject(object.TypeBlob, content))
		}
		contents[format.HashObject(object.TypeBlob, content)], previous = content, content
	}
	_, err = writer.WriteTrailer()
	require.NoError(t, err)
	indexed, err := pack.Index(t.Context(), &encoded, pack.IndexOptions{Format: format, Limits: pack.NoLimits})
	require.NoError(t, err)
	t.Cleanup(func() { _ = indexed.Spool.Close() })
	write := &repository.ProposedWrite{Content: indexed.Spool.NewReader(), Format: format, Entries: indexed.Entries}
	for index := range write.Entries {
		if random.IntN(4) > 0 {
			write.NewObjects = append(write.NewObjects, repository.NewObject{EntryIndex: index})
		}
	}
	return write, contents
}

func TestTokenReadsExactlyTheNewObjects(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			write, contents := generateWrite(t, rand.New(rand.NewPCG(seed, 0)), []object.Format{object.SHA1, object.SHA256}[seed%2])
			var hook *Hook
			hook = newHook(t, objstore.NewMemory(), func(received message) int {
				for id, expected := range contents {
					content, err := readContent(t.Context(), hook, testRepository, received.Token, id.String())
					if slices.ContainsFunc(received.Objects, func(added messageObject) bool { return added.ID == id.String() }) {
						require.NoError(t, err)
						require.True(t, bytes.Equal(expected, content))
					} else {
						require.Equal(t, errObjectNotFound, err)
					}
				}
				whole, err := readContent(t.Context(), hook, testRepository, received.Token, "")
				expected, _ := io.ReadAll(write.Content)
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, whole))
				return http.StatusNoContent
			})
			hook.client.Timeout = 0
			require.NoError(t, hook.AdmitWrite(t.Context(), testRepository, write))
		})
	}
}

// The deletion fails here, as it does after a crash.
func TestStagedContentThatRemainsIsUnreadableAndCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "the content of a refused write"
		var token string
		store := objstore.NewMemory()
		withoutDeletions := objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindDelete {
				return objstore.Response{}, objstore.ErrUnavailable
			}
			return send(ctx)
		})
		hook := newHook(t, withoutDeletions, func(received message) int {
			token = received.Token
			return http.StatusForbidden
		})
		instance := maintenancetest.StartInstanceWithOptions(t, store, node.Options{Repositories: repository.Options{AdmissionHook: hook.AdmitWrite}})
		err := instance.Open(testRepository).AdmitLFSObject(t.Context(), "tester", strings.Repeat("ab", 32), objstore.NewBody([]byte(secret)))
		require.EqualError(t, err, "the admission service refused the write with status 403")

		page, err := store.List(t.Context(), objstore.ListQuery{})
		require.NoError(t, err)
		require.Len(t, page.Objects, 1)
		key := page.Objects[0].Key
		stored, _ := store.Get(t.Context(), key, objstore.Range{})
		require.NotContains(t, string(stored), secret)
		_, err = readContent(t.Context(), hook, "acme/other", token, "")
		require.ErrorIs(t, err, auth.ErrUnauthenticated)

		damaged := slices.Clone(stored)
		damaged[len(damaged)/2] ^= 1
		require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(damaged)))
		_, err = readContent(t.Context(), hook, testRepository, token, "")
		require.ErrorContains(t, err, "decrypt chunk 0")

		time.Sleep(testTimeout + objstore.MaxClockSkew + time.Second)
		_, err = readContent(t.Context(), hook, testRepository, token, "")
		require.ErrorIs(t, err, auth.ErrUnauthenticated)
		time.Sleep(2 * time.Hour)
		require.NoError(t, instance.DeleteDerivedKeys(t.Context(), keys.DerivedRoot, maintenance.Policy{Grace: time.Hour}))
		_, err = store.Get(t.Context(), key, objstore.Range{})
		require.ErrorIs(t, err, objstore.ErrNotFound)
	})
}

func TestOnlyAPushWithAHookSendsMoreStoreRequests(t *testing.T) {
	for hasHook, expectedCounts := range map[bool]map[objstore.Kind]int{
		false: {objstore.KindGet: 5, objstore.KindList: 1, objstore.KindCreate: 1, objstore.KindPut: 1},
		true:  {objstore.KindGet: 5, objstore.KindList: 1, objstore.KindCreate: 1, objstore.KindPut: 2, objstore.KindDelete: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var hook *Hook
			var options node.Options
			if hasHook {
				options.Repositories.AdmissionHook = func(ctx context.Context, name reponame.Name, write *repository.ProposedWrite) error {
					return hook.AdmitWrite(ctx, name, write)
				}
			}
			instance := maintenancetest.StartInstanceWithOptions(t, objstore.NewMemory(), options)
			hook = newHook(t, instance.Recorder, func(message) int { return http.StatusOK })
			first := maintenancetest.NewCommit("first")
			instance.Push(testRepository, "main", maintenancetest.Commit{}, first)
			time.Sleep(10 * time.Second)
			instance.Recorder.Reset()
			instance.Push(testRepository, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("second", first))
			roundTrips := instance.Recorder.GetStats().RoundTrips
			time.Sleep(time.Second)
			require.Equal(t, expectedCounts, instance.Recorder.GetStats().Counts)
			require.Equal(t, map[bool]int{false: 3, true: 4}[hasHook], roundTrips)
		})
	}
}

func TestTokenSurvivesTheRotationOfASecret(t *testing.T) {
	oldSecret, newSecret, now := webhook.NewSecret(), webhook.NewSecret(), time.Now()
	staged := newStagedWrite(testRepository, &repository.ProposedWrite{Content: objstore.NewBody(nil)})
	token, err := staged.signToken(newSigner(t, oldSecret), now)
	require.NoError(t, err)
	verified, err := verifyToken(newSigner(t, newSecret, oldSecret), testRepository, token, now)
	require.NoError(t, err)
	require.Equal(t, staged, verified)
	_, err = verifyToken(newSigner(t, newSecret), testRepository, token, now)
	require.ErrorIs(t, err, auth.ErrUnauthenticated)
}

func FuzzVerifyToken(f *testing.F) {
	signer, now := newSigner(f, "whsec_"+strings.Repeat("A", 32)), time.Unix(1_700_000_000, 0)
	staged := stagedWrite{repository: testRepository, stagedLayout: stagedLayout{RowCount: 3, ContentSize: 100}}
	token, err := staged.signToken(signer, now)
	require.NoError(f, err)
	f.Add(token)
	f.Fuzz(func(t *testing.T, token string) {
		if verified, err := verifyToken(signer, testRepository, token, now); err == nil {
			require.Equal(t, staged, verified)
		}
	})
}
