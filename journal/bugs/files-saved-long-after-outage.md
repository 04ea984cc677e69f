# A run's files were saved minutes after an outage

- **Found by:** A model that tested the quota
- **How it showed:** It stayed `running` for over four more minutes.
- **Cause:** The wait between tries grew without a cap.
- **Fix:** A runner tries every 3 s, and a gateway holds one copy of each piece.
- **Test:** `tests/runner/test_output.py`: test_a_piece_of_a_file_is_offered_soon_after_any_outage.
- **Cost:** None.
