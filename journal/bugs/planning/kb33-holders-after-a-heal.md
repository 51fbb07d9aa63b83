# KB33: keys lack holders for over a grace after a partition heals (open)

**Found by** `virtual/fleet-heal`, in 3 of 32 seeds at `ea8673d`.

**Symptom.** Up to 16 checks had 14 holders. Now seed 1 passes with 16 holders, in 217 CPU-seconds, and so do seeds 1 to 3 of `reduced/fleet-heal`. So few runs cannot show a fix.
A harsher case fails in every run: half of 100 peers heal and take 30 s a record, and 6% of the checks fail.

**Cause.** A newcomer among the healed peers needs longer for its records than the grace: 2.6 h in that case (calculated). No order of work can change that, and the keys were accepted before.

**Fix.** None was tried for the milder case, where three to six newcomers of 25 minutes coincide.

**Test.** The expected failure `open/heal-to-slow-peers`.
