# F25: Go called a sound training receipt bad, and Python crashed on it

**Status:** fixed

**Found by:** an independent test of the clients.

Both took every receipt for a score's. Go's `Verify` now returns `ErrTrainingReceipt`, which is no verdict. Python raises a `TallyboardError` that says that the receipt is valid and has no score. Both name `tallyboard verify`.

Tests: `tallyboard.TestATrainingReceiptIsNotCalledBad`, `python/tests/test_training_receipt.py`.
