package main

import (
	"crypto/ed25519"
	"errors"
	"net/url"
	"time"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/auth"
)

type httpFlags struct {
	Listen         string `default:"127.0.0.1:8080" help:"HTTP address. Use :8080 for every interface."`
	PublicURL      string `name:"public-url" placeholder:"URL" help:"Base URL at which clients reach the server, for Git LFS and redirects. The default is each request's host."`
	TLSCertificate string `name:"tls-certificate" and:"tls" type:"path" placeholder:"FILE" help:"PEM certificate chain. Enables HTTPS and HTTP/2."`
	TLSKey         string `name:"tls-key" and:"tls" type:"path" placeholder:"FILE" help:"PEM private key of the certificate."`

	TrustedProxy []auth.AddressRange `placeholder:"CIDR" help:"Address or CIDR block of HTTP proxies that append their peer to X-Forwarded-For. Only for the source-address of SSH certificates in Git LFS requests. Repeatable."`
}

func (f *httpFlags) checkPublicURL() error {
	parsed, err := url.Parse(f.PublicURL)
	if f.PublicURL != "" && (err != nil || parsed.Host == "" || parsed.User != nil || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return errors.New("--public-url must have the form https://HOST[:PORT][/PATH], without credentials")
	}
	return nil
}

type accessFlags struct {
	VerificationKey     []string      `type:"path" placeholder:"FILE" help:"PEM file of public keys that verify tokens. Repeatable, for rotation."`
	JWKSURL             string        `name:"jwks-url" placeholder:"URL" help:"JSON Web Key Set whose Ed25519 keys also verify tokens."`
	JWKSRefreshInterval time.Duration `name:"jwks-refresh-interval" default:"1m" positive:"" help:"Time between fetches of --jwks-url."`
	AnonymousAccess     auth.Scope    `default:"none" help:"Scope of clients without a token, on every repository: none, read, write or admin."`
}

func (f *accessFlags) loadVerificationKeys() ([]ed25519.PublicKey, error) {
	if len(f.VerificationKey) == 0 && f.JWKSURL == "" && f.AnonymousAccess == auth.ScopeNone {
		return nil, errors.New("no key to verify tokens with: run 'packlog key generate FILE' and pass --verification-key FILE.pub, " +
			"or allow clients without a token with --anonymous-access read, write or admin")
	}
	return auth.LoadVerificationKeys(f.VerificationKey...)
}

type cacheFlags struct {
	MemoryCacheSize        byteSize `placeholder:"SIZE" positive:"" help:"Memory for pack data and indexes. The default is 1/8 of --memory-limit."`
	ResultCacheSize        byteSize `placeholder:"SIZE" positive:"" help:"Memory for the pack plans that identical fetches share. The default is 1/32 of --memory-limit."`
	StateCacheSize         byteSize `placeholder:"SIZE" positive:"" help:"Memory for the refs of recently used repositories. The default is 1/32 of --memory-limit."`
	AdvertisementCacheSize byteSize `placeholder:"SIZE" positive:"" help:"Memory for encoded ref listings. The default is 1/128 of --memory-limit."`
	DiskCacheSize          byteSize `default:"10GiB" help:"Disk space for pack data that memory evicts. 0 turns the disk cache off."`
	CacheDirectory         string   `type:"path" placeholder:"DIR" help:"Directory of the disk cache. The default is the system's temporary directory."`
	spoolFlags
}

type timeoutFlags struct {
	HeaderTimeout time.Duration `default:"30s" positive:"" help:"Limit on a new connection's handshake and on an HTTP request's header."`
	IdleTimeout   time.Duration `default:"2m" positive:"" help:"Limit on each wait for an HTTP client to send or accept bytes."`
	DrainDelay    time.Duration `default:"2s" help:"After SIGTERM, how long to keep accepting requests while /readyz fails."`
	DrainTimeout  time.Duration `default:"5m" positive:"" help:"After that, the limit on the wait for requests in flight."`
}

type limitFlags struct {
	MaxPushSize         byteSize `default:"2GiB" positive:"" help:"Size of a pushed pack."`
	MaxObjectSize       byteSize `default:"1GiB" positive:"" help:"Inflated size of one object."`
	MaxParsedObjectSize byteSize `default:"64MiB" positive:"" help:"Inflated size of one commit, tree or tag."`
	MaxDeltaBaseSize    byteSize `default:"512MiB" positive:"" help:"Inflated size of a pushed delta and of its base."`
	MaxInflatedSize     byteSize `default:"128GiB" positive:"" help:"Inflated size of all objects of a push."`
	MaxObjectCount      int64    `default:"10000000" positive:"" help:"Objects in a push."`
	MaxDeltaDepth       int64    `default:"10000" positive:"" help:"Length of a pushed delta chain."`
	MaxCommandCount     int      `default:"500000" positive:"" help:"Ref updates in a push."`
	MaxCommandListSize  byteSize `default:"128MiB" positive:"" help:"Size of the ref updates of a push."`
	MaxRefNameLength    int      `default:"1024" positive:"" help:"Bytes in a ref name."`
	MaxPushOptionsSize  byteSize `default:"64KiB" positive:"" help:"Size of the options of a push."`
	MaxNegotiationSize  byteSize `default:"64MiB" positive:"" help:"Size of a fetch request, after decompression."`
	MaxLFSObjectSize    byteSize `name:"max-lfs-object-size" default:"5GiB" positive:"" help:"Size of a Git LFS object."`
	MaxAPIRequestSize   byteSize `name:"max-api-request-size" default:"64MiB" positive:"" help:"Size of the body of an API request."`
}

func (f *limitFlags) getPushLimits() ingest.Limits {
	return ingest.Limits{
		Limits: pack.Limits{
			MaxPackSize:         int64(f.MaxPushSize),
			MaxObjectSize:       int64(f.MaxObjectSize),
			MaxParsedObjectSize: int64(f.MaxParsedObjectSize),
			MaxInflatedSize:     int64(f.MaxInflatedSize),
			MaxObjectCount:      f.MaxObjectCount,
			MaxDeltaBaseSize:    int64(f.MaxDeltaBaseSize),
			MaxDeltaDepth:       f.MaxDeltaDepth,
		},
		MaxCommandCount:    f.MaxCommandCount,
		MaxCommandListSize: int64(f.MaxCommandListSize),
		MaxRefNameLength:   f.MaxRefNameLength,
		MaxOptionsSize:     int(f.MaxPushOptionsSize),
	}
}
