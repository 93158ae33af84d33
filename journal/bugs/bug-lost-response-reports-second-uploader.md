# A lost S3 response was reported as a second uploader

- **Found by:** a test with a proxy that drops the responses to successful uploads.
- **Symptom:** `check` warned with `archive_second_uploader`, although one node had uploaded.
- **Cause:** the library repeats the conditional request, and gets 412 for its own object. Each such answer counted as another process's work.
- **Fix:** each object has a random ID of the writing process in its metadata. An existing object counts only if a `HEAD` shows another ID. In a directory, a repeated `link` over NFS is recognized by its inode.
  That check never matched at first, because it asked a closed file for its inode; an independent model tester found that.
- **Rejected:** ignoring a 412 after a retry of the library. A proxy may repeat a request too, and the first attempt then gets the 412.
- **Cost:** one request for each object that exists already. Behind a proxy that removes metadata, a second uploader is not reported; it does no harm.
- **Test:** `archive.TestS3Store`, "a repeated commit is no second uploader" and "another process is a second uploader"; `archive.TestCommitAcceptsOnlyItsOwnExistingLink`.
- **The first reproduction** appended six records at fixed intervals. A new SeaweedFS stalls for about 15 s, so they often shared a segment, and its set-up failed on the earlier release too.
  A corrected copy waits until each record is archived. It showed the fault in 3 of 3 runs of 14876c23, and in none of 9 with the fix; a tenth lost only three responses, which was not traced and did not recur in 20 further runs.
