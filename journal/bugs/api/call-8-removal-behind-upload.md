# CALL-8: `dataset remove` hung behind a waiting, stalled or abandoned upload

- **Found by** three independent testers (models), of the clients, the keystore and call histories.
- **Symptom.** The removal had no response after 75 s, and the dataset's keys stayed announced.
- **Cause.** An upload held the lock of its name while it waited for admission or for its client, and the wait for that lock had no timeout.
- **Fix.** A removal cancels the earlier writes of its name. A cancelled write loses the lock between two commits, even while it is blocked in its input.
  A write that waits for another gets 429 after 30 s, and aborts one that has sent nothing for 20 s.
- **Rejected on paper.** A 20 s idle timeout for every upload would fail slow producers that delay nobody.
- **Cost.** An upload that overlaps a removal fails with 409, and one that waits 30 s behind another must be repeated, which the commands do for files. It also broke piped additions ([CALL-19](call-19-piped-addition-fails.md)). Speed was not measured.
- **Tests.** `TestRemovalCancelsEarlierWrites`, `TestDatasetCallsBehindSlowUpload`, `TestStalledDatasetUploadsYieldToOtherCalls`.
