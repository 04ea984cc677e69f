# A POST lookup with the words of a model call overtook the script's writes

- **Found by:** A model that tested the connectors
- **How it showed:** A GraphQL query for a car's stock, with `input` and `model` among its variables, was answered from before
  each sale. The script sold six cars of three.
- **Cause:** Any body with those words in it, at any depth and on any URL, counted as a model call, which no write holds back.
- **Fix:** A request is no lookup only under the quota `model`, on a known route with a model and a prompt, or if it has turns
  with roles.
- **Test:** `tests/early/test_stale_lookups.py`: a lookup with the words of a model call. `tests/dialects/test_dialects.py`.
- **Cost:** A bare prompt to a route that is not known waits for side effects, unless it has the quota `model`.
