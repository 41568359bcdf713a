package api

import (
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/transport/auth"
)

// everyRepository is a name that only the patterns of all repositories match.
const everyRepository = "*/*"

func createRevocation(c *call) error {
	// A subject, and a token that names a namespace, may have access to any other namespace.
	if err := c.grant.Authorize(everyRepository, auth.ScopeAdmin); err != nil {
		return err
	}
	var body struct {
		Token      string `json:"token"`
		Subject    string `json:"subject"`
		Namespace  string `json:"namespace"`
		TTLSeconds uint32 `json:"ttl_seconds"`
		Replace    bool   `json:"replace"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	request := auth.RevocationRequest{
		Token: body.Token, Subject: body.Subject, Namespace: body.Namespace, TTL: time.Duration(body.TTLSeconds) * time.Second, ReplacesEarlier: body.Replace,
		IsFromRemoteHost: true, ID: uint64(c.getRequestID()),
	}
	if err := request.Validate(); err != nil {
		return newBadRequest("%w", err)
	}
	result, err := c.Revocations.Revoke(c.ctx, request)
	return c.writeResult(http.StatusCreated, result, err)
}
