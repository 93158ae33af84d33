package httpapi

import (
	"net/http"
	"strconv"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

func (a *witnessAdminAPI) handleGetBootstrapTicket(writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	return writeJSON(writer, admin.BootstrapMessage{Ticket: a.server.GetBootstrapTicket()})
}

func (a *witnessAdminAPI) handleBootstrap(writer http.ResponseWriter, request *http.Request) error {
	var body admin.BootstrapMessage
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	start, err := a.server.AcceptGenesis(body.Ticket, body.Configuration)
	if err != nil {
		return err
	}
	defer start()
	// start closes the connection, so the whole response must be sent before it.
	const response = "{}"
	writer.Header().Set("Content-Type", mediaTypeJSON)
	writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	_ = responseSender{writer}.Send([]byte(response)) // A failure to write cannot be reported.
	return nil
}
