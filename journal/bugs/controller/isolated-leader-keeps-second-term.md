# An unreachable controller kept its second term

**Found by** a tester (a model) of [the first fix](leader-with-unreachable-api-keeps-term.md). The controller resigned, won the election after its successor's restart, and then no command was answered.

**Cause.** A controller never resigned twice in a row, even if another had led in between.

**Fix.** It resigns again once it has followed another leader.

**Test.** `TestLeaderWithAnUnreachableAPIPortEndsItsTerm` kills successors until the unreachable controller has won again.
