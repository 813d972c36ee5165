# Manifests of snapshots

## Problem

A restore of the controllers lost every later snapshot, although its data was intact. Backups of the controllers are older than the latest snapshots by their nature.

## Options

| Option | Result |
|---|---|
| Adopt a cut that a quorum lists | Unsafe. A later session's watermark passes an abandoned cut, whose writes may be on one replica. The model of snapshots has a wrong read after 18 steps. It also lacks the size and the other disks. |
| The client marks the cut once it is confirmed | Every host needs the upgrade, and the controller may still abandon that cut and take another under the name. |
| A second cut as the mark | It doubles the layers, and has no room for a size. |
| Put the mark into the cut, and copy it with repairs | It changes the log, the wire and each transfer, for something that the controller can send again. |
| **The controller sends a manifest after it has recorded the confirmation** | Chosen. |

## Why it is safe

A manifest leaves only after the write that calls its cut confirmed, and no later leader abandons such a cut. So an adopted snapshot is one that the earlier records would have granted, and its reads follow the same rules, which the model covers: only replicas that list the cut answer, and two must.
The command returns once two replicas of each disk have synced the manifest, so any quorum that can serve the snapshot has one. A new replica gets it at its first report.

## Limits

- A snapshot whose deletion missed a quorum returns after a restore, with its right contents.
- If the controllers are lost, and both holders are replaced before a leader hears them, the cut stays unknown.
- The leader asks for a manifest only for an unknown cut. Reports carry one bit per snapshot.
