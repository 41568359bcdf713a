// Package advertise encodes ref listings: the advertisement of protocols v0 and
// v1 and the ls-refs response of protocol v2. It encodes and compresses each
// run of refs once, so a listing costs time per changed run.
package advertise

import (
	"regexp"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// placeholderName is the name on the line that carries the capabilities if there is no ref.
	placeholderName = "capabilities^{}"
	// haveName is the name on a line that tells a pusher of an object that it need not send.
	haveName = ".have"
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
	// CredentialIssuedAt, unless zero, suggests when a pusher has cloned.
	CredentialIssuedAt time.Time
	// ConfirmAccess, if not nil, fails if the credential of a pusher is revoked. It precedes any write that an advertisement causes.
	ConfirmAccess func() error
}

// PlanPush returns the advertisement of git-receive-pack. It adds the
// object-format and agent capabilities. A repository that does not exist offers
// both object formats, and its first push chooses one. If the client may
// write only writablePatterns, the advertisement omits most other refs.
func PlanPush(refs repostate.RefView, client Client, capabilities protocol.Capabilities, writablePatterns []string) *Listing {
	capabilities, placeholder := append(slices.Clip(capabilities), "object-format="+refs.Format.String()), placeholderName
	if refs.AcceptsAnyFormat() && !rejectsSecondFormat.MatchString(client.UserAgent) {
		capabilities = append(capabilities, "object-format="+object.SHA256.String())
		if misreadsPlaceholder.MatchString(client.UserAgent) {
			placeholder = haveName
		}
	}
	listing := startAdvertisement("git-receive-pack", client, styleUnpeeled, capabilities)
	if len(writablePatterns) > 0 {
		listing.addNarrowedRefs(refs, writablePatterns)
	} else {
		listing.addRange(refs, repostate.NewPrefixRange(""))
	}
	listing.addPendingCapabilities(refs.Format, placeholder)
	listing.idSize = refs.Format.Size()
	listing.AddFormerHeads(refs.HeadHistory.OlderHeads.IDs, refs.HeadHistory.FormerIDs)
	return listing
}

// PlanFetch returns the v0 or v1 advertisement of git-upload-pack. It adds
// the symref, object-format and agent capabilities.
func PlanFetch(refs repostate.RefView, client Client, capabilities protocol.Capabilities) *Listing {
	capabilities, headID := slices.Clip(capabilities), refs.GetHeadID()
	if !headID.IsZero() {
		capabilities = append(capabilities, "symref=HEAD:"+refs.Head)
	}
	listing := startAdvertisement("git-upload-pack", client, stylePeeledLine, append(capabilities, "object-format="+refs.Format.String()))
	if !headID.IsZero() {
		listing.addRef(repostate.Ref{Name: "HEAD", ID: headID})
	}
	listing.addRange(refs, repostate.NewPrefixRange(""))
	listing.addPendingCapabilities(refs.Format, placeholderName)
	return listing
}

func startAdvertisement(service string, client Client, style lineStyle, capabilities protocol.Capabilities) *Listing {
	listing := &Listing{style: style, acceptsGzip: client.AcceptsGzip, capabilities: "\x00" + capabilities.String() + " " + protocol.AgentCapability}
	if client.HTTP {
		listing.text = append(pktline.AppendLine(nil, "# service=", service), pktline.FlushPacket...)
	}
	if client.Version == protocol.Version1 {
		listing.text = pktline.AppendLine(listing.text, "version 1")
	}
	return listing
}

// addPendingCapabilities adds a line for the capabilities, unless that of a ref carries them.
func (l *Listing) addPendingCapabilities(format object.Format, name string) {
	if l.capabilities != "" {
		l.text, l.capabilities = pktline.AppendLine(l.text, format.FormatID(object.ID{}), " ", name, l.capabilities), ""
	}
}
