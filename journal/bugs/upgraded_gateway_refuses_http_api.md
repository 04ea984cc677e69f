# During a rolling upgrade, an upgraded gateway refused good HTTP requests

- **Found by:** A model that tested the operator's tools
- **How it showed:** While one gateway of 86da5a3f was left, `POST /v1/runs` at an upgraded one got 400, and `cluster team list` on its machine exited with 2.
- **Cause:** Both ask through a client, which took one old gateway's refusal of its protocol for the cluster's.
- **Fix:** A client goes on to the next gateway after a 404, and gives up at once only if all give that.
- **Test:** `tests/client/test_api.py`.
- **Cost:** A client that is newer than all gateways, one of which is down, is refused after 10 s.
