# INPUT-5: a file that was overwritten during the read passed as complete

**Found by.** An independent tester (a model) of the clients.

**How it showed.** `cp` over a CAR file during `dataset sync` removed about 2,300 of 6,000 keys.

**Cause.** The reader sought past the new end, and took the end of file as the end of a v1 file.

**Fix.** An end before the size at opening is an error. So is another size or modification time after the read, for text and for a redirected standard input too. `--allow-truncated` accepts neither.

**Cost.** One `fstat` a file. `provide` of a file that is being appended to saves what it read and exits with 2.

**Test.** `TestFileThatChangesDuringTheReadIsRefused`.
