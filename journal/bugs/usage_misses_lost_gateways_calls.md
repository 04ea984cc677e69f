# Usage missed calls that runners were sending for a lost gateway

- **Found by:** A model that checked the cluster's record
- **How it showed:** With gateways killed under load, a team's usage had 471 of the 480 calls that its server had answered.
- **Cause:** A try that a runner sent was charged only after its end. If its gateway died first, and no other went on with it, nobody charged it.
- **Fix:** Each report lists the tries that have opened since the last, and a try's charge strikes it off. A listed try whose gateway is not live counts in the usage at its likely size.
  Charging each at once, as with tries that a gateway sends, was not chosen: budgets would count every call in flight twice. They already count a lost gateway's whole grant.
- **Test:** `tests/cluster/test_charged_once.py`. With three gateways killed under the same load, usage had all 1,476 calls.
- **Cost:** Migration 350, and a short-lived row for each model call that is open at a report. A call that begins in a lost gateway's last second can still be missed.
