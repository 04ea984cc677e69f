# A run that had acted on a cut stream could not be finished

- **Found by:** A model that tested the quota
- **How it showed:** After `settle --not-done` the new answer led to other side effects, and the run parked as diverged for good.
- **Cause:** That park named no call, so it could not be settled.
- **Fix:** It names the stream, and `settle --done --value` gives an answer that begins as the first did.
- **Test:** `tests/faults/test_cut_short.py`: test_a_run_that_had_acted_on_a_cut_stream_can_be_finished_with_an_answer_that_begins_alike.
- **Cost:** After such a settlement, any divergence needs `settle` rather than `resume`.
