package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/textfile"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// expiredTokenMargin keeps a token's entry until no instance's clock lets a request with the token continue.
const expiredTokenMargin = auth.MaxTimeAfterExpiry + 10*time.Minute

// maxEntryExpiry keeps an entry's time within RFC 3339. A token that expires later is revoked forever.
var maxEntryExpiry = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

type tokenRevokeCommand struct {
	Token         string        `arg:"" optional:"" help:"Token to revoke, or - to read it from standard input."`
	Subject       string        `help:"Revoke every token and SSH credential that this subject has now."`
	RevocationTTL time.Duration `name:"revocation-ttl" help:"With --subject, time until the revocation ends. By default it never does."`
	Replace       bool          `help:"With --subject, end its earlier revocations, even those that would last longer."`
	storeFlags
	outputFlags
}

func (*tokenRevokeCommand) Help() string {
	return `Every instance refuses the credentials within 10 seconds.

Examples:

	packlog token revoke - <leaked-token.txt
	packlog token revoke --subject agent-7`
}

func (c *tokenRevokeCommand) Run(ctx context.Context, output *console) error {
	target, entry, err := c.parseTarget()
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	startedAt := time.Now()
	opened, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer opened.Close()
	// The answer sets opened.Clock.
	if _, err := auth.LoadRevocations(ctx, opened.Store, opened.Clock); err != nil {
		return err
	}
	// 'token create' dates a token by the system clock, so the revocation covers the later of the two clocks.
	skew := opened.Clock.GetSkew()
	readLaterClock := func() time.Time { return time.Now().Round(0).Add(-min(0, skew)) }
	// skew is 0 for a small difference, which the bound of the store's time includes.
	coveredTime := slices.MaxFunc([]time.Time{readLaterClock(), opened.Clock.GetMaxStoreTime(startedAt)}, time.Time.Compare)
	// Issue times are whole seconds, so it also covers all of the current second.
	entry.RevokedAt = coveredTime.Truncate(time.Second).Add(time.Second).UTC()
	entry.ClockLead, entry.ReplacesEarlier = entry.RevokedAt.Sub(opened.Clock.ReadTime()), c.Replace
	if c.RevocationTTL > 0 {
		entry.ExpiresAt = entry.RevokedAt.Add(-max(0, skew).Truncate(time.Second)).Add(c.RevocationTTL)
	}
	if err := revocation.AddEntry(ctx, opened.Store, target, entry); err != nil {
		return err
	}
	if c.Subject != "" { // A token that the caller creates next must be valid.
		ctxtime.Sleep(ctx, entry.RevokedAt.Sub(readLaterClock()))
	}
	result := struct {
		Target revocation.Target `json:"revoked"`
		revocation.Entry
	}{target, entry}
	return c.printResult(output, result, "Revoked %s. Every instance applies that within %s.\n", target, revocation.MaxAge)
}

// parseTarget returns what the command revokes, and for a token the ExpiresAt of its entry.
func (c *tokenRevokeCommand) parseTarget() (revocation.Target, revocation.Entry, error) {
	switch {
	case (c.Token == "") == (c.Subject == ""):
		return "", revocation.Entry{}, errors.New("expected either a token or --subject")
	case c.Subject != "":
		return revocation.NewSubjectTarget(c.Subject), revocation.Entry{}, auth.ValidateSubject(c.Subject)
	case c.Replace:
		return "", revocation.Entry{}, errors.New("--replace needs --subject")
	case c.RevocationTTL > 0:
		return "", revocation.Entry{}, errors.New("--revocation-ttl needs --subject: a token stays revoked until it expires")
	}
	token := c.Token
	if token == "-" {
		input, err := textfile.Decode(os.Stdin)
		if err != nil {
			return "", revocation.Entry{}, err
		}
		token = string(input)
	}
	// A token that was wrapped in a message would parse, and have another ID.
	grant, err := auth.InspectToken(strings.Join(strings.Fields(token), ""))
	if err != nil {
		return "", revocation.Entry{}, err
	}
	var entry revocation.Entry
	if grant.ExpiresAt.Before(maxEntryExpiry) {
		entry.ExpiresAt = grant.ExpiresAt.Add(expiredTokenMargin).UTC()
	}
	return revocation.NewTokenTarget(grant.TokenID), entry, nil
}
