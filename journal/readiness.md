# One judgment of whether a member could lead or be synchronous

## The problem

Nine reproductions showed planned steps that exited with 0 and stopped a log's writes or a database's commits. Each caller had its own idea of a usable member, and most meant "it answers".

## The design

`primary.assessReadiness` is the only judgment, and `wire.Readiness` its result. It has one field for each obstacle, because the callers differ in what they can wait for:

| Caller | Counts | Effect |
|---|---|---|
| Choice of a synchronous standby | Space, login | A candidate without space replaces no standby that serves. One without a login is the last choice among the fit. |
| Handover: switchover, drain, retirement, move | Space, login | It waits, or takes another successor. A named target is canceled after 5 s, with the reason. |
| Guard of a removal | Space | Refused. A lag only makes the removal wait. |
| Guard of a raise | All but the login | Refused, since writes would wait at once. |
| `upgrade status` | All | The restart is blocked. |
| `check --assume-lost`, and the policy that an override fits | Space; the prediction also the login | A lag ends by itself, so it does not count. |

A login counts only while the primary has one. Otherwise a database that is down would block every drain.
Space and login block no handover while writes are refused anyway.

## Options

- **Let the witnesses know each readiness.** A rebalance could then avoid an unfit target, instead of trying it once. That adds a report for each replica to every probe, and the primary must check again anyway. The placer only remembers a canceled handover until the rebalance ends.
- **Hand over only to a standby with its whole history.** A move would then wait for ever while some history is unavailable. The test is whether the missing log fits in the free space. It is made for each log, so several logs that fit one by one can still fill a disk together.
- **Test the login only in the commit set, as before.** A target would have to enter the commit set to be refused, and `check` could not warn of a new node. Every sync-eligible member now tests it.
- **Use the primary's "caught up" alone in the commands.** It allows 1 MiB and 50 ms of writes, so bursts would refuse commands at random. They also require a lag of over 1 s.

A first version canceled the retirement of any member that the placement selects. With `replicas all` that undid a plain removal, so it now needs a staying member that the placement does not select.

## Cost

- Each sync-eligible member opens one connection to its database every 30 s, or every 2 s while that fails.
- A new term waits 1 s before it takes a full standby that was not in the commit set. That standby only lets the log serve reads.
- A primary that is stopped with SIGTERM and has no successor with a login waits for the drain's timeout.
- At cluster version 1 the primary does not learn of logins, and a retirement outside the commit set cannot be undone. The commands read the standbys' own reports instead.
