package archive

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// s3Signer signs only the headers that decide what a request does. A proxy may change any other, such as Accept-Encoding.
type s3Signer struct{ signer *v4.Signer }

func newS3Signer() s3Signer {
	return s3Signer{v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })} // S3 escapes a path once.
}

// isSignedHeader takes a canonical name. The library adds Host and Content-Length.
func isSignedHeader(name string) bool {
	return strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "Content-") || name == "If-None-Match" || name == "Range"
}

// SignHTTP implements s3.HTTPSignerV4.
func (s s3Signer) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string,
	signingTime time.Time, options ...func(*v4.SignerOptions),
) error {
	header := request.Header
	request.Header = header.Clone()
	maps.DeleteFunc(request.Header, func(name string, _ []string) bool { return !isSignedHeader(name) })
	err := s.signer.SignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
	maps.Copy(header, request.Header)
	request.Header = header
	return err
}
