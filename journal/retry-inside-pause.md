# A retry timer opened a connection inside a pause

**Found by** CI: `TestPauseOpensNoConnectionAndStartsNoProcess` saw a new socket in a pause, and then failed 23 of 140 runs on a busy machine.

**Cause.** A VM had one retry timer on each host, which repeated every unanswered message. A timer that one attempt had started could fire inside the next attempt's pause, and repeat a Loaded or Running that was microseconds old. A repetition uses a new TLS connection.

**Fix.** Each message has its own timer, which starts when the message is first due. That left one failure in 42 runs on an overloaded machine: the timer of Running starts at Commit, so a slow resume made it repeat too soon. It now waits a whole interval after the first step.

**Test.** `TestTimerOfAnEarlierAttemptRepeatsNoNewMessage` and `TestRunningIsNotRepeatedSoonerAfterASlowResume`, on a virtual clock. The test that found the bug is unchanged.
