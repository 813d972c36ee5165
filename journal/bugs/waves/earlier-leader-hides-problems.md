# During the upgrade, a failed wave had no `problems`

**Found by** a tester (a model) of the operator's tools. With the upgraded command and a leader of 0.4.0, `wave status --output json` printed `"problems": []` for an aborted wave, which is documented to mean a success.

**Cause.** The exit code and the text derive the problems from the other fields. The JSON output printed the leader's field, which 0.4.0 does not set.

**Fix.** The Go client derives `problems` for every wave and drain that a call returns, and sets `is_unproven` if no host is proven. A client in another language still gets the empty fields from such a leader. It costs nothing.

**Test.** `TestResultsOfAnEarlierLeaderHaveTheirProblems`.
