package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/textfile"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

type webhookFlags struct {
	WebhookURL        string `name:"webhook-url" placeholder:"URL" help:"Post the events of every repository to this URL."`
	WebhookSecretFile string `type:"path" placeholder:"FILE" help:"Secrets that sign webhooks and admission requests, one per line. 'packlog webhook secret' prints one."`
}

// loadWebhookEndpoint returns nil if webhooks are off.
func (f *webhookFlags) loadWebhookEndpoint() (*webhook.Endpoint, error) {
	if f.WebhookURL == "" {
		return nil, nil
	} else if f.WebhookSecretFile == "" {
		return nil, errors.New("--webhook-url and --webhook-secret-file must be used together")
	}
	secrets, err := f.readWebhookSecrets()
	if err != nil {
		return nil, err
	}
	endpoint, err := webhook.NewEndpoint(f.WebhookURL, secrets)
	if err != nil {
		return nil, fmt.Errorf("--webhook-url, --webhook-secret-file: %w", err)
	}
	return endpoint, nil
}

func (f *webhookFlags) readWebhookSecrets() (string, error) {
	secrets, err := textfile.Read(f.WebhookSecretFile)
	if err != nil { // The path is omitted, since it may be the secret itself.
		return "", fmt.Errorf("--webhook-secret-file must name a readable file: %w", cmp.Or(errors.Unwrap(err), err))
	}
	return string(secrets), nil
}

type webhookCommand struct {
	Secret  webhookSecretCommand  `cmd:"" help:"Print a new secret for --webhook-secret-file."`
	Disable webhookDisableCommand `cmd:"" help:"Abandon the undelivered events, once no instance has --webhook-url."`
}

type webhookSecretCommand struct{ outputFlags }

func (*webhookSecretCommand) Help() string {
	return `Examples:

	(umask 077; packlog webhook secret > webhook.secret)`
}

func (c *webhookSecretCommand) Run(_ context.Context, output *console) error {
	secret := webhook.NewSecret()
	return c.printResult(output, map[string]string{"secret": secret}, "%s\n", secret)
}

type webhookDisableCommand struct {
	storeFlags
	outputFlags
}

func (*webhookDisableCommand) Help() string {
	return `Examples:

	packlog webhook disable --store s3://bucket/git`
}

func (c *webhookDisableCommand) Run(ctx context.Context, output *console) error {
	bucket, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	if err := webhook.Unsubscribe(ctx, bucket.Store); err != nil {
		return err
	}
	return c.printResult(output, map[string]bool{"enabled": false}, "webhooks are off until an instance starts with --webhook-url\n")
}
