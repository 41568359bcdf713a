package httpserver

import (
	"context"
	"errors"
	"net/http"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/transport/connlimit"
)

var errUnreadResponses = errors.New("the stream was reset: unread HTTP/2 responses exceed their share of the memory limit")

// responseCharge accounts for the memory of an HTTP/2 response that may wait for flow control.
type responseCharge struct {
	// request is nil unless it uses HTTP/2, and its response has yet to start.
	request      *http.Request
	exceedsShare bool
	// flushesWrites keeps the response from outliving the charge to its tenant, which ends with the handler.
	flushesWrites bool
	isRefused     bool
	omitsBody     bool
	// isAdmittedWrite makes an error count as a successful response, because it may report an unknown outcome.
	isAdmittedWrite bool
	// isAdmittedRead means that the response needs no further charge to its tenant, and so is never reset.
	isAdmittedRead bool
	tenantMeter    *admission.Meter
}

// startResponse charges the share for all responses, and above that the share of the response's tenant. Only its first call has an effect.
func (e *exchange) startResponse() {
	request := e.charge.request
	if request == nil {
		return
	}
	e.charge.request = nil
	connection := getLimitedConnection(request.Context().Value(connectionKey{}))
	if e.status >= http.StatusBadRequest && !e.charge.isAdmittedWrite {
		e.chargeError(connection, request)
		return
	}
	if e.operation == operationOther {
		return
	}
	isAccepted, isWithinShare := connection.ChargeResponse(successStreamBytes+estimateURLBytes(request), watchStream(e))
	if e.charge.exceedsShare = !isWithinShare; !isAccepted {
		e.charge.flushesWrites = e.tryChargeTenant(request)
		e.charge.isRefused = !e.charge.flushesWrites
	}
}

// chargeError omits the body of an error above the share for errors, or refuses it if its client has no token.
func (e *exchange) chargeError(connection *connlimit.Connection, request *http.Request) {
	waitForClose := watchStream(e)
	if connection.ChargeStream(errorStreamBytes+estimateURLBytes(request), waitForClose) {
		return
	}
	e.charge.omitsBody = e.isAuthenticated() && connection.ChargeEmptyResponse(successStreamBytes+estimateURLBytes(request), waitForClose)
	e.charge.isRefused = !e.charge.omitsBody
	for _, name := range []string{"Content-Length", "Content-Type", "Content-Encoding"} {
		e.Header().Del(name)
	}
}

func (e *exchange) isAuthenticated() bool { return e.repository != "" || e.actor != "" }

func (e *exchange) isRead(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead || e.operation == fetchRoute.operation
}

// tryChargeTenant accepts every response to a possible write, which may have been applied.
func (e *exchange) tryChargeTenant(request *http.Request) bool {
	switch {
	case e.charge.isAdmittedRead:
		return true
	case !e.isAuthenticated() && !e.charge.isAdmittedWrite:
		return false
	case e.operation == "api" && e.isRead(request):
		return true // Its handler holds this charge already.
	default:
		return e.chargeTenant(request) == nil || !e.isRead(request)
	}
}

// AdmitResponse charges the tenant of an authorized request that has had no effect yet, if it is a read on a multiplexed
// connection, or if its response is likely to exceed the share for all responses. It fails with admission.ErrOverloaded.
func (e *exchange) AdmitResponse() error {
	request := e.charge.request
	if request == nil {
		return nil
	}
	connection := getLimitedConnection(request.Context().Value(connectionKey{}))
	if e.isRead(request) {
		return e.admitRead(connection, request)
	}
	if connection.MayRefuseResponse(successStreamBytes + estimateURLBytes(request)) {
		if err := e.chargeTenant(request); err != nil {
			return err
		}
	}
	e.charge.isAdmittedWrite = true
	return nil
}

// admitRead charges admission.Streams. Above the tenant's share of that, or if the handler will probably wait for its client, it charges admission.Requests.
// It does not wait, because a waiting handler takes as much memory as a running one.
func (e *exchange) admitRead(connection *connlimit.Connection, request *http.Request) error {
	if connection.IsMultiplexed() {
		meter := admission.NewStreamMeter(e.newTenantContext(request))
		if !connection.MayRefuseResponse(successStreamBytes+estimateURLBytes(request)) && meter.SetSize(readStreamBytes+estimateURLBytes(request)) == nil {
			e.charge.tenantMeter = meter
		} else {
			meter.Close()
			if err := e.chargeTenant(request); err != nil {
				return err
			}
		}
	}
	e.charge.isAdmittedRead = true
	return nil
}

func (e *exchange) newTenantContext(request *http.Request) context.Context {
	ctx := admission.WithRepository(request.Context(), e.repository)
	if e.operation != "api" && e.operation != pushRoute.operation && e.operation != advertisePushRoute.operation {
		ctx = admission.WithPriority(ctx, admission.Low)
	}
	return ctx
}

// chargeTenant is idempotent.
func (e *exchange) chargeTenant(request *http.Request) error {
	if e.charge.tenantMeter == nil {
		e.charge.tenantMeter = admission.NewRequestMeter(e.newTenantContext(request))
	}
	return e.charge.tenantMeter.SetSize(runningStreamBytes + estimateURLBytes(request))
}
