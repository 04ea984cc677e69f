# Grpc cancel drops replayed messages

- **Found by:** A model that tested the connectors
- **How it showed:** A resume loses all the messages that the script had read from a gRPC stream, if a timer cancelled that stream. It exits with 0. `threading.Timer(s, stream.cancel)`, the usual way to listen for a while, and then a kill in any later model call.
- **Cause:** script/boundary/drivers/for_grpc.py. A stream's pieces have no place in the order of threads: only its end has. On replay the call itself (`port.replay`) waits for the turn of the stream's END, and `Responses._next` hands out pieces with no turn, while `Responses.cancel` throws away the pieces that are left. So the canceller overtakes the reader, and the loop gets nothing. The other way round, a thread that reads the stream gets all of it at once, so another thread that looks at what has come so far sees more than it did (g_stream_cancel_main in load/mg.txt).
- **Fix:** Each message has a place in the order of threads, and the end takes its turn at the end. A replayed `cancel` leaves the messages to their reader.
- **Test:** `tests/reproductions/clients/grpc_cancel_drops_replayed_messages.py`.
- **Cost:** An entry in the trail for each message, if the script has threads.
