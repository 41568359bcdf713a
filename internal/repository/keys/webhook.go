package keys

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	// WebhooksRoot is the prefix of the receipts, each of which names a range of slots whose events were delivered.
	WebhooksRoot = "webhooks/"
	// WebhookSubscriptionKey holds the time from which events must be delivered.
	WebhookSubscriptionKey = "subscriptions/webhook"
	// WebhookClockKey holds that time by the subscriber's system clock, if that was behind the store's.
	WebhookClockKey = "subscriptions/webhook-clock"
)

// GetReceiptKey returns the key of the receipt for firstSlot through lastSlot.
func GetReceiptKey(repository reponame.Name, firstSlot, lastSlot uint64) string {
	return fmt.Sprintf("%s%010x-%010x", GetPrefix(WebhooksRoot, repository), firstSlot, lastSlot)
}

// ParseReceiptKey returns the slots of a result of GetReceiptKey.
func ParseReceiptKey(key string) (firstSlot, lastSlot uint64, ok bool) {
	repository, name, _ := splitKey(key)
	firstDigits, lastDigits, _ := strings.Cut(name, "-")
	firstSlot, _ = parseNumber(firstDigits)
	lastSlot, _ = parseNumber(lastDigits)
	return firstSlot, lastSlot, firstSlot <= lastSlot && key == GetReceiptKey(reponame.Name(repository), firstSlot, lastSlot)
}
