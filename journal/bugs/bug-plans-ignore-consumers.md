# Plans ignored consumers

- **Found by:** a model tester of clients and consumers.
- **Symptom:** `trim` called held records unreadable, `--allow-history-loss` had the same plan, and `policy set max_hold_bytes` deleted unread records without a word.
- **Cause:** no plan read the consumers in the status.
- **Fix:** the plans of a trim, that key, a deletion and an override name the consumers that keep or lose records, and a trim counts no held log as freed.
- **Cost:** none.
- **Test:** `admin.TestPlansNameTheConsumersThatKeepOrLoseRecords`.
