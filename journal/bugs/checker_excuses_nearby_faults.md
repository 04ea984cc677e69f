# The chaos checker excused a park or a second request because a fault was near

- **Found by:** A model that reviewed the checker
- **How it showed:** A record with a park at another gateway's death passed.
- **Cause:** It did not know which gateway had made a call.
- **Fix:** The simulator logs each call's address, and a fault lists those of its nodes. Only the gateway that was hit explains a park, and only one that lived on out of touch explains a late request.
- **Test:** `tests/faults/test_checker.py`: parked_at_another_gateways_death and its neighbours.
- **Cost:** None.
