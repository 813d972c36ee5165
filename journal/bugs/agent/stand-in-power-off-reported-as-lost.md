# A stand-in that finished its shutdown under the next agent counted as lost

**Found by** a tester (a model) of the handoff, as a lead, and reproduced with the driver and a real guest process.

**Cause.** Only the agent that had sent Shutdown took the exit for a power-off.

**Fix.** The exit cause also comes from the milestone in the guest's lock file, as it does for a guest that has ended before its adoption.

**Test.** `TestShutdownThatEndsUnderTheNextAgentIsAPowerOff`.
