// Package advertise encodes ref listings: the advertisement of protocols v0 and
// v1 and the ls-refs response of protocol v2. It encodes and compresses each
// chunk of the ref map once, so a listing costs time per changed chunk.
package advertise

import (
	"regexp"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// misreadsPlaceholder matches git 2.29 to 2.49, and OpenSSH, which hides git's
// version. In a SHA-256 repository, some versions (2.39 does) fail on a
// "capabilities^{}" line with a SHA-1 zero ID. All ignore a ".have" line for an unknown object.
var misreadsPlaceholder = regexp.MustCompile(`^(git/2\.(29|[34][0-9])\.|SSH-2\.0-OpenSSH)`)

// rejectsSecondFormat matches go-git, over HTTP and SSH. It fails if the
// object-format capability appears twice, although the protocol allows that.
var rejectsSecondFormat = regexp.MustCompile(`^(go-git/|git/1\.0$|SSH-2\.0-Go$)`)

// Client describes the receiver of an advertisement.
type Client struct {
	Version protocol.Version
	// HTTP adds the "# service=" header of the smart HTTP transport.
	HTTP        bool
	AcceptsGzip bool
	// UserAgent is the HTTP header, or the SSH identification string.
	UserAgent string
}

// AdvertisePush returns the advertisement of git-receive-pack. It adds the
// object-format and agent capabilities. A repository that does not exist offers
// both object formats, and its first push chooses one.
func (c *Cache) AdvertisePush(state *repostate.State, client Client, capabilities protocol.Capabilities) *Response {
	capabilities = append(slices.Clip(capabilities), "object-format="+state.Format.String())
	builder := startAdvertisement("git-receive-pack", client, styleUnpeeled)
	if state.AcceptsAnyFormat() && !rejectsSecondFormat.MatchString(client.UserAgent) {
		capabilities = append(capabilities, "object-format="+object.SHA256.String())
		if misreadsPlaceholder.MatchString(client.UserAgent) {
			builder.placeholder = ".have"
		}
	}
	builder.addAdvertisedRefs(state, repostate.Ref{}, capabilities)
	return builder.build(c, client.AcceptsGzip)
}

// AdvertiseFetch returns the v0 or v1 advertisement of git-upload-pack. It adds
// the symref, object-format and agent capabilities.
func (c *Cache) AdvertiseFetch(state *repostate.State, client Client, capabilities protocol.Capabilities) *Response {
	capabilities = slices.Clip(capabilities)
	head, hasHead := state.Refs.Get(state.Head)
	if hasHead {
		head.Name = "HEAD"
		capabilities = append(capabilities, "symref=HEAD:"+state.Head)
	}
	builder := startAdvertisement("git-upload-pack", client, stylePeeledLine)
	builder.addAdvertisedRefs(state, head, append(capabilities, "object-format="+state.Format.String()))
	return builder.build(c, client.AcceptsGzip)
}

func startAdvertisement(service string, client Client, style lineStyle) *responseBuilder {
	builder := &responseBuilder{style: style, placeholder: "capabilities^{}"}
	if client.HTTP {
		builder.text = append(pktline.AppendLine(nil, "# service=", service), pktline.FlushPacket...)
	}
	if client.Version == protocol.Version1 {
		builder.text = pktline.AppendLine(builder.text, "version 1")
	}
	return builder
}

// addAdvertisedRefs adds head, unless it is the zero Ref, and every ref of
// state. The first line carries capabilities.
func (b *responseBuilder) addAdvertisedRefs(state *repostate.State, head repostate.Ref, capabilities protocol.Capabilities) {
	suffix := "\x00" + capabilities.String() + " " + protocol.AgentCapability
	chunks := state.Refs.Chunks()
	if len(chunks) == 0 {
		b.text = pktline.AppendLine(b.text, state.Format.FormatID(object.ID{}), " ", b.placeholder, suffix)
		return
	}
	firstRef, firstIndex := head, 0
	if head.ID.IsZero() {
		firstRef, firstIndex = getFirstRef(chunks[0]), 1
	}
	b.text = appendRef(b.text, &firstRef, b.style, suffix)
	for _, chunk := range chunks {
		b.addRefs(chunk, firstIndex, chunk.Len())
		firstIndex = 0
	}
}

func getFirstRef(chunk *refChunk) (first repostate.Ref) {
	for first = range chunk.All() {
		break
	}
	return first
}
