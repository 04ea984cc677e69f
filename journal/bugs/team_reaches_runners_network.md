# A team's script reached its runner's loopback, link-local and private addresses

- **Found by:** A model that read the docs' limits
- **How it showed:** A team's commands and sockets reached all that the runner did. So did its prefetchable requests, which the runner sent unchecked, and all its requests if a gateway shared the machine.
- **Cause:** The walls had no network namespace, and only a gateway on another machine checked addresses.
- **Fix:** [A moat](../scripts-kept-apart.md#the-network) around the walls. One list of rules makes its firewall, and judges what runners and gateways send.
- **Test:** `tests/runner/test_enclosures.py`, its last three. The one with a whole cluster runs in a network of its own, with no way out.
- **Cost:** Runners need `slirp4netns` and `nft`. Each team has its own warm interpreter, with two more processes, and its scripts' own connections pass through one of them. Not timed.
