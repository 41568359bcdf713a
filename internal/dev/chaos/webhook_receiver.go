package chaos

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// While faults are injected, the receiver refuses every message in the last receiverOutage
// of each receiverFaultPeriod, and otherwise receiverFailurePercent of them.
const (
	receiverFaultPeriod    = 20 * time.Second
	receiverOutage         = 7 * time.Second
	receiverFailurePercent = 10
)

type messageKey struct {
	Repository string
	Slot       uint64
}

// webhookMessage is the first accepted copy of a message.
type webhookMessage struct {
	id, events string
}

// WebhookReceiver verifies and records the webhooks of a cluster. It is safe for concurrent use.
type WebhookReceiver struct {
	server        *httptest.Server
	verifier      *standardwebhooks.Webhook
	secretPath    string
	startedAt     time.Time
	injectsFaults atomic.Bool

	mutex          sync.Mutex
	messages       map[messageKey]webhookMessage
	duplicateCount int
	violation      error
}

// StartWebhookReceiver listens on a loopback port, and injects faults until StopFaults. The caller closes the result.
func StartWebhookReceiver() (*WebhookReceiver, error) {
	key := []byte(rand.Text())
	verifier, _ := standardwebhooks.NewWebhookRaw(key) // Only an empty key fails.
	file, err := os.CreateTemp("", "packlog-webhook-secret-")
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString("whsec_" + base64.StdEncoding.EncodeToString(key))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()))
	}
	r := &WebhookReceiver{verifier: verifier, secretPath: file.Name(), startedAt: time.Now(), messages: map[messageKey]webhookMessage{}}
	r.injectsFaults.Store(true)
	r.server = httptest.NewServer(r)
	return r, nil
}

// GetEnvironment returns the variables with which an instance posts to r.
func (r *WebhookReceiver) GetEnvironment() []string {
	return []string{"PACKLOG_WEBHOOK_URL=" + r.server.URL, "PACKLOG_WEBHOOK_SECRET_FILE=" + r.secretPath}
}

// StopFaults makes r accept every further message.
func (r *WebhookReceiver) StopFaults() { r.injectsFaults.Store(false) }

// Close stops the server and deletes the secret.
func (r *WebhookReceiver) Close() error {
	r.server.Close()
	return os.Remove(r.secretPath)
}

func (r *WebhookReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	isOutage := time.Since(r.startedAt)%receiverFaultPeriod >= receiverFaultPeriod-receiverOutage
	if err != nil || r.injectsFaults.Load() && (isOutage || mathrand.IntN(100) < receiverFailurePercent) {
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.recordMessage(request.Header, body); err != nil && r.violation == nil {
		r.violation = fmt.Errorf("invalid webhook %.1000s: %w", body, err)
	}
}

func (r *WebhookReceiver) recordMessage(header http.Header, body []byte) error {
	var payload struct {
		messageKey
		Events json.RawMessage
	}
	if err := errors.Join(r.verifier.Verify(body, header), json.Unmarshal(body, &payload)); err != nil {
		return err
	}
	received := webhookMessage{id: header.Get(standardwebhooks.HeaderWebhookID), events: string(payload.Events)}
	switch first, isDuplicate := r.messages[payload.messageKey]; {
	case !isDuplicate:
		r.messages[payload.messageKey] = received
	case first != received:
		return fmt.Errorf("its ID is %s, and an earlier message of that slot was %v", received.id, first)
	default:
		r.duplicateCount++
	}
	return nil
}

// CountMessages returns the number of distinct messages, and of their further copies.
func (r *WebhookReceiver) CountMessages() (messageCount, duplicateCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.messages), r.duplicateCount
}
