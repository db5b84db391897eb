package client

import (
	"bytes"
	"io"
	"net/http"
	"slices"
)

// failoverTransport sends a request to one controller after another until one
// gives a response other than "unavailable".
type failoverTransport struct{ pool *pool }

// Do implements connect.HTTPClient.
func (t failoverTransport) Do(request *http.Request) (*http.Response, error) {
	body, err := readRequestBody(request)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	if err := t.pool.waitUntilStarted(ctx); err != nil {
		return nil, err
	}
	var tried []*endpoint
	var unavailable *http.Response
	for ctx.Err() == nil {
		target := t.pool.selectEndpoint(func(e *endpoint) bool { return slices.Contains(tried, e) })
		if target == nil {
			break
		}
		tried = append(tried, target)
		attempt := request.Clone(ctx)
		attempt.URL.Host, attempt.Host = target.address, target.address
		attempt.Body, attempt.GetBody = io.NopCloser(bytes.NewReader(body)), nil
		var response *http.Response
		if response, err = target.Do(attempt); err != nil {
			if ctx.Err() == nil {
				target.demote(healthDisconnected)
			}
			continue
		}
		if unavailable != nil {
			_ = unavailable.Body.Close()
		}
		if response.StatusCode != http.StatusServiceUnavailable {
			return response, nil
		}
		unavailable = response
	}
	switch {
	case unavailable != nil:
		return unavailable, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, err
	}
	return nil, t.pool.getConnectError()
}

func readRequestBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	return io.ReadAll(request.Body)
}
