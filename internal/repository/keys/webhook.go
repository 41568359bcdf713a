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

// ReceiptStream separates the receipts of the two receivers of a repository's events.
type ReceiptStream string

// The values begin the last segment of a receipt's key.
const (
	FleetReceipts     ReceiptStream = ""
	NamespaceReceipts ReceiptStream = "namespace-"
)

// GetPrefix returns a prefix of the receipts of repository in s.
func (s ReceiptStream) GetPrefix(repository reponame.Name) string {
	return GetPrefix(WebhooksRoot, repository) + string(s)
}

// GetKey returns the key of the receipt for firstSlot through lastSlot.
func (s ReceiptStream) GetKey(repository reponame.Name, firstSlot, lastSlot uint64) string {
	return fmt.Sprintf("%s%010x-%010x", s.GetPrefix(repository), firstSlot, lastSlot)
}

// ParseReceiptKey returns the slots of a receipt in either stream.
func ParseReceiptKey(key string) (firstSlot, lastSlot uint64, ok bool) {
	repository, name, _ := splitKey(key)
	stream := FleetReceipts
	if strings.HasPrefix(name, string(NamespaceReceipts)) {
		stream = NamespaceReceipts
	}
	firstDigits, lastDigits, _ := strings.Cut(name[len(stream):], "-")
	firstSlot, _ = parseNumber(firstDigits)
	lastSlot, _ = parseNumber(lastDigits)
	return firstSlot, lastSlot, firstSlot <= lastSlot && key == stream.GetKey(reponame.Name(repository), firstSlot, lastSlot)
}
