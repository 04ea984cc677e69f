# `cluster down` parked runs that made short side effects

- **Found by:** A model that tested the operator's tools
- **How it showed:** Every such run needed an operator after `up`.
- **Cause:** The last gateway went on starting side effects for 15 s, and was killed after 10.
- **Fix:** It reads the trail, and lets go before the next request or command.
- **Test:** `tests/protocol/test_late.py`: test_the_last_gateway_lets_a_script_begin_no_other_side_effect.
- **Cost:** None.
