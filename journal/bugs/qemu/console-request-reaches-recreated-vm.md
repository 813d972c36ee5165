# A repeated console request was typed into a new VM of the same name

**Found by** a tester (a model) of the clients. After `vm delete` and `vm create`, the new guest ran the command of an earlier `request_id`, once in each boot.

**Cause.** The controller ignored a saved console request of another VM id, and saved no new one because the id existed.

**Fix.** The saved request answers every repetition: with its result, or with `ABORTED` if it has none.

**Test.** `TestRepeatedConsoleRequestReachesNoRecreatedVM`.
