# Two opposite settlements both succeeded

- **Found by:** A model that tested the operator's tools
- **How it showed:** `--done` was confirmed, and the payment was made again.
- **Cause:** A statement that changed nothing was reported as done.
- **Fix:** Each settlement has a ticket, and is refused unless the run carries that ticket afterwards.
- **Test:** `tests/protocol/test_late.py`: test_of_two_settlements_the_second_is_refused_and_a_repeat_is_not.
- **Cost:** One more read.
