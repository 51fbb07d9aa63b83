# INPUT-16: the shrink guards ran before the earlier calls had taken effect

**Found by.** An independent tester (a model), who read the fixes of [INPUT-7](input-7-shrinking-replacement.md) and [KB2](kb2-input-cut-between-records.md).

**How it showed.** A truncated CAR file replaced a dataset that a slower, earlier call had just filled. `dataset replace` and `dataset sync` exited with 0.

**Cause.** Both compared the file with the dataset's count in a listing. A short input fits the socket's buffers, so that check ended while the request still waited for its turn.

**Fix.** The node repeats the check while the replacement has the dataset's lock. The client ends the body with a comment that names the most keys that it may replace.

**Rejected on paper.** A query parameter, because the size of a pipe is known only at its end. An HTTP trailer, or a wait for `100 Continue`, because a buffering proxy defeats both.

**Cost.** One field in `DatasetOptions`. An older node ignores the comment, so the clients keep their own check.

**Test.** `TestShrinkGuardsCountTheKeysOfEarlierCalls`.
