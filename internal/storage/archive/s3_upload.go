package archive

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // See takeDigest.
	"encoding/base64"
	"hash"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// partBytes is above S3's minimum of 5 MiB, and 10,000 parts exceed any segment.
	partBytes = 8 << 20
	// maxConcurrentParts makes up for the rate of one connection, about 80 MB/s.
	maxConcurrentParts = 8
	abortTimeout       = time.Second
)

var partBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// s3Upload sends the parts of a large object in parallel, and a small object in
// Commit. Either way, only Commit makes it visible.
type s3Upload struct {
	store *s3Store
	key   string
	ctx   context.Context //nolint:containedctx // It is the lifetime of the upload.
	// uploadID is set from the first part until the upload has ended.
	uploadID *string
	// buffer holds the next part. It is nil after Flush.
	buffer *bytes.Buffer
	// digest follows buffer in Write, so an upload takes about one core at a time. Parts that were hashed in parallel delayed commits.
	digest      hash.Hash
	parts       []*types.CompletedPart
	senders     *errgroup.Group
	partContext context.Context //nolint:containedctx // The first failed part ends it.
	cancel      context.CancelFunc
}

func (s *s3Store) Create(ctx context.Context, key string) Upload {
	u := &s3Upload{store: s, key: key, buffer: takePartBuffer(), digest: md5.New()} //nolint:gosec // It detects damage, not forgery.
	u.ctx, u.cancel = context.WithCancel(ctx)
	u.senders, u.partContext = errgroup.WithContext(u.ctx)
	return u
}

func takePartBuffer() *bytes.Buffer {
	buffer := partBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

// takeDigest returns the Content-MD5 of buffer, the one checksum that every S3 server compares.
func (u *s3Upload) takeDigest() *string {
	defer u.digest.Reset()
	return new(base64.StdEncoding.EncodeToString(u.digest.Sum(nil)))
}

func (u *s3Upload) getKey() *string { return new(u.store.prefix + u.key) }

func (u *s3Upload) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if u.buffer.Len() == partBytes {
			if err := u.startPart(); err != nil {
				return 0, classifyS3Error(u.key, err)
			}
		}
		byteCount := min(len(rest), partBytes-u.buffer.Len())
		u.buffer.Write(rest[:byteCount])
		u.digest.Write(rest[:byteCount])
		rest = rest[byteCount:]
	}
	return len(data), nil
}

// startPart hands the buffer to a goroutine, and takes another.
func (u *s3Upload) startPart() error {
	s := u.store
	if u.uploadID == nil {
		input := &s3.CreateMultipartUploadInput{Bucket: s.bucket, Key: u.getKey(), Metadata: s.getMetadata()}
		created, err := s.client.CreateMultipartUpload(u.ctx, input)
		if err != nil {
			return err
		}
		u.uploadID = created.UploadId
	}
	select {
	case s.partSlots <- struct{}{}:
	case <-u.partContext.Done():
		return context.Cause(u.partContext)
	}
	buffer, digest, uploadID, part := u.buffer, u.takeDigest(), u.uploadID, &types.CompletedPart{PartNumber: new(int32(len(u.parts) + 1))}
	u.parts, u.buffer = append(u.parts, part), takePartBuffer()
	u.senders.Go(func() error {
		defer func() { <-s.partSlots }()
		response, err := s.client.UploadPart(u.partContext, &s3.UploadPartInput{
			Bucket: s.bucket, Key: u.getKey(), UploadId: uploadID, PartNumber: part.PartNumber,
			Body: bytes.NewReader(buffer.Bytes()), ContentMD5: digest,
		})
		if err == nil { // After a failure, the transport may still be reading the buffer.
			part.ETag = response.ETag
			partBuffers.Put(buffer)
		}
		return err
	})
	return nil
}

func (u *s3Upload) Flush() error {
	if u.buffer != nil {
		if err := u.startPart(); err != nil {
			return classifyS3Error(u.key, err)
		}
		partBuffers.Put(u.buffer)
		u.buffer = nil
	}
	return classifyS3Error(u.key, u.senders.Wait())
}

func (u *s3Upload) Commit() error {
	defer u.Abort()
	s := u.store
	if u.uploadID == nil {
		_, err := s.client.PutObject(u.ctx, &s3.PutObjectInput{
			Bucket: s.bucket, Key: u.getKey(), IfNoneMatch: new("*"), Metadata: s.getMetadata(),
			Body: bytes.NewReader(u.buffer.Bytes()), ContentMD5: u.takeDigest(),
		})
		if err == nil {
			partBuffers.Put(u.buffer)
		}
		return classifyS3Error(u.key, err)
	}
	if err := u.Flush(); err != nil {
		return err
	}
	completed := new(types.CompletedMultipartUpload)
	for _, part := range u.parts {
		completed.Parts = append(completed.Parts, *part)
	}
	// The library also finds an error in the body of a 200.
	_, err := s.client.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s.bucket, Key: u.getKey(), UploadId: u.uploadID, MultipartUpload: completed, IfNoneMatch: new("*"),
	})
	if err == nil {
		u.uploadID = nil
	}
	return classifyS3Error(u.key, err)
}

func (u *s3Upload) Abort() {
	u.cancel()
	_ = u.senders.Wait() // Write or Commit has reported the cause.
	if u.uploadID == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), abortTimeout)
	defer cancel()
	// If this fails, AbortUploads removes the parts later.
	_, _ = u.store.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: u.store.bucket, Key: u.getKey(), UploadId: u.uploadID})
	u.uploadID = nil
}
