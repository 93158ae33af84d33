# Encrypting the archive

A patient's name could be found with `grep` in the archive. Readers fetch ranges of 256 KiB to 2 MiB of a segment, the uploader judges objects by their listed sizes, and a wrong key must never pass for damage, which the uploader would "repair" and a verification would record.

## The format

| Option | Verdict |
|---|---|
| The bucket's own encryption | It protects nothing from whoever can read the bucket, and a directory has none. |
| age | Its header has a variable size, so a ranged read needs a second request and a listing cannot give the size. With public keys, anyone could forge an object. |
| Tink's streaming AEAD | Its Go API has no ranged read. |
| **DARE 2.0, with `minio/sio`** | Chosen. Packages of 64 KiB with no header of the stream, so a range is one request, and the size is a formula. |

Each object's key is derived from its name, which binds the content to it. A stream also has a random nonce, so a second upload under one name is safe.

## Where the key's ID is

| Option | Verdict |
|---|---|
| A header in the object | An extra request for each first read, and a listing could not tell encrypted objects from older ones. |
| S3 metadata | A directory has none, and copies drop it. |
| **The object's name** | Chosen. The store's wrapper has no state, an operator sees which keys are still needed, and the existing rule for two objects of one range covers two keys. |

The ID is derived from the key. So a wrong key is a missing key, found before any request, and a failed authentication always means a changed object.

The policy names the key, and not each node's settings, because a node with an outdated file would otherwise upload plaintext without any sign. Now it reports that it has no access.
For the same reason a restored cluster takes the key of its last segment: it copies every inherited object, and a topology without `archive_key` would have stored them all in the clear.

## The cost

`benchmarks/archive.py --scenarios full --seconds 3`, with and without `--encrypt`, alternately, with SeaweedFS on the same 32-vCPU guest (flush: 0.12 to 0.16 ms). Each run wrote 400 MB/s for 6 s.
After 4 s the archive was 1,267 to 1,368 MB behind without encryption, and 1,337 to 1,391 MB with it. It was complete 0 to 5.6 s after the last sample without, and 1.9 to 3.8 s with.
Those ranges overlap, and are too wide to confirm a cost under 10%. On a busy machine, `BenchmarkEncryption` wrote to a directory at 348 MB/s without and 289 with, and one thread decrypted 1.6 GB/s (one run).

## Wrong guesses

- The first version stripped the suffix when it listed backups, but not when it deleted one, which would have left the parts. The pattern of keys now has the suffix, and a test counts the objects after a deletion.
