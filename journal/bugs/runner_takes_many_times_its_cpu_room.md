# A runner took many times its room

- **Found by:** A model that overloaded the cluster
- **How it showed:** One core took about 190 runs in place of 35.
- **Cause:** Every gateway claimed all the room that it saw.
- **Fix:** Each claims its part at a time. The runner then took 49.
- **Test:** `tests/protocol/test_overload.py`: test_a_gateway_claims_only_its_part_of_the_runners_room.
- **Cost:** A burst may take more rounds of claims.
