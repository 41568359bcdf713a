package api

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

const namespacePath = "/namespaces/{namespace}"

// NamespaceOptions holds the dependencies of the routes under namespacePath.
type NamespaceOptions struct {
	Directory *tenant.Directory
	Meter     tenant.Meter
	// AllowedHosts holds the hosts that a new webhook URL may name.
	AllowedHosts httpclient.AllowedHosts
	Clock        *objstore.Clock
}

// getEveryRepositoryOf returns a name that only the patterns of all repositories of namespace match.
func getEveryRepositoryOf(namespace string) reponame.Name { return reponame.Name(namespace + "/*") }

// authorizeNamespace returns the namespace in the path if the caller may read all of its repositories.
func (c *call) authorizeNamespace() (string, error) {
	namespace, err := reponame.ParseNamespace(c.request.PathValue("namespace"))
	if err != nil {
		return "", newBadRequest("%w", err)
	}
	return namespace, c.grant.Authorize(getEveryRepositoryOf(namespace), auth.ScopeRead)
}

func getNamespace(c *call) error {
	namespace, err := c.authorizeNamespace()
	if err != nil {
		return err
	}
	settings, err := c.Namespaces.Directory.ReadSettings(c.ctx, namespace)
	if !c.grant.Allows(getEveryRepositoryOf(namespace), auth.ScopeAdmin) {
		settings.Webhook = tenant.Webhook{URL: removeUserInformation(settings.Webhook.URL)}
	}
	return c.writeResult(http.StatusOK, settings.Describe(namespace), err)
}

// removeUserInformation returns address without the user name and the password, either of which may be a credential.
func removeUserInformation(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || parsed.User == nil {
		return address
	}
	parsed.User = nil
	return parsed.String()
}

func putNamespace(c *call) error {
	if err := c.grant.Authorize(everyRepository, auth.ScopeAdmin); err != nil { // A tenant must not lift its own limits.
		return err
	}
	namespace, err := c.authorizeNamespace()
	if err != nil {
		return err
	}
	var body tenant.Description // So the result of a GET is a valid body.
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	if c.body.Size() == 0 { // A script whose GET has failed must not remove the quota and the webhook.
		return newBadRequest("the body is empty: expected the settings as a JSON object, or {} for the defaults")
	}
	if body.MaxBytes < 0 {
		return newBadRequest("invalid max_bytes %d: expected a positive number, or 0 for no quota", body.MaxBytes)
	} else if body.Name != "" && !strings.EqualFold(body.Name, namespace) {
		return newBadRequest("invalid name %.120q: expected the namespace in the path, or no name", body.Name)
	}
	settings, err := c.Namespaces.Directory.UpdateSettings(c.ctx, namespace, func(settings *tenant.Settings) error {
		requests, isCopy := settings.Requests.AddRequest(c.getRequestID(), c.Namespaces.Clock.ReadTime())
		if settings.Requests = requests; isCopy { // A delayed copy must not undo a later change.
			return nil
		}
		subscription, err := webhook.UpdateSubscription(settings.Webhook, body.WebhookURL, body.WebhookSecret, c.Namespaces.Clock)
		if err == nil && subscription.URL != "" && subscription.URL != settings.Webhook.URL { // A host that is no longer allowed must not prevent other changes.
			_, err = c.Namespaces.AllowedHosts.ParseURL(subscription.URL)
		}
		if err != nil {
			return newBadRequest("invalid webhook: %w", err)
		}
		settings.ReadOnly, settings.MaxBytes, settings.Webhook = body.ReadOnly, body.MaxBytes, subscription
		return nil
	})
	return c.writeResult(http.StatusOK, settings.Describe(namespace), err)
}

func getNamespaceUsage(c *call) error {
	namespace, err := c.authorizeNamespace()
	if err != nil {
		return err
	}
	usage, err := c.Namespaces.Meter.MeasureUsage(c.ctx, namespace)
	return c.writeResult(http.StatusOK, usage, err)
}
