# A test of accepted losses corrupted a file without edits

**Found by** the full CI, in `ReplicaCopyTest.stopsAfterAnAcceptedLossUntilItIsCopiedAgain`: no range was blocked after the corruption.

**Cause.** The test corrupted the middle of log file 5. On the replica's site that file has no edit, so the corrupt chunk was its link. The descriptor of a closed segment now repeats the header and the link, so the seal succeeded, correctly, and nothing was lost.

**Fix.** This test and `ReplicaGapTest.drainedPrimaryThatLosesEditsBeforeItsDemotionIsCopiedAgain` corrupt a known edit, as `RejoinTest` does. Their assertions are unchanged, and so is the product.
