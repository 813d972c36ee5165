# Drafts of the redesign

These commits are in the history, and their changes are not in the tree. None has passed CI. Cherry-pick each with its unmerged parents.

| Commit | Subject |
|---|---|
| 24b5933 | Draft the move of waves and placement into core/wave |
| 5b3d244 | Make placement, waves and a VM's state depend on its networks |
| 27285bb | Draft the disk of each UEFI VM's variables |
| 81e5c79 | Decide compatibility in one function, and refuse unsafe VMMs |
| eaee4b5 | Draft core/grants and the cleanup at a new generation |
| 9ff49fb | Draft host approval, revocation and the removal guard |
| a7a2fd0 | Draft the state machine and registry of reboot permits |
| bc60fb9 | Check the core's records in every test |
| 5106231 | Save a VM, an attempt, a store or a segment by editing it |
| f0eaacc | Draft a static test of record writes |
| 3abd379 | Draft: release a drain's barrier without a write |
