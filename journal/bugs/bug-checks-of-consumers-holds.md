# Three seeds with consumers failed in the checks, not in the product

- **Found by:** a sweep of 22,200 new seeds. Each was traced on the commit at which it failed.
- **48100024 and 1799613001:** "the status charges no holder". The hold began in the segment in which the window starts, so it kept nothing, and `HELD` was rightly 0. The check allowed one `segment_bytes` for that, but the segment was from before that key had been lowered. It now looks at the node's real segment too.
- **1799613063:** "a node lacks a held offset". The flipped bit was at byte 15,154 of a file whose log ended at byte 10,725, and the log was idle. The node had every record. The ledger takes any flip in the last segment for damage, since later log may cover it; this check now needs a flip inside the saved log.
- **Cost:** none. Neither check accepts a case in which log is kept or damaged.
- **Test:** `sim.TestStoredPlans`. Later changes of timing hide the three failures, so the corrected checks were also run on that commit.
