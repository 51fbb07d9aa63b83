# Keys that overtake a backlog

## Problem

A watermark releases a region's keys in the order of their commits. A key that is removed and provided again behind a large call is still findable through its earlier records,
so the oracle counts it as due after a grace. But it was held for hours, newcomers never got it, and it fell to 6 holders ([findings 19 and 37](promise-check.md)).

## Options

| Option | Outcome |
|---|---|
| Give the key its earlier sequence | Not built: the ledger would overstate for every peer that was filled during the absence |
| Refuse keys during a long backlog, as under `--max-bandwidth` | Not built: the scenario would pass only because the key is not saved |
| Release the key's whole bucket | Not built: at 900 million keys one key costs 13,700, and each bucket splits ledger entries |
| Release sparse segments after 30 min | The earlier rule. It helps only behind the release cursor, and was removed |
| **Carry selected held keys on ordinary visits, outside the ledger** | Kept. It costs no dial, and an error in the selection cannot make the ledger overstate. The keys are sent twice |

## Steps

All figures are measured in virtual time with the promise check's harness, on a link of 1,500 bytes/s. *Full restore* removes 15,000 of 16,000 keys for 90 min.

| Step | Result |
|---|---|
| 1. Small commits are express | The original scenario fails 0 of 13 runs, against 15 of 24. A stream of small calls uses up the budget, and 5 of 10 runs fail |
| 2. The keystore remembers deletions, and restored keys have their own budget | That stream: 0 of 10. 4,000 restored keys inside a large call: 3 of 3 fail |
| 3. That budget holds a grace of throughput | 4,000 keys: 0 of 6. Full restore: 4 of 4 fail, for 3 to 6% of the samples |
| 4. A restored key goes only to peers whose ledger entry was written since its removal | Full restore: 2 of 8 fail. In one, express keys delayed all repairs for two hours, and keys that were never removed fell to 14 holders |
| 5. Express keys follow missing ones, and count toward the size of an assignment | Full restore: 0 of 6 fail on 480 sessions and 2 of 6 on two, for 35 min. No other key is affected |
| 6. Renewals of stock peers do not count as omissions | Two sessions: 1 of 6 fails, for a few keys |
| 7. Outdated entries of an earlier assignment count as omissions | Two sessions: 0 of 8 fail. 10,000 keys that were absent for 7 h go to every holder, and 12 of 12 runs fail |
| 8. Earlier records are trusted after up to 13 h of absence, not 6.5 h | 7 h: 1 of 4 fails, for 6 samples just after the grace |
| 9. A large restore starts after 1 min, not 15 | 7 h with 4 sessions and slow peers: 1 of 18 fails in the [promise check](promise-check.md), and 1 of 10 afterwards. Absences of 10 h and 16 h fail 5 of 24, with as few as 6 holders |
| 10. Restored keys are a lack that queues the peer, and are ranked by their remaining holders. Step 9 is removed | 7 h, 10 h and 16 h: 0 of 27 fail. The two parts were not measured separately. Without churn, absences of 22 h to 40 h fail 9 of 9, with no holder |
| 11. A large restore moves the release cursor to the records that expire next | Still 6 of 6. Wrong guess: the cursor takes one slice of each region in turn, so its start does not matter. Removed |
| 12. A slot whose earlier records expire within the grace is released first. The bound of step 8 is removed | Without churn: 0 of 6. With churn: 1 of 36, with batch peers and 11 holders |
| 13. Only certain omissions can disqualify a key (515205f) | The check's 71 earlier runs pass. Its new scenarios fail: a backward clock step, keys that no slot had renewed, and 65,000 keys in calls of 10, a regression |
| 14. Removes are dated by their commit, on the planner's clock. Keys past their slot's expiry go to every holder | The first two pass 12 of 12 each. 20,000 keys fail again, because the duplicates delay the expiring slots |
| 15. Findable keys need no budget, which had shrunk with the window | Calls of 10: 0 of 4 fail, against 6 of 7. With cheaper scans they take 10 to 15 CPU-s, against 31 to 39 |
| 16. Expiring slots go before duplicates and keep a share of the throughput (2137940) | Outages and clock steps pass. Batch peers under churn fail up to 3 of 6, and a first announcement of 9,000 keys 3 of 3 |
| 17. A renewal by digest counts as a certain omission, and a repeated bulk load gets no duplicates | 14 of 18 fail. Not committed. The test's batch peers turned out to delete nothing, so the first part was not judged fairly |
| 18. **Each key is renewed a grace before its own records expire.** Steps 12 and 16 are removed | Batch peers under churn: 0 of 6. The 9,000 keys: 0 of 2 on fast peers, 1 of 2 with slow ones, 2 of 2 with batch peers |
| 19. A late renewal counts as risk | The 9,000 keys: 0 of 3 with slow peers, 1 of 2 with batch peers that do delete |
| 20. A large restore counts as saturation, and an uncertain omission is due 30 min later | With those batch peers: 0 of 5. With batch peers that keep removed keys: 4 of 5, for up to 15 min. The parts were not measured separately. See the [promise check](promise-check.md) |

Step 2 was first written around `Provide` and `Remove`. That missed `Sync`, hashed every key again and raced with the commit. The keystore's summary of a commit has none of these problems.

The trace before step 10 showed three slow peers that had joined 2 to 7 h earlier and still lacked a restored key 5 h after its return. Their transfers were ordered by a risk that did not count it.
Counting restored keys as risk at once was not built: most positions would have the highest risk, and the keys that were never removed would lose their order. They count after half of the grace, when few peers still lack them.
Small commits still wait for a visit. Queueing their peers would cost 21 dials for each sparse key, and a full queue stops the release of the backlog.

A key is left to the backlog if 11 of its 20 closest peers certainly lack it. Churn can return a displaced holder to the closest 20, so the bound is not 6. By a rough random-walk estimate, six net returns have a
probability of about 4e-6. Step 12's failure is put down to counting a renewal by digest as an omission, although the peer may have kept the key.

Steps 12 to 16 assumed that records expire in the order of the sweep. A first announcement, an outage and a clock step each break that, and each needed a rule of its own. Releasing a slot also sends its new keys,
which are not urgent. Step 18 reads the send times from the ledger at the remove, and from the bucket's last release. That costs a search for the closest peers, so it is skipped in buckets of over 16 keys: a node with a million keys sends
65,536 within the grace in any order (calculated: 18 kB/s).

## Limits

The deletions are in memory and bounded. Covering the removal and return of a whole archive would need a tombstone for each key on disk, for a TTL. Such keys are announced like new ones, within P2's deadline.
