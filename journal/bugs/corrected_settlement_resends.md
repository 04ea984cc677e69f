# Correcting a settlement forgot a raw send

- **Found by:** A model that tested the operator's tools
- **How it showed:** The park said that no side effect had followed, and the send was repeated.
- **Cause:** Only steps with a write's number counted as side effects.
- **Fix:** Unrecorded sends count too.
- **Test:** `tests/script/test_journal.py`: test_an_unrecorded_send_counts_as_a_side_effect_after_a_settlement.
- **Cost:** None measured by itself.
