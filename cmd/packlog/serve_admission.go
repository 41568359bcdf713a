package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/transport/admissionhook"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

type admissionFlags struct {
	AdmissionURL     string        `name:"admission-url" placeholder:"URL" help:"Service that accepts or refuses every write that adds objects. Requires --webhook-secret-file."`
	AdmissionTimeout time.Duration `default:"10s" positive:"" help:"Limit on its answer."`
	// AdmissionFailOpen keeps writes available while the service is not. It is off because unchecked content then becomes
	// readable. Turn it on for a service that only advises. See journal/admission-hook.md.
	AdmissionFailOpen bool `help:"Accept a write after a timeout, a connection error or a status other than 2xx and 4xx."`
}

// loadAdmissionConfig returns nil without --admission-url.
func (c *serveCommand) loadAdmissionConfig() (*admissionhook.Config, error) {
	if c.AdmissionURL == "" {
		return nil, nil
	} else if c.WebhookSecretFile == "" {
		return nil, errors.New("--admission-url requires --webhook-secret-file; 'packlog webhook secret' prints a secret")
	}
	config := &admissionhook.Config{URL: c.AdmissionURL, Timeout: c.AdmissionTimeout, FailsOpen: c.AdmissionFailOpen, SpoolDirectory: c.SpoolDirectory}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("--admission-url: %w", err)
	}
	secrets, err := c.readWebhookSecrets()
	if err != nil {
		return nil, err
	}
	if config.Signer, err = webhook.NewSigner(secrets); err != nil {
		return nil, fmt.Errorf("--webhook-secret-file: %w", err)
	}
	return config, nil
}
