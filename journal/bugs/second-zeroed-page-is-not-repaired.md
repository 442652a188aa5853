# A second member's zeroed page was not repaired

Found by a model, reviewing the fix for reused pages.

**Symptom.** One member lost a page of `results` and was repaired. When another primary lost a different page of that table within
an hour, the scheduler stopped at each read of it, although both standbys had the rows.

**Cause.** `loss_reports` ends a loop of handovers once two members have reported a loss. Its key was the table, so two
independent losses looked like one that had been replicated.

**Fix.** The key is now the error message, which names the row, the TOAST value or the expected checksum.

**Cost.** Schema 14.

**Test.** `test_loss_of_another_row_on_a_second_member_causes_a_handover` in tests/store/test_postgres_reused_pages.py.
