package httpapi

import (
	"net/http"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func (a *nodeAPI) handleCheckArchive(writer http.ResponseWriter, request *http.Request) error {
	parameters := newQuery(request, "from")
	from := ids.Offset(parameters.getUint("from"))
	if parameters.err != nil {
		return parameters.err
	}
	check, err := a.node.VerifyArchive(request.Context(), from, admin.ArchiveCheckDuration)
	if err != nil {
		return err
	}
	return writeJSON(writer, check)
}
