# A retry timer opened a connection inside a pause

**Found by** CI: `TestPauseOpensNoConnectionAndStartsNoProcess` saw a new socket in a pause, and then failed 23 of 140 runs on a busy machine.

**Cause.** A VM had one retry timer on each host, which repeated every unanswered message. A timer that one attempt had started could fire inside the next attempt's pause, and repeat a Loaded or Running that was microseconds old. A repetition uses a new TLS connection.

**Fix.** Each message has its own timer, which starts when the message is first due. Running is not repeated within one interval of the guest's first step.

**A second cause, in the fault hook.** The test still failed 1 of 147 runs at a load near 100, always with a socket that the destination had dialled. It lists the sockets while the hook holds the attempt at `replay`, after the pause. That hold stops the reader of the attempt's stream, so Acknowledge stays unread, and Running was repeated after one second. A slow listing could see that connection. With a hold of two seconds, the kernel counted exactly one such dial. An attempt that is held at `replay` now repeats nothing, and reports that phase once. Agents without fault injection never had this cause.

**Test.** `TestTimerOfAnEarlierAttemptRepeatsNoNewMessage` and `TestRunningIsNotRepeatedSoonerAfterASlowResume`, on a virtual clock; `TestAttemptThatIsHeldAtReplayOpensNoConnection` and `TestReplayIsReportedOnce`. The test that found the bug is unchanged.
