package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// silenceTimeout ends a request that makes no progress. No request has a
	// limit on its duration, since uploads yield to commits.
	silenceTimeout = 20 * time.Second
	// The library retries throttling, server errors and lost connections, with jittered backoff.
	maxRequestAttempts = 4
	maxRequestBackoff  = 2 * time.Second
	maxIdleConnections = 4 * maxReadRequests
)

// s3Transport is shared by every store, so that opening one again reuses its connections.
var s3Transport = &http.Transport{
	DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: silenceTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &watchedConn{conn}, nil
	},
	MaxIdleConnsPerHost: maxIdleConnections,
	IdleConnTimeout:     silenceTimeout / 2,
	DisableCompression:  true,
}

// watchedConn fails after silenceTimeout without a read or a write.
type watchedConn struct{ net.Conn }

func (c *watchedConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silenceTimeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c *watchedConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silenceTimeout))
	return c.Conn.Write(data)
}

const writerMetadataKey = "writer"

// processWriterID is shared by every store, since a node opens another when its settings change.
var processWriterID = rand.Text()

// s3Store is a prefix of a bucket.
type s3Store struct {
	client *s3.Client
	bucket *string
	// prefix is empty or ends with a slash.
	prefix   string
	endpoint string
	region   string
	// credentials may be replaced while requests are in progress.
	credentials atomic.Pointer[aws.Credentials]
	// writerID is in the metadata of each object that it creates.
	writerID string
	// partSlots bounds the parts in flight, across uploads.
	partSlots chan struct{}
}

// s3Sender sends each request to the configured endpoint only: it follows no redirect.
type s3Sender struct {
	limit func(context.Context, io.Reader) io.Reader
}

func (s s3Sender) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.Method == http.MethodPut && request.ContentLength > 0 {
		body := &observedBody{ctx, request.Body, request.Body}
		// Each retry to a hung server fills a new socket buffer, which must not keep the queued logs waiting.
		if !strings.HasPrefix(request.Header.Get("Amz-Sdk-Request"), "attempt=1;") {
			body.ctx = context.WithValue(ctx, slotsKey{}, nil)
		}
		if request.Body = body; s.limit != nil {
			body.input = s.limit(ctx, body.input)
		}
	}
	response, err := s3Transport.RoundTrip(request)
	if err == nil {
		response.Body = &observedBody{ctx, response.Body, response.Body}
	}
	return response, err
}

// observedBody counts each read as progress.
type observedBody struct {
	ctx   context.Context //nolint:containedctx // It is that of the request.
	input io.Reader
	io.Closer
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	defer noteProgress(b.ctx)
	return b.input.Read(buffer)
}

func openS3Store(bucket, prefix string, options StoreOptions) (*s3Store, error) {
	settings, err := loadSettings(options.SettingsPath)
	if err != nil {
		return nil, err
	}
	s := &s3Store{
		endpoint: settings.Endpoint, region: settings.Region, bucket: &bucket, prefix: strings.TrimPrefix(prefix+"/", "/"),
		writerID: processWriterID, partSlots: make(chan struct{}, maxConcurrentParts),
	}
	s.setCredentials(settings)
	s.client = s3.New(s3.Options{
		BaseEndpoint: &settings.Endpoint, Region: settings.Region, UsePathStyle: true, DisableS3ExpressSessionAuth: new(true),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return *s.credentials.Load(), nil
		}),
		HTTPClient: s3Sender{options.LimitNetwork}, HTTPSignerV4: newS3Signer(),
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = maxRequestAttempts, maxRequestBackoff, ratelimit.None
		}),
		// Each body has a signed Content-MD5, so it need not be hashed twice.
		APIOptions:                   []func(*middleware.Stack) error{v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware},
		RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
		ContinueHeaderThresholdBytes: -1,
	})
	return s, nil
}

func (s *s3Store) setCredentials(settings Settings) {
	s.credentials.Store(&aws.Credentials{
		AccessKeyID: settings.AccessKeyID, SecretAccessKey: settings.SecretAccessKey, SessionToken: settings.SessionToken,
	})
}

// classifyS3Error adds the sentinel that err stands for. A 409, for a conflicting
// write in progress, has none: the upload is repeated, and then finds the object.
func classifyS3Error(key string, err error) error {
	var code string
	var status int
	if failure, found := errors.AsType[smithy.APIError](err); found {
		code = failure.ErrorCode()
	}
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found {
		status = failure.HTTPStatusCode()
	}
	switch {
	case err == nil:
		return nil
	case code == "NoSuchKey":
		return fmt.Errorf("%s is %w", key, ErrNotFound)
	case code == "InvalidObjectState":
		return fmt.Errorf("%s is %w", key, ErrCold)
	case status == http.StatusPreconditionFailed || code == "PreconditionFailed":
		return fmt.Errorf("%w: %s", ErrExists, key)
	case status == http.StatusInsufficientStorage || strings.Contains(code, "QuotaExceeded"):
		return fmt.Errorf("%w: %w", ErrFull, err)
	case code == "SignatureDoesNotMatch": // The server's own text names only the key.
		return fmt.Errorf("%w: the store computed another signature for %s (%s): either a proxy changes the path, Host or another "+
			"signed header, or region or secret_access_key is not the store's", fs.ErrPermission, key, code)
	case status == http.StatusForbidden:
		return fmt.Errorf("%w: %w", fs.ErrPermission, err)
	default:
		return err
	}
}

func (s *s3Store) GetFingerprint() string { return s.endpoint }

func (s *s3Store) ReadTime(ctx context.Context) (time.Time, error) {
	page, err := s.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{
		Bucket: s.bucket, Prefix: new(s.prefix + identityDirectory + "/"), MaxKeys: new(int32(1)), EncodingType: types.EncodingTypeUrl,
	})
	if err != nil {
		return time.Time{}, classifyS3Error(identityDirectory, err)
	}
	now, isFound := awsmiddleware.GetServerTime(page.ResultMetadata)
	if !isFound {
		return now, errors.New("the store's response has no valid Date header")
	}
	return now, nil
}

// errInterrupted reports a response whose body was cut short, which the library does not retry.
var errInterrupted = errors.New("the download was interrupted")

// isFailedDownload reports a server error or an interruption that outlasted the retries. Throttling says nothing about an object.
func isFailedDownload(err error) bool {
	failure, isResponse := errors.AsType[*smithyhttp.ResponseError](err)
	isThrottled := retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err).Bool()
	return errors.Is(err, errInterrupted) || isResponse && failure.HTTPStatusCode() >= http.StatusInternalServerError && !isThrottled
}

// Read resumes an interrupted download, until maxRequestAttempts in a row have brought no byte.
func (s *s3Store) Read(ctx context.Context, key string, offset int64, buffer []byte) (filledBytes int, err error) {
	for attemptCount := 0; attemptCount < maxRequestAttempts; attemptCount++ {
		var byteCount int
		byteCount, err = s.readRange(ctx, key, offset+int64(filledBytes), buffer[filledBytes:])
		if filledBytes += byteCount; !errors.Is(err, errInterrupted) || ctx.Err() != nil {
			break
		} else if byteCount > 0 {
			attemptCount = 0
		}
	}
	return filledBytes, err
}

func (s *s3Store) readRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	response, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: s.bucket, Key: new(s.prefix + key), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)),
	})
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && failure.HTTPStatusCode() == http.StatusRequestedRangeNotSatisfiable {
		return 0, nil
	} else if err != nil {
		return 0, classifyS3Error(key, err)
	}
	defer response.Body.Close()
	if encoding := aws.ToString(response.ContentEncoding); encoding != "" && encoding != "identity" {
		return 0, fmt.Errorf("the store or a proxy sent %s with Content-Encoding %q, expected the stored bytes", key, encoding)
	}
	length := aws.ToInt64(response.ContentLength)
	if length <= 0 || length > int64(len(buffer)) {
		return 0, fmt.Errorf("the store answered a read of %d bytes of %s with a length of %d", len(buffer), key, length)
	}
	byteCount, err := io.ReadFull(response.Body, buffer[:length])
	if err != nil { // The cause is not wrapped, or io.EOF would pass for the end of a Reader.
		err = fmt.Errorf("%w after %d of %d bytes of %s: %s", errInterrupted, byteCount, length, key, err.Error())
	}
	return byteCount, err
}

// HasOtherWriter reads the object's metadata, since the library or a proxy repeats a commit whose response was lost.
func (s *s3Store) HasOtherWriter(ctx context.Context, key string) bool {
	response, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: new(s.prefix + key)})
	if err != nil {
		return false
	}
	writerID, isFound := response.Metadata[writerMetadataKey]
	return isFound && writerID != s.writerID
}

func (s *s3Store) getMetadata() map[string]string {
	return map[string]string{writerMetadataKey: s.writerID}
}

// List continues after a short page, which a server may return at any time.
func (s *s3Store) List(ctx context.Context, directory, after string, limit int) (entries []Entry, err error) {
	input := &s3.ListObjectsV2Input{
		Bucket: s.bucket, Prefix: new(s.prefix + strings.TrimPrefix(directory+"/", "/")), MaxKeys: new(int32(limit)),
		OptionalObjectAttributes: []types.OptionalObjectAttributes{types.OptionalObjectAttributesRestoreStatus},
		EncodingType:             types.EncodingTypeUrl, // Otherwise one foreign key with a control character makes the page invalid XML.
	}
	if after != "" {
		input.StartAfter = new(s.prefix + after)
	}
	for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages() && len(entries) < limit; {
		page, err := readNextPage(ctx, pages, directory)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			key := strings.TrimPrefix(decodeKey(page, object.Key), s.prefix)
			if key <= after {
				return nil, fmt.Errorf("the store listed %s after %s, expected ascending keys", key, after)
			}
			if after = key; !strings.HasSuffix(key, "/") {
				entries = append(entries, Entry{Key: key, ByteCount: aws.ToInt64(object.Size), StoredAt: aws.ToTime(object.LastModified), IsCold: isCold(&object)})
			}
		}
	}
	return entries[:min(limit, len(entries))], nil
}

func readNextPage(ctx context.Context, pages *s3.ListObjectsV2Paginator, directory string) (*s3.ListObjectsV2Output, error) {
	page, err := pages.NextPage(ctx)
	if err != nil {
		return nil, classifyS3Error(directory, err)
	}
	// The library takes a 200 without a listing for an empty one, which would report every object as lost.
	if page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages() {
		return nil, fmt.Errorf("the store's listing of %s has neither an end nor a continuation token", directory)
	}
	return page, nil
}

func (s *s3Store) ListDirectories(ctx context.Context, directory string) (names []string, err error) {
	input := &s3.ListObjectsV2Input{
		Bucket: s.bucket, Prefix: new(s.prefix + directory + "/"), Delimiter: new("/"), EncodingType: types.EncodingTypeUrl,
	}
	for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages(); {
		page, err := readNextPage(ctx, pages, directory)
		if err != nil {
			return nil, err
		}
		for _, common := range page.CommonPrefixes {
			names = append(names, path.Base(decodeKey(page, common.Prefix)))
		}
	}
	return names, nil
}

func decodeKey(page *s3.ListObjectsV2Output, key *string) string {
	if decoded, err := url.QueryUnescape(aws.ToString(key)); err == nil && page.EncodingType == types.EncodingTypeUrl {
		return decoded
	}
	return aws.ToString(key)
}

// isCold misses the archive tiers of Intelligent-Tiering, which a listing does not show.
func isCold(object *types.Object) bool {
	isRestored := object.RestoreStatus != nil && object.RestoreStatus.RestoreExpiryDate != nil
	return !isRestored && (object.StorageClass == types.ObjectStorageClassGlacier || object.StorageClass == types.ObjectStorageClassDeepArchive)
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: new(s.prefix + key)})
	return classifyS3Error(key, err)
}

func (s *s3Store) AbortUploads(ctx context.Context, directory string, cutoff time.Time) error {
	page, err := s.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: s.bucket, Prefix: new(s.prefix + directory + "/")})
	if err != nil {
		return err
	}
	for _, upload := range page.Uploads {
		if upload.Initiated != nil && upload.Initiated.Before(cutoff) {
			_, abortError := s.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: s.bucket, Key: upload.Key, UploadId: upload.UploadId})
			err = errors.Join(err, abortError)
		}
	}
	return err
}
