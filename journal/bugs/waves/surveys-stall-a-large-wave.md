# Surveys stalled a large wave

**Found by** the fleet benchmark, with 10,000 hosts and disks of 40 segments, on an overloaded machine. In one of two runs the first wave started no attempt for over 200 s.

**Cause.** A wave surveyed the disks of all its 11,000 VMs at once, and the leader verifies a signature for each replica. Answers later than 10 s were dropped and asked for again, which kept the backlog. A result also expired unless its VM got a slot within 2 s, and each waiting VM polled five times a second. This was read from the code and reproduced in the test, not profiled.

**Fix.** Waves start no survey while 2,048 segments are in one, and a result is applied when it arrives. The limit alone was slower than before in the test, since results expired behind it. A large wave's VMs poll less often.

**Cost.** With 40 segments a disk, that wave kept about 190 of its 500 slots in use.

**Test.** `TestDrainEndsIfItsSurveysExceedTheirTimeoutTogether`.
