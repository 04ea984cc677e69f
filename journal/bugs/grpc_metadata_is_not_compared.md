# Grpc metadata is not compared

- **Found by:** A model that tested the connectors
- **How it showed:** Replay gives one account's gRPC answer to another account, and then calls the first again. It exits with 0. Equal gRPC calls for several accounts, which only the metadata names, and a resume that goes through them in another order. Here the order comes from an environment variable. With HTTP headers or Redis databases, that is meant to park.
- **Cause:** script/boundary/drivers/for_grpc.py `describe` has the method and the request as `asked`, and the address as `target`. Metadata is in neither, so a tenant's id, a page token and `authorization` all go unchecked. for_smtplib.py likewise leaves out `login`'s user.
- **Fix:** Metadata, and a mail session's user, are judged by the code that judges a request's headers. They are noted beside the step, so the steps of older records still match, and their metadata stays unchecked.
- **Test:** `tests/reproductions/clients/grpc_metadata_is_not_compared.py`, and `tests/script/test_client_sessions.py`.
- **Cost:** Such a resume parks, and `settle --not-done` goes on.
