# Two reproductions failed by chance on a busy machine

- **Found by** CI.
- **How it showed.** The test of EXISTS within thirty days gave up because its controls took 15.4 s, against 15. That of `declare-lost` after a move killed its standby too early, so the move was rightly refused. Neither bug had come back.
- **Cause.** The first judged its controls by the clock. The second has to hit a window of half a second, and the runner took a miss for a failure.
- **Fix.** The controls only have to answer; the statement under test keeps its 40 s. A staging that misses says so with `rig.missed`, and is staged again, up to four times. A verdict, a failed control or a crash is never run again.
- **Test.** Both reproductions, which still show on 0.3.0.
- **Cost.** A miss costs another run of that test.
