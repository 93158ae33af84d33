package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// BucketCount is the number of parts into which an Inventory divides the logs.
	BucketCount = 64
	// maxInventoryLogs bounds the epochs in one Poll, unless a single bucket has more.
	maxInventoryLogs = 1024
)

// BucketSet has one bit for each bucket.
type BucketSet uint64

// All yields the buckets in ascending order.
func (s BucketSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for bucket := range BucketCount {
			if s&(1<<bucket) != 0 && !yield(bucket) {
				return
			}
		}
	}
}

// Digests has, for each bucket, the XOR of the hashes of its logs and their epochs.
type Digests [BucketCount]uint64

// MarshalText implements encoding.TextMarshaler.
func (d Digests) MarshalText() ([]byte, error) {
	data, err := binary.Append(nil, binary.LittleEndian, d[:])
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digests) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, d[:])
	}
	if err != nil {
		return fmt.Errorf("decode digests: %w", err)
	}
	return nil
}

// Inventory holds the epoch of each replica of one host. The host keeps one of what it has, and each witness one of what the host
// should have. Their digests differ after a lost message, and after a rollback of either side, which a revision number could hide.
// The zero value is empty.
type Inventory struct {
	buckets [BucketCount]Epochs
	digests Digests
}

func hashEpoch(log ids.LogID, epoch ids.Epoch) uint64 {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(log)), uint64(epoch)))
	return binary.LittleEndian.Uint64(sum[:])
}

// Set records the newest epoch that the replica of log knows, or 0.
func (i *Inventory) Set(log ids.LogID, epoch ids.Epoch) {
	i.Delete(log)
	bucket := log % BucketCount
	if i.buckets[bucket] == nil {
		i.buckets[bucket] = Epochs{}
	}
	i.buckets[bucket][log] = epoch
	i.digests[bucket] ^= hashEpoch(log, epoch)
}

// Delete forgets the replica of log, if there is one.
func (i *Inventory) Delete(log ids.LogID) {
	bucket := log % BucketCount
	if epoch, found := i.buckets[bucket][log]; found {
		delete(i.buckets[bucket], log)
		i.digests[bucket] ^= hashEpoch(log, epoch)
	}
}

// GetBucket returns the epochs in one bucket. The caller must not modify them.
func (i *Inventory) GetBucket(bucket int) Epochs { return i.buckets[bucket] }

// FindDifferences returns the buckets whose digests differ from other.
func (i *Inventory) FindDifferences(other *Digests) (buckets BucketSet) {
	for bucket := range BucketCount {
		if i.digests[bucket] != other[bucket] {
			buckets |= 1 << bucket
		}
	}
	return buckets
}

// NewPoll returns a poll with the digests, the epoch of ids.DefaultLog, and the epochs in the first of buckets that fit.
// A host's periodic poll has no buckets. The witness's answer names only later buckets, so each exchange ends.
func (i *Inventory) NewPoll(buckets BucketSet) *Poll {
	poll := &Poll{Epochs: Epochs{ids.DefaultLog: i.buckets[0][ids.DefaultLog]}, Digests: new(i.digests)}
	for bucket := range buckets.All() {
		if poll.Buckets != 0 && len(poll.Epochs)+len(i.buckets[bucket]) > maxInventoryLogs {
			break
		}
		poll.Buckets |= 1 << bucket
		maps.Copy(poll.Epochs, i.buckets[bucket])
	}
	return poll
}
