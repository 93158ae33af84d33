package admin

import (
	"crypto/x509"
	"errors"
	"strings"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
)

// NoStatusError reports that no process knows a configuration, or none has answered.
type NoStatusError struct {
	problems string
	replies  replySet
}

const noConfigurationProblem = "knows no configuration yet"

func (e *NoStatusError) Error() string {
	message := "no process of the cluster reported its status (" + e.problems + ")"
	if strings.Contains(e.problems, noConfigurationProblem) {
		message += ". A new cluster needs `epochlog bootstrap` after `epochlog init --empty-volumes`, and otherwise the data directory " +
			"of each witness's bundle. One that has lost every disk needs `epochlog init --from-archive`"
	}
	return message
}

// ListDistrustful takes the results of GetStatus, and returns the processes that have rejected the client's certificate in the
// handshake, or have one from an authority that the client lacks. answerCount is the number of those that have answered.
func ListDistrustful(status *Status, err error) (names []string, answerCount int) {
	var replies replySet
	if failure, found := errors.AsType[*NoStatusError](err); found {
		replies = failure.replies
	} else if status != nil {
		replies = status.replies
	}
	for endpoint, reply := range replies {
		_, isInvalid := errors.AsType[*pki.InvalidServerError](reply.err)
		if transport.IsAlert(reply.err) || isInvalid && errors.As(reply.err, new(x509.UnknownAuthorityError)) {
			names = append(names, endpoint.Name)
		} else if reply.err == nil {
			answerCount++
		}
	}
	return names, answerCount
}
