# Predicting the loss of a site, and recovering all logs by one plan

## Problem

With `sync_sites = 1`, each log needed its own override. Its plan gave the loss as an offset, which tells a DBA nothing. The override could also end
without writes, because too few replicas remained for `sync_standbys`. The packaged sample topology was such a case, and nothing said so beforehand.

## The plan

| Option | Result |
|---|---|
| A dry run on the witnesses for each log, as other commands do with a pattern | Not built. Each waits for a round of the witnesses and two status rounds, and each of those for the lost nodes. At 8 logs at a time, thousands would take many minutes. |
| One change of the witnesses for all logs | Not built. It needs a new kind of change, and a second copy of the checks of an override. |
| **Plan in the client, and commit each log conditionally** | Chosen. |

The client has every replica's report from the two requests for each process that `status` makes, and calls `ChooseBestLog`, as the witnesses do.
A log gets an override only if the witnesses ask for one, and the client's reports do not show a way without loss either. The change names the epoch, the appointee
and its end, so the witnesses refuse it if anything better has appeared. That does not cover a primary or a standby that returns without a new epoch, so the command [plans again before it commits](bugs/bug-stale-recovery-plan.md).

201 logs whose site was frozen took 32 s from the command to writes in all, with 14 processes on three busy cores. Each poll of the plan waits 5 s for a frozen site.
That timeout is long on purpose: a busy survivor that missed it would lower `sync_standbys` needlessly.

The plan lowers `sync_standbys`, and removes none of the lost members, whose disks have the only copy of the lost records. The placement planner [keeps them too](bugs/bug-lowered-sync-standbys-is-forgotten.md).
The plan also covers a log that has a primary
and too few standbys, so a repetition finishes an interrupted run. It never lowers `sync_sites`, which is a promise that the operator has chosen.

A first version pinned the lowering to the override's epoch. The appointee records its baseline in an epoch of its own within 50 ms, so only a log's first change is pinned.

## The loss as a time

The time of the appointee's last record overstates the loss of an idle log by hours. Its staleness is a proven bound instead: it has every record that was saved
longer ago. That is subtracted from the time of the request, not of the reply, so that an error is on the safe side. A restarted appointee has no staleness,
and the last record's time serves then. The LSN is the end of the WAL that the appointee knows to be saved, also a lower bound on what is kept.

## The prediction

`PredictSiteLoss` is a pure function of the configuration and of which processes run, and shares `FitPolicy` with the plan. The simulator loses a site of a random topology,
and requires that writes are absent before the predicted steps and present after them. 700 seeds agreed. The estimate of the lost time is not compared there.

A warning for every log in one site would never end in a cluster that has one site by design, or for a log that an operator has placed so.
So `single_site` is a warning only for `default` in a cluster with several sites.
