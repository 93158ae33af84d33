# Two `authority rotate trust` at once corrupted the cluster directory

**Found by** a model tester (`concurrent-rotations-corrupt-authority`).

**Cause.** Both staged their files in one directory, and only `bootstrap` took the lock.

**Fix.** Every command that writes a bundle reads the authority and writes under that lock, and waits for it. `standby add` and `witness add` read the authority again after their change,
since a rotation may have advanced meanwhile.

**Cost.** Such commands run one at a time.

**Test.** `provision.TestConcurrentRotationsAgreeOnOneAuthority`.
