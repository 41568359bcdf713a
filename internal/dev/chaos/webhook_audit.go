package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// AuditWebhooks requires that, before ctx ends, receiver gets the events of every slot and the
// updates of every acknowledged push, and nothing that a log lacks. It follows SendTraffic.
func (t *Traffic) AuditWebhooks(ctx context.Context, receiver *WebhookReceiver) error {
	earlyMessages, _ := receiver.copyMessages() // A later message may be of a slot that follows the read of its log.
	names := map[string]bool{}
	for key := range earlyMessages {
		names[key.Repository] = true
	}
	for _, operation := range t.GetOperations() {
		names[operation.Repository] = true
	}
	logged, err := t.readLoggedEvents(ctx, names)
	if err != nil {
		return err
	}
	for key, message := range earlyMessages {
		if logged[key] == "" {
			return fmt.Errorf("slot %d of %s has no event, but its webhook has %s", key.Slot, key.Repository, message.events)
		}
	}
	for {
		messages, err := receiver.copyMessages()
		if err != nil {
			return err
		}
		if err = compareMessages(messages, logged); err == nil {
			return t.findAcknowledgedUpdates(messages)
		} else if !ctxtime.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func (r *WebhookReceiver) copyMessages() (_ map[messageKey]webhookMessage, violation error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.messages), r.violation
}

// readLoggedEvents returns the JSON of the events of each slot that has any.
func (t *Traffic) readLoggedEvents(ctx context.Context, names map[string]bool) (map[messageKey]string, error) {
	var mutex sync.Mutex
	logged := map[messageKey]string{}
	return logged, t.visitLogs(ctx, names, func(name reponame.Name, log *repolog.Log, head uint64) error {
		for record, err := range log.History.ReadRecords(ctx, 1, head) {
			if err != nil {
				return err
			}
			if events := logevent.ListFeedEvents(record); len(events) > 0 {
				encoded, _ := json.Marshal(events) // Every field has an encoding.
				mutex.Lock()
				logged[messageKey{string(name), record.Slot}] = string(encoded)
				mutex.Unlock()
			}
		}
		return nil
	})
}

func compareMessages(messages map[messageKey]webhookMessage, logged map[messageKey]string) error {
	var differing []messageKey
	for key, events := range logged {
		if messages[key].events != events {
			differing = append(differing, key)
		}
	}
	if len(differing) == 0 {
		return nil
	}
	key := differing[0]
	return fmt.Errorf("the webhooks of %d slots are missing or wrong: that of slot %d of %s has the events %q, expected %s",
		len(differing), key.Slot, key.Repository, messages[key].events, logged[key])
}

// findAcknowledgedUpdates compares messages with the clients' record, so it relies on no code of the server.
func (t *Traffic) findAcknowledgedUpdates(messages map[messageKey]webhookMessage) error {
	type repositoryUpdate struct {
		repository string
		historycheck.Update
	}
	counts := map[repositoryUpdate]int{}
	for key, message := range messages {
		var events []struct {
			Updates []struct{ Ref, Old, New string }
		}
		if err := json.Unmarshal([]byte(message.events), &events); err != nil {
			return err
		}
		for _, event := range events {
			for _, update := range event.Updates {
				counts[repositoryUpdate{key.Repository, historycheck.Update{Ref: update.Ref, Old: t.findValue(update.Old), New: t.findValue(update.New)}}]++
			}
		}
	}
	for _, operation := range t.GetOperations() {
		for _, update := range operation.Updates {
			if key := (repositoryUpdate{operation.Repository, update}); operation.Outcome == historycheck.OutcomeOK && update.Old != update.New {
				if counts[key]--; counts[key] < 0 {
					return fmt.Errorf("%s: no webhook has the update of %s by %s", operation.Repository, update.Ref, operation)
				}
			}
		}
	}
	return nil
}

// findValue returns the value of an absent ref unless a client has created the commit hexID.
func (t *Traffic) findValue(hexID string) historycheck.Value {
	id, _ := object.SHA1.ParseID(hexID)
	found, _ := t.commits.findCommit(id)
	return found.getValue()
}
