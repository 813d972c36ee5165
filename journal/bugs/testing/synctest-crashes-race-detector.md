# The race detector crashed in a test with virtual time

CI failed in `rpc/nodelink` with `ThreadSanitizer: CHECK failed`, and 30 reruns passed.

**Cause.** In Go 1.26, a goroutine that receives from an expired channel timer runs that timer itself. Outside a bubble it uses its processor's context of the race detector. Inside one, all timers share `bubble.timers.raceCtx`, so two threads can use one context at once.

**Evidence.** 50 goroutines that receive from expired timers crashed 6 of 6 runs with 8 processors, and 0 of 6 with one.

**Fix.** `virtualtime.RunTest` runs each bubble on one processor, and the linter forbids `synctest.Test` elsewhere. The detector compares the order of events, so it still finds races there.
