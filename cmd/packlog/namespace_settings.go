package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/alecthomas/kong"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// namespaceSettingsFlags is embedded by the commands for the settings and the usage of one namespace.
type namespaceSettingsFlags struct {
	Namespace string `arg:"" help:"The part of the names before the slash."`
	storeFlags
	outputFlags
}

func (f *namespaceSettingsFlags) runOnNamespace(ctx context.Context, run func(bucket *node.Node, namespace string) error) error {
	namespace, err := reponame.ParseNamespace(f.Namespace)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	bucket, err := f.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	return run(bucket, namespace)
}

func (f *namespaceSettingsFlags) printSettings(output *console, shown tenant.Description) error {
	maxBytes := "none"
	if shown.MaxBytes > 0 {
		maxBytes = strconv.FormatInt(shown.MaxBytes, 10)
	}
	return f.printResult(output, shown, "name:           %s\nread only:      %t\nmax bytes:      %s\nwebhook URL:    %s\nwebhook secret: %s\n",
		shown.Name, shown.ReadOnly, maxBytes, cmp.Or(shown.WebhookURL, "none"), cmp.Or(shown.WebhookSecret, "none"))
}

type namespaceShowCommand struct{ namespaceSettingsFlags }

func (*namespaceShowCommand) Help() string {
	return `Examples:

	packlog namespace show acme --json`
}

func (c *namespaceShowCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = true
	return c.runOnNamespace(ctx, func(bucket *node.Node, namespace string) error {
		settings, err := bucket.Namespaces.LoadSettings(ctx, namespace)
		if err != nil {
			return err
		}
		return c.printSettings(output, settings.Describe(namespace))
	})
}

type namespaceSetCommand struct {
	namespaceSettingsFlags
	ReadOnly   *bool     `negatable:"" help:"Refuse every write through a server."`
	MaxBytes   *byteSize `placeholder:"SIZE" help:"Quota, or 0 for none."`
	WebhookURL *string   `name:"webhook-url" placeholder:"URL" help:"Receiver of the namespace's events, or an empty value for none. Servers post only to an --allowed-remote-host."`
}

// ignoreServerSettings takes the settings of a namespace only from the command line, since serve has flags of the same names.
func ignoreServerSettings(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		isSetting := slices.Contains([]string{"read-only", "max-bytes", "webhook-url"}, flag.Name)
		if parsed.Command() == "namespace set <namespace>" && isSetting && countOccurrences(parsed, flag) == 0 {
			flag.Target.SetZero()
		}
	}
	return nil
}

func (*namespaceSetCommand) Help() string {
	return `It changes only the given settings. Every instance applies them within 10 seconds.

Examples:

	packlog namespace set acme --max-bytes 10GiB --webhook-url https://hooks.example.com/acme
	packlog namespace set acme --no-read-only`
}

func (c *namespaceSetCommand) Run(ctx context.Context, output *console) error {
	if c.ReadOnly == nil && c.MaxBytes == nil && c.WebhookURL == nil {
		return withExitCode(exitcode.Usage, errors.New("expected --read-only, --no-read-only, --max-bytes or --webhook-url"))
	}
	return c.runOnNamespace(ctx, func(bucket *node.Node, namespace string) error {
		settings, err := bucket.Namespaces.UpdateSettings(ctx, namespace, func(settings *tenant.Settings) (err error) {
			settings.ReadOnly = *cmp.Or(c.ReadOnly, &settings.ReadOnly)
			settings.MaxBytes = *cmp.Or((*int64)(c.MaxBytes), &settings.MaxBytes)
			if settings.Webhook, err = webhook.UpdateSubscription(settings.Webhook, *cmp.Or(c.WebhookURL, &settings.Webhook.URL), "", bucket.Clock); err != nil {
				return withExitCode(exitcode.Usage, fmt.Errorf("--webhook-url: %w", err))
			}
			return nil
		})
		if err != nil {
			return err
		}
		return c.printSettings(output, settings.Describe(namespace))
	})
}

type namespaceUsageCommand struct{ namespaceSettingsFlags }

func (*namespaceUsageCommand) Help() string {
	return `It counts each live pack and Git LFS object once, however many forks in the namespace have it.

Examples:

	packlog namespace usage acme --json`
}

func (c *namespaceUsageCommand) Run(ctx context.Context, output *console) error {
	return c.runOnNamespace(ctx, func(bucket *node.Node, namespace string) error {
		usage, err := bucket.Meter.MeasureUsage(ctx, namespace)
		if err != nil {
			return err
		}
		return c.printResult(output, usage, "%d bytes in %d repositories\n", usage.Bytes, usage.RepositoryCount)
	})
}
