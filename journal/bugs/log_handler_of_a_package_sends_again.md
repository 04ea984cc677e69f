# Log handler of a package sends again

- **Found by:** A model that tested the connectors
- **How it showed:** Every resume sends again all the events that an installed `logging` handler has sent on a socket, with no park. A package's handler that opens its own connection, here fluent-logger's `FluentHandler`, and a kill in a later model call. The same handler written in the script parks the resume, and the standard `SocketHandler` is left out of the replay.
- **Cause:** process/origin.py `_CHORES` has "logging", so script/boundary/audit.py `_notice` overlooks any socket or process whose stack reaches `logging` before the user's code, and `Fence.hear` has already told the tracer to let it pass. drivers/for_logging.py makes up for that only for three standard handlers.
- **Fix:** What a package's handler sends is an unrecorded send like any other, unless it goes through a standard handler that replay leaves out.
- **Test:** `tests/reproductions/clients/log_handler_of_a_package_sends_again.py`, and `tests/script/test_client_sessions.py`.
- **Cost:** A script with such a handler parks on a resume, and `settle --not-done` sends its events again.
