package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// httpClient is a client of the HTTP interface, with connections of its own. It
// follows docs/reference/http-api.md and uses none of package httpapi's types.
type httpClient struct {
	log    *logSession
	client *http.Client
}

// httpReply is the union of the JSON bodies and stream lines that the harness reads.
type httpReply struct {
	Outcome     string         `json:"outcome"`
	Code        string         `json:"code"`
	Message     string         `json:"message"`
	Type        string         `json:"type"`
	Producer    string         `json:"producer"`
	Primary     *wire.Endpoint `json:"primary"`
	Offset      ids.Offset     `json:"offset"`
	NextOffset  ids.Offset     `json:"next_offset"`
	SavedOffset ids.Offset     `json:"saved_offset"`
	Count       int            `json:"count"`
	Term        ids.Term       `json:"term"`
	Base64      []byte         `json:"base64"`
	CRC32       uint32         `json:"crc32"`
	Lag         struct {
		Seconds *float64 `json:"seconds"`
	} `json:"lag"`
}

// httpRequest is a GET unless it has a contentType.
type httpRequest struct {
	path        string
	query       url.Values
	contentType string
	body        []byte
}

func (s *logSession) newHTTPClient() *httpClient {
	client := *s.admin.GetHTTPClient()
	client.Transport = client.Transport.(*http.Transport).Clone()
	return &httpClient{log: s, client: &client}
}

func (c *httpClient) close() { c.client.CloseIdleConnections() }

func (c *httpClient) sendRequest(ctx context.Context, address string, description httpRequest) (*http.Response, error) {
	method := http.MethodGet
	if description.contentType != "" {
		method = http.MethodPost
	}
	target := c.log.observer.getURL(address, description.path, description.query)
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(description.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", description.contentType)
	return c.client.Do(request)
}

// fetchReply returns the status 0 and an empty reply if no whole reply arrives.
func (c *httpClient) fetchReply(ctx context.Context, address string, description httpRequest) (status int, reply httpReply) {
	response, err := c.sendRequest(ctx, address, description)
	if err != nil {
		return 0, httpReply{}
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || json.Unmarshal(body, &reply) != nil {
		return 0, httpReply{}
	}
	return response.StatusCode, reply
}

func formatParameter(value any) []string { return []string{fmt.Sprint(value)} }
